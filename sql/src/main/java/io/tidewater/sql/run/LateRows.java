package io.tidewater.sql.run;

import io.tidewater.columns.filter.PositionSet;
import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.Floors;
import io.tidewater.core.Level;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.Token;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.Scans;
import io.tidewater.scan.engine.Engine;
import io.tidewater.spi.lake.ErasureCondition;
import io.tidewater.spi.sql.Access;
import io.tidewater.spi.table.Erasure;
import io.tidewater.spi.table.Erasures;
import io.tidewater.spi.table.TableDefinition;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Adds to an open ERASE the rows that were written while it ran. A read may have shown one as replaced, and it would otherwise become
 * live once its rival is erased.
 */
public record LateRows(Engine engine, QueryReaders readers) {
    /** The ERASE as it must be once it has this fence. It blocks until any late rows are durable. */
    public Erasure addTo(Erasure erasure, TableDefinition table, Erasures.Fence fence, Deadline deadline) {
        ErasureCondition open = readers.catalog().conditionOf(erasure, deadline);
        if (open.lateRows() == null) {
            return erasure;
        }
        Cut start =
                ConditionConverter.cutAt(table, open.boundary(), table.schema().version());
        Cut end = start.join(
                withoutStarts(ConditionConverter.cutAt(table, fence.positions(), start.schemaVersion()), deadline));
        PositionRanges between = PositionRanges.upTo(end.positions()).minus(PositionRanges.upTo(start.positions()));
        if (between.isEmpty()) {
            return erasure;
        }
        ErasureCondition closed =
                ErasureCondition.upTo(Deletes.boundaryOf(end), open.unbounded(), open.fieldIds(), open.filters());
        Scans unerased = readers.unerased(engine, List.of(table)).before(erasure);
        Scans ofLateRows = (all, until) ->
                unerased.scan(new ScanRequest(all.cut(), between, all.columns(), all.filters(), all.fragment()), until);
        FoundRows late = new ConditionMatches(ofLateRows, engine, end, false, UnaryOperator.identity(), deadline)
                .find(closed, table, () -> new FoundRows(table, Floors.NONE, FoundRows.MAX_BYTES));
        if (late.count() == 0) {
            return erasure;
        }
        deadline.await(readers.cuts()
                .get()
                .await(List.of(Token.of(List.of(end))), Level.DURABLE.label(), Access.ALL, deadline));
        closed = closed.withLateRows(late.count());
        byte[] known = open.positions();
        return readers.catalog()
                .prepareErasure(
                        table.id(),
                        known == null
                                ? closed.asPlain()
                                : closed.withPositions(new PositionSet.Builder()
                                        .addAll(PositionSet.of(known))
                                        .addAll(late.requirePositions())
                                        .build()
                                        .toBytes()),
                        erasure.footprint().plus(late.footprint(erasure.schemaVersion())),
                        deadline);
    }

    /** A restore can lose a start record, but no durable row. */
    private Cut withoutStarts(Cut cut, Deadline deadline) {
        Token named = deadline.await(readers.cuts().get().forClient(Token.of(List.of(cut))));
        Deletes.requireLastRows(named);
        return named.withoutStarts(named.lastRows()).cuts().getFirst();
    }
}
