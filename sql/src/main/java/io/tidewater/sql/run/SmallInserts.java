package io.tidewater.sql.run;

import io.tidewater.columns.filter.PositionSet;
import io.tidewater.core.Cut;
import io.tidewater.core.ErrorCode;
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

/**
 * Runs the INSERTs that are one batch. One that has read tables looks for edits and ERASEs that have committed since. It waits for none
 * that is still under way, as no batch does, and so it can still write back a row that such a one takes. Calls block.
 */
final class SmallInserts {
    /** Rows, and what they rest on. */
    record Reading(Inserts.Rows rows, Copied copied) {}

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
        Inserts.Rows rows = evaluate(insert, query).rows();
        int count = rows.batch().rowCount();
        WriteAck ack = count == 0 ? null : inserts.write(rows.table(), rows.batch(), query);
        query.addRows(count);
        return new QueryPage.Head(List.of(), rows.cut(), rows.behind(), ack);
    }

    /** It reads at most twice, so no stream of edits can starve it. */
    Reading evaluate(ParsedCommand.Insert insert, RunningQuery query) {
        return query.once(Reading.class, () -> {
            Reading first = readingOf(query.once(Inserts.Rows.class, () -> inserts.evaluate(insert, query)), query);
            Inserts.Rows rows = first.rows();
            QueryRequest request = query.request();
            if (rows.batch().rowCount() == 0 || !request.at().isEmpty() || request.follow() != null) {
                return first;
            }
            if (!request.staleOk() && hasEditChanged(rows.table(), rows.batch(), first.copied(), query)) {
                query.endReading();
                return edits.betweenEdits(definitionOf(rows.table()), query, () -> readAgain(insert, query));
            }
            // Nothing tells which rows an ERASE took. Most take none of these, so that must not cost the statement its
            // time.
            if (hasErasure(first.copied()) && query.deadline().remainingMillis() > 2 * query.elapsedMicros() / 1_000) {
                query.endReading();
                return readAgain(insert, query);
            }
            return first;
        });
    }

    private Reading readAgain(ParsedCommand.Insert insert, RunningQuery whole) {
        return Proposals.withoutEffect(
                () -> deletes.asRerunOf(whole, part -> {
                    Inserts.Rows rows = inserts.read(insert, part);
                    whole.addTables(part.tables());
                    if (rows.rest() != null) {
                        throw Edits.overtaken();
                    }
                    return readingOf(rows, part);
                }),
                whole);
    }

    /** For a transaction, which cannot read again. Empty if nothing was written. */
    Optional<WriteAck> commit(TableDefinition table, ColumnBatch batch, Copied copied, RunningQuery query) {
        query.addTables(copied.sources());
        return hasEditChanged(table, batch, copied, query) || hasErasure(copied)
                ? Optional.empty()
                : Optional.of(inserts.write(table, batch, query));
    }

    private static TidewaterException notWritten(TidewaterException failure) {
        return new TidewaterException(failure.problem().withOutcome(Outcome.NOT_WRITTEN), failure);
    }

    private static Reading readingOf(Inserts.Rows rows, RunningQuery reader) {
        long target = rows.table().id();
        Cut own = rows.cut().cuts().stream()
                .filter(cut -> cut.tableId() == target)
                .findAny()
                .orElse(null);
        List<TableDefinition> sources = reader.tables().stream()
                .filter(table -> own != null || table.id() != target)
                .toList();
        return new Reading(rows, new Copied(sources, rows.table().primaryKey() == null ? null : own));
    }

    private boolean hasErasure(Copied copied) {
        return edits.judge().findErasure(copied.sources()).isPresent();
    }

    /** Whether the table has had an edit since the read, and a row that the batch replaces has gone. */
    private boolean hasEditChanged(TableDefinition table, ColumnBatch batch, Copied copied, RunningQuery query) {
        Cut read = copied.own();
        if (read == null || !definitionOf(table).isEdited()) {
            return false;
        }
        Cut latest = Proposals.withoutEffect(() -> edits.freshCut(table.id(), query), query);
        return latest.edits() != read.edits()
                && rivalsAt(read, table, batch, query)
                        .filter(replaced -> replaced.isEmpty()
                                || rivalsAt(latest, table, batch, query)
                                        .filter(live -> live.containsAll(replaced))
                                        .isPresent())
                        .isEmpty();
    }

    /** The live rows that have the batch's keys. Empty if the cut can no longer be read. */
    private Optional<PositionSet> rivalsAt(Cut cut, TableDefinition table, ColumnBatch batch, RunningQuery query) {
        try {
            BatchCheck.verify(batch, table.schemas());
            return Optional.of(NewRows.inBatches(definitionOf(table), List.of(batch), deletes.readers(), engine, query)
                    .rivalsAt(cut));
        } catch (TidewaterException e) {
            if (e.code() != ErrorCode.CUT_EXPIRED) {
                throw notWritten(e);
            }
            return Optional.empty();
        }
    }

    private TableDefinition definitionOf(TableDefinition table) {
        return cluster.state()
                .findLiveTable(table.id())
                .map(TablePlacement::definition)
                .orElse(table);
    }
}
