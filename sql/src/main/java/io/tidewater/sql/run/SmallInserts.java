package io.tidewater.sql.run;

import io.tidewater.columns.filter.PositionSet;
import io.tidewater.core.Cut;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Level;
import io.tidewater.core.Outcome;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.BatchCheck;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.protocol.QueryPage;
import io.tidewater.core.protocol.QueryRequest;
import io.tidewater.core.protocol.WriteAck;
import io.tidewater.scan.engine.Engine;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.sql.SqlService.Copied;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.sql.statement.ParsedCommand;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the INSERTs that are one batch. One that has read tables must not bring back what an edit has taken since: the rows of an ERASE,
 * or a row of its own table that it writes again. For the latter it takes a turn among the table's edits, though it is none. Calls block.
 */
final class SmallInserts {
    private final Cluster cluster;
    private final Inserts inserts;
    private final Edits edits;
    private final Deletes deletes;
    private final Engine engine;

    SmallInserts(Cluster cluster, Inserts inserts, Ddl ddl, Engine engine) {
        this.cluster = cluster;
        this.inserts = inserts;
        this.edits = ddl.edits();
        this.deletes = ddl.deletes();
        this.engine = engine;
    }

    /** The head has no acknowledgment if there were no rows to write. */
    QueryPage.Head run(ParsedCommand.Insert insert, RunningQuery query) {
        Inserts.Rows rows = query.once(Inserts.Rows.class, () -> inserts.evaluate(insert, query));
        if (rows.batch().rowCount() == 0) {
            return headOf(rows, null, query);
        }
        Write first = query.once(Write.class, () -> writeOf(rows, query));
        if (query.once(SmallInserts.class, () -> !first.needsTurn && first.isCurrent())) {
            return headOf(rows, inserts.write(rows.table(), rows.batch(), query), query);
        }
        query.endReading();
        return first.inTurn(() -> {
            Optional<QueryPage.Head> done = first.sendIfCurrent(query).map(ack -> headOf(rows, ack, query));
            while (done.isEmpty()) {
                done = deletes.asRerunOf(query, part -> runAgain(insert, part, query));
            }
            return done.get();
        });
    }

    private Optional<QueryPage.Head> runAgain(ParsedCommand.Insert insert, RunningQuery part, RunningQuery whole) {
        Inserts.Rows rows = inserts.read(insert, part);
        whole.addTables(part.tables());
        if (rows.rest() != null) {
            throw notWritten(Edits.overtaken());
        }
        return rows.batch().rowCount() == 0
                ? Optional.of(headOf(rows, null, whole))
                : writeOf(rows, part).sendIfCurrent(whole).map(ack -> headOf(rows, ack, whole));
    }

    /** For a transaction, which cannot read again. Empty if nothing was written. */
    Optional<WriteAck> commit(TableDefinition table, ColumnBatch batch, Copied copied, RunningQuery query) {
        query.addTables(copied.sources());
        Write write = new Write(table, batch, copied, query);
        return write.inTurn(() -> write.sendIfCurrent(query));
    }

    private static TidewaterException notWritten(TidewaterException failure) {
        return new TidewaterException(failure.problem().withOutcome(Outcome.NOT_WRITTEN), failure);
    }

    private static QueryPage.Head headOf(Inserts.Rows rows, @Nullable WriteAck ack, RunningQuery query) {
        query.addRows(rows.batch().rowCount());
        return new QueryPage.Head(List.of(), rows.cut(), rows.behind(), ack);
    }

    /** What the rows rest on, given the query that has read them. */
    static Copied copiedBy(Inserts.Rows rows, RunningQuery reader) {
        long target = rows.table().id();
        Cut own = rows.cut().cuts().stream()
                .filter(cut -> cut.tableId() == target)
                .findAny()
                .orElse(null);
        return new Copied(
                reader.tables().stream()
                        .filter(table -> own != null || table.id() != target)
                        .toList(),
                rows.table().primaryKey() == null ? null : own);
    }

    private Write writeOf(Inserts.Rows rows, RunningQuery reader) {
        Copied copied = copiedBy(rows, reader);
        QueryRequest request = reader.request();
        boolean readsLatest = request.at().isEmpty() && request.follow() == null && !request.staleOk();
        return new Write(rows.table(), rows.batch(), readsLatest ? copied : copied.onPurpose(), reader);
    }

    /** One batch that is about to be written. */
    private final class Write {
        private final TableDefinition table;
        private final ColumnBatch batch;
        private final List<TableDefinition> sources;
        private final RunningQuery query;

        /** The cut at which it has read its own table. Null unless an edit of that can matter. */
        private final @Nullable Cut then;

        private final boolean needsTurn;

        Write(TableDefinition table, ColumnBatch batch, Copied copied, RunningQuery query) {
            this.table = table;
            this.batch = batch;
            this.sources = copied.sources();
            this.query = query;
            Cut own = copied.own();
            // No edit commits in an outage, and batches go on.
            boolean isInOutage = own != null && deletes.readers().catalog().isStoreDown();
            boolean mayReplaceRows = own != null
                    && definition().isEdited()
                    && (isInOutage || rivalsAt(own).filter(PositionSet::isEmpty).isEmpty());
            then = mayReplaceRows ? own : null;
            needsTurn = mayReplaceRows && !isInOutage;
        }

        private TableDefinition definition() {
            return cluster.state()
                    .findLiveTable(table.id())
                    .map(TablePlacement::definition)
                    .orElse(table);
        }

        /** The live rows that have the batch's keys. Empty if the cut can no longer be read. */
        private Optional<PositionSet> rivalsAt(Cut cut) {
            try {
                BatchCheck.verify(batch, table.schemas());
                return Optional.of(NewRows.inBatches(definition(), List.of(batch), deletes.readers(), engine, query)
                        .rivalsAt(cut));
            } catch (TidewaterException e) {
                if (e.code() != ErrorCode.CUT_EXPIRED) {
                    throw notWritten(e);
                }
                return Optional.empty();
            }
        }

        <T> T inTurn(Supplier<T> work) {
            return needsTurn ? edits.betweenEdits(definition(), query, work) : work.get();
        }

        boolean isCurrent() {
            return (then == null || replacesSameRowsAs(then))
                    && edits.judge().findErasure(sources).isEmpty();
        }

        private boolean replacesSameRowsAs(Cut read) {
            Cut latest = Proposals.withoutEffect(() -> edits.freshCut(table.id(), query), query);
            return latest.edits() == read.edits()
                    || rivalsAt(read)
                            .flatMap(replaced -> rivalsAt(latest).filter(live -> live.containsAll(replaced)))
                            .isPresent();
        }

        /** The next edit must read the rows, and so they are replicated before the turn ends. */
        Optional<WriteAck> sendIfCurrent(RunningQuery whole) {
            Level asked = whole.request().level();
            Level level = needsTurn && asked == Level.ACCEPTED ? Level.REPLICATED : asked;
            return isCurrent() ? Optional.of(inserts.writeWithoutPause(table, batch, level, whole)) : Optional.empty();
        }
    }
}
