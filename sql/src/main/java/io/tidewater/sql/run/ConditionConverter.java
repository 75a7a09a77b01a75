package io.tidewater.sql.run;

import io.tidewater.columns.filter.PositionSet;
import io.tidewater.columns.filter.RowFilter;
import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.Floors;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.scan.Scans;
import io.tidewater.scan.engine.Engine;
import io.tidewater.scan.engine.QueryErrors;
import io.tidewater.spi.lake.ErasureCondition;
import io.tidewater.spi.node.HeapBudget;
import io.tidewater.spi.sql.Conversions;
import io.tidewater.spi.table.Deletion;
import io.tidewater.spi.table.Erasure;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.sql.plan.Meanings;
import io.tidewater.sql.resolve.DeadLists;
import io.tidewater.sql.resolve.LiveScans;
import io.tidewater.sql.resolve.ResolveTools;
import io.tidewater.sql.resolve.UnerasedReaders;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Runs a stored condition once more, at its own boundary. */
public final class ConditionConverter implements Conversions {
    private final Engine engine;
    private final QueryReaders readers;

    public ConditionConverter(Engine engine, QueryReaders readers) {
        this.engine = engine;
        this.readers = readers;
    }

    @Override
    public Converted convert(TableDefinition table, Deletion old, Deadline deadline) {
        try (HeapBudget.Claim memory = engine.deadRowsBudget().newClaim()) {
            return convertInto(table, old, empty(table, FoundRows.MAX_BYTES, memory), deadline);
        }
    }

    private Converted convertInto(TableDefinition table, Deletion old, Supplier<FoundRows> empty, Deadline deadline) {
        ErasureCondition stored = ErasureCondition.upTo(old.boundary(), old.predicate(), old.fieldIds(), List.of());
        List<ErasureCondition> meanings = meaningsOf(stored, table, deadline);
        UnerasedReaders unerased = readers.unerased(engine, List.of(table));
        Cut before = cutAt(table, old.boundary(), old.schemaVersion() - 1);
        Optional<PositionSet> same = meanings.isEmpty()
                ? amongStoredRows(
                        matches(unerased.withExpiredRows(), before, deadline), stored, table, old, empty.get())
                : Optional.empty();
        if (same.isPresent()) {
            return new Converted(withPositions(table, old, same.get(), old.lastTime(), deadline), Difference.NONE);
        }
        Cut now = deadline.await(readers.cuts().get().choose(table.id(), List.of(), List.of(), false, deadline))
                .cut();
        ConditionMatches liveThen = matches(live(unerased, table, null), before.withFloors(now.floors()), deadline);
        Predicate<ErasureCondition> tookAll = meaning -> {
            LiveScans liveNow = live(unerased, table, readers.deadLists());
            try (HeapBudget.Claim _ = liveNow.countLists()) {
                return matches(liveNow, now, deadline)
                                .find(meaning, table, counter(table))
                                .count()
                        == 0;
            }
        };
        // The lists of dead rows were most likely made on the day of the DELETE.
        ErasureCondition meant = likeliest(meanings, meaning -> {
                    FoundRows then = liveThen.find(meaning, table, counter(table));
                    return then.count() == 0
                            ? 0
                            : (then.lastTime() == old.lastTime() ? 2 : 0) + (tookAll.test(meaning) ? 1 : 0);
                })
                .orElse(stored);
        FoundRows found = liveThen.find(meant, table, empty);
        boolean goesFurther = found.hasTimeAfter(old.lastTime());
        return new Converted(
                withPositions(
                        table,
                        old,
                        found.requirePositions(),
                        goesFurther ? found.lastTime() : old.lastTime(),
                        deadline),
                goesFurther || (!meanings.isEmpty() && takesOthers(liveThen, stored, table, found))
                        ? Difference.CERTAIN
                        : meanings.isEmpty() ? Difference.NONE : Difference.POSSIBLE);
    }

    private static boolean takesOthers(
            ConditionMatches live, ErasureCondition text, TableDefinition table, FoundRows meant) {
        RowFilter.Positions isMeant = meant.requirePositions().newTest();
        return live.read(text, table, FoundRows.columnsOf(table), ConditionMatches.namesOf(table), rows -> {
            long count = 0;
            for (ColumnBatch batch = rows.next(); batch != null; batch = rows.next()) {
                for (int row = 0; row < batch.rowCount(); row++) {
                    if (!isMeant.contains(
                            batch.column(0).intAt(row), batch.column(1).longAt(row))) {
                        return true;
                    }
                }
                count += batch.rowCount();
            }
            return count != meant.count();
        });
    }

    /**
     * All rows that meet the condition, dead or not, which takes no resolving. Reads pass over the dead ones as they did with the
     * condition. Empty if it takes live rows alone to tell.
     */
    private static Optional<PositionSet> amongStoredRows(
            ConditionMatches all, ErasureCondition condition, TableDefinition table, Deletion old, FoundRows empty) {
        try {
            FoundRows found = all.findInPlace(condition, table, empty);
            return found.positions().filter(_ -> !found.hasTimeAfter(old.lastTime()));
        } catch (TidewaterException e) {
            if (!QueryErrors.isDueToSql(e)) {
                throw e;
            }
            return Optional.empty();
        }
    }

    private Deletion withPositions(
            TableDefinition table, Deletion old, PositionSet rows, long lastTime, Deadline deadline) {
        return old.withPositions(
                readers.catalog().storePositions(table.id(), old.schemaVersion(), rows.toBytes(), deadline), lastTime);
    }

    @Override
    public Erasure convert(TableDefinition table, Erasure old, Deadline deadline) {
        ErasureCondition stored = readers.catalog().conditionOf(old, deadline);
        ConditionMatches all = matches(
                readers.unerased(engine, List.of(table)).before(old).withExpiredRows(),
                cutAt(table, stored.boundary(), old.schemaVersion()),
                deadline);
        List<ErasureCondition> meanings = meaningsOf(stored, table, deadline);
        ErasureCondition meant = likeliest(meanings, meaning -> {
                    FoundRows some = all.find(meaning, table, counter(table));
                    return some.footprint(old.schemaVersion()).equals(old.footprint()) ? 1 : 0;
                })
                .orElse(stored);
        try (HeapBudget.Claim memory = engine.deadRowsBudget().newClaim()) {
            FoundRows found = all.find(meant, table, empty(table, FoundRows.MAX_ERASED_BYTES, memory));
            return readers.catalog()
                    .prepareErasure(
                            table.id(),
                            stored.withPositions(found.requirePositions().toBytes()),
                            meanings.isEmpty() ? old.footprint() : found.footprint(old.schemaVersion()),
                            deadline);
        }
    }

    private List<ErasureCondition> meaningsOf(ErasureCondition stored, TableDefinition table, Deadline deadline) {
        return new Meanings(engine, ErasureCondition.columnsFor(List.of(), List.of(stored), table), deadline)
                .of(stored.unbounded(), Instant.now()).stream()
                        .map(text ->
                                ErasureCondition.upTo(stored.boundary(), text, stored.fieldIds(), stored.filters()))
                        .toList();
    }

    /** The first of those with the most evidence. */
    private static Optional<ErasureCondition> likeliest(
            List<ErasureCondition> meanings, ToIntFunction<ErasureCondition> evidence) {
        if (meanings.size() <= 1) {
            return meanings.stream().findFirst();
        }
        List<Integer> scores = meanings.stream().map(evidence::applyAsInt).toList();
        return Optional.of(meanings.get(scores.indexOf(Collections.max(scores))));
    }

    private LiveScans live(Scans unerased, TableDefinition table, @Nullable DeadLists lists) {
        return new LiveScans(
                unerased, new ResolveTools(engine, readers.catalog()), List.of(new LiveScans.Start(table, 0)), lists);
    }

    private ConditionMatches matches(Scans scans, Cut cut, Deadline deadline) {
        return new ConditionMatches(scans, engine, cut, true, UnaryOperator.identity(), deadline);
    }

    private static Supplier<FoundRows> empty(TableDefinition table, int maxBytes, HeapBudget.Claim memory) {
        return () -> new FoundRows(table, Floors.NONE, maxBytes, memory::resize);
    }

    private static Supplier<FoundRows> counter(TableDefinition table) {
        return () -> new FoundRows(table, Floors.NONE, 0, _ -> {});
    }

    static Cut cutAt(TableDefinition table, List<Long> boundary, int schemaVersion) {
        return new Cut(table.id(), boundary.stream().mapToLong(Long::longValue).toArray(), schemaVersion, Floors.NONE);
    }
}
