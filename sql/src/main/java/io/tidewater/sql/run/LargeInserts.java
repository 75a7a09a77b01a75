package io.tidewater.sql.run;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.protocol.QueryRequest;
import io.tidewater.spi.lake.TableEdits;
import io.tidewater.spi.table.Edit;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.sql.statement.ParsedCommand;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Runs the INSERTs that are edits: those that outgrow a batch, or have a producer. Calls block. */
final class LargeInserts {
    /** An INSERT whose rows are on their way holds a place among the running queries, which the edit before it may need. */
    private static final long TURN_PATIENCE_MILLIS = 5_000;

    private final Inserts inserts;
    private final Edits edits;
    private final Deletes deletes;

    LargeInserts(Inserts inserts, Ddl ddl) {
        this.inserts = inserts;
        this.edits = ddl.edits();
        this.deletes = ddl.deletes();
    }

    /** Empty if it fits one batch, and is left to {@link SmallInserts}. */
    Optional<Deletes.Done> run(ParsedCommand.Insert insert, RunningQuery query) {
        Writing writing = new Writing(insert, query);
        Deadline patience = null;
        if (query.request().sequence() == null) {
            Inserts.Rows rows = query.once(Inserts.Rows.class, () -> inserts.read(insert, query));
            if (rows.rest() == null) {
                return Optional.empty();
            }
            if (!edits.areOn()) {
                throw Inserts.tooLarge("below feature level 7");
            }
            writing.rows = rows;
            patience = Deadline.afterMillis(TURN_PATIENCE_MILLIS);
        }
        return Optional.of(edits.insert(insert.table(), patience, writing, writing::reading, query));
    }

    /** It first reads without holding up a DELETE. If another edit then changes what it has read, it reads again in its turn. */
    private final class Writing implements Edits.RowWriting {
        private final ParsedCommand.Insert insert;
        private final RunningQuery query;
        private Inserts.@Nullable Rows rows;
        private boolean hasWritten;

        Writing(ParsedCommand.Insert insert, RunningQuery query) {
            this.insert = insert;
            this.query = query;
        }

        @Override
        public List<TableEdits.AddedFile> write(TableDefinition table, EditTurn turn) {
            if (hasWritten) {
                query.endReading();
                return deletes.asRerunOf(query, part -> write(inserts.read(insert, part), table, turn, part));
            }
            hasWritten = true;
            return write(rows != null ? rows : inserts.read(insert, query), table, turn, query);
        }

        private List<TableEdits.AddedFile> write(
                Inserts.Rows read, TableDefinition table, EditTurn turn, RunningQuery reader) {
            rows = read;
            if (table.id() != read.table().id()
                    || !table.schema().columns().equals(read.table().schema().columns())) {
                throw Edits.overtaken();
            }
            query.addTables(reader.tables());
            query.noteSource(new Edit.Source(read.cut(), read.behind()));
            return edits.streamed(_ -> read.batches(), Inserts.spreadOf(reader), query)
                    .write(table, turn);
        }

        EditReading reading(TableDefinition table) {
            Inserts.Rows read = Objects.requireNonNull(rows);
            QueryRequest request = query.request();
            Cut own = read.cut().cuts().stream()
                    .filter(cut -> cut.tableId() == table.id() && request.at().isEmpty() && request.follow() == null)
                    .findAny()
                    .orElse(null);
            return own == null
                    ? EditReading.ofOthers(table, query.tables())
                    : new EditReading(
                            table,
                            query.tables(),
                            Deletes.rowsOf(own, read.cut()),
                            EditReading.Scan.of(read.scans(), null),
                            null);
        }
    }
}
