package io.tidewater.sql.resolve;

import io.tidewater.columns.filter.PositionSet;
import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.scan.engine.Engine;
import io.tidewater.scan.engine.StoredConditions;
import io.tidewater.spi.lake.Catalog;
import io.tidewater.spi.lake.EditStore;
import io.tidewater.spi.table.AddedRanks;
import io.tidewater.spi.table.DeletedPositions;
import io.tidewater.spi.table.Deletion;
import io.tidewater.spi.table.EditLog;
import io.tidewater.spi.table.TableDefinition;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What it takes to tell live rows from dead ones, besides the stored rows. */
public record ResolveTools(Engine engine, Catalog catalog) {
    /** Sets of up to this size are merged for each read, which then tests a row once for all of them. */
    private static final int MERGED_BYTES = 64 << 10;

    /** The rows that some of a table's edits removed, of the sets that pass a test. */
    interface Edited {
        Edited NONE = (_, _, _) -> List.of();

        List<Deletion> between(int after, int through, Predicate<Deletion> isWanted);

        /** Those of the added rows up to this position. */
        default AddedRanks ranksThrough(TableDefinition table, long position) {
            throw new UnsupportedOperationException();
        }
    }

    /** Its calls may block on the store. */
    Edited editsOf(long tableId, Deadline deadline) {
        return new Edited() {
            @Override
            public List<Deletion> between(int after, int through, Predicate<Deletion> isWanted) {
                return merged(
                        removedBetween(tableId, after, through, deadline).stream()
                                .filter(isWanted)
                                .toList(),
                        deadline);
            }

            @Override
            public AddedRanks ranksThrough(TableDefinition table, long position) {
                EditStore edits = catalog.edits();
                if (edits.known(tableId).log().added().through() < position) {
                    deadline.await(catalog.whenCurrent(tableId, deadline));
                }
                return ranksOf(table, edits.known(tableId).log(), deadline);
            }
        };
    }

    /** They cover the cut's added rows, if the table needs them. It may block on the store. */
    public AddedRanks ranksAt(TableDefinition table, Cut cut, Deadline deadline) {
        return DeadRows.needsRanks(table, cut)
                ? editsOf(table.id(), deadline).ranksThrough(table, cut.position(table.partitionCount()))
                : AddedRanks.none(table.partitionCount());
    }

    public AddedRanks ranksOf(TableDefinition table, EditLog log, Deadline deadline) {
        return AddedRanks.of(log, ranks -> catalog.positionsOf(ranks, deadline), table.partitionCount());
    }

    /** Its calls never block, and may give more rows than are asked for. They serve only to tell whether there can be any. */
    Edited roughEditsOf(long tableId) {
        return (after, through, isWanted) -> after >= through
                ? List.of()
                : mayBeRemoved(tableId, through).filter(isWanted).toList();
    }

    private Stream<Deletion> mayBeRemoved(long tableId, int edits) {
        EditLog known = catalog.edits().known(tableId).log();
        return known.count() >= edits
                ? known.removed()
                : Stream.of(new Deletion(0, List.of(), "", List.of(), Long.MAX_VALUE));
    }

    /** The rows that the edits in {@code (after, through]} removed. It may block on the store. */
    public List<Deletion> removedBetween(long tableId, int after, int through, Deadline deadline) {
        return after >= through
                ? List.of()
                : catalog.edits()
                        .require(tableId, through, deadline)
                        .removedBetween(after, through, catalog.edits().pages(deadline));
    }

    /** The same for a part of {@linkplain TableDefinition#deleteCountAt the table's whole series of DELETEs}. */
    public List<Deletion> deletedBetween(TableDefinition table, int after, int through, Deadline deadline) {
        List<Deletion> old = table.deletions();
        return Stream.concat(
                        old.stream().limit(through).skip(after),
                        removedBetween(table.id(), table.editsAmong(after), table.editsAmong(through), deadline)
                                .stream())
                .toList();
    }

    private List<Deletion> merged(List<Deletion> removed, Deadline deadline) {
        Map<Boolean, List<Deletion>> bySmall =
                removed.stream().collect(Collectors.partitioningBy(part -> sizeOf(part) <= MERGED_BYTES));
        List<Deletion> small = bySmall.getOrDefault(true, List.of());
        return small.size() < 2
                ? removed
                : Stream.concat(
                                Stream.of(union(small, bytes -> new DeletedPositions(bytes, null), deadline)),
                                bySmall.getOrDefault(false, List.of()).stream())
                        .toList();
    }

    /** The bytes of an edit's positions. Any other deletion counts as endless. */
    public static long sizeOf(Deletion part) {
        DeletedPositions positions = part.positions();
        return part.marksAll() && positions != null ? positions.sizeBytes() : Integer.MAX_VALUE;
    }

    /** One set for several, which must all be edits' positions. */
    public Deletion union(List<Deletion> sets, Function<byte[], DeletedPositions> store, Deadline deadline) {
        PositionSet.Builder all = new PositionSet.Builder();
        sets.forEach(part -> all.addAll(positionsOf(part, deadline)));
        return Deletion.ofEdits(
                store.apply(all.build().toBytes()),
                sets.stream().mapToLong(Deletion::leastTime).min().orElseThrow(),
                sets.stream().mapToLong(Deletion::lastTime).max().orElseThrow());
    }

    /** The deletion must have them. */
    public PositionSet positionsOf(Deletion deletion, Deadline deadline) {
        DeletedPositions stored = Objects.requireNonNull(deletion.positions());
        return new PositionSet(catalog.positionsOf(stored, deadline), () -> catalog.distrust(stored));
    }

    /** It may block on the store, and fails with UNAVAILABLE if a DELETE's positions cannot be had. */
    StoredConditions conditionsOf(List<Deletion> deletions, Deadline deadline) {
        return StoredConditions.of(deletions.stream()
                .map(deletion -> conditionOf(deletion, deadline))
                .toList());
    }

    private StoredConditions.Condition conditionOf(Deletion deletion, Deadline deadline) {
        return deletion.positions() == null
                ? StoredConditions.Condition.ofText(deletion)
                : new StoredConditions.Listed(positionsOf(deletion, deadline));
    }
}
