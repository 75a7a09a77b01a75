package io.tidewater.sql.run;

import io.tidewater.columns.vector.ColumnValues;
import io.tidewater.core.Deadline;
import io.tidewater.scan.split.KeySpread;
import io.tidewater.scan.split.Splits;
import io.tidewater.scan.task.Part;
import io.tidewater.scan.task.TableRead;
import io.tidewater.scan.worker.LocalTables;
import io.tidewater.spi.lake.Sorting;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.sql.plan.AlternativePlans;
import io.tidewater.sql.plan.ColumnOrigin;
import io.tidewater.sql.plan.Read;
import io.tidewater.sql.plan.Split;
import io.tidewater.sql.resolve.LiveScans;
import io.tidewater.sql.resolve.TableReads;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Chooses one run's splits and their parts, by the sizes of its tables. No answer depends on these figures. */
final class SplitCosts implements AlternativePlans.Costs {
    /** Reading a row only to drop it costs about this share of joining or grouping it. */
    private static final double SKIPPING_COST = 0.3;

    /** What DuckDB's hash tables and sorts take for a row beside its values, and a guess for a text or a blob. */
    private static final int ROW_BYTES = 32;

    /** A group is taken to have this many rows. */
    private static final int GROUP_ROWS = 4;

    /** A row that only passes through takes no memory, but its file must fit in the cache, and a lost part should be short. */
    private static final int STREAMED_ROWS = 16;

    /** What every part does again may come to this many times the work that they share. Beyond that, DuckDB spills instead. */
    private static final int MAX_REPEATED_WORK = 8;

    /** Sending and merging a partial aggregate's row costs about as much as having this many in the files that a part fetches. */
    private static final int PARTIAL_ROW_COST = 16;

    private static final int MAX_PARTS = 4_096;
    private static final int MAX_TRIED = 3;

    /** With more nodes, filtering where the rows are beats the coordinator's reading them all. */
    private static final int FEW_NODES = 4;

    /** @param repeatedShare the work that each part does again, as a share of that which they divide */
    private record Verdict(
            Split.Option option,
            int parts,
            double repeatedShare,
            @Nullable ColumnOrigin ranged) {}

    private final Splits splits;
    private final Map<String, Read.Scan> scans;
    private final Function<Read.Scan, TableRead> reads;
    private final Predicate<TableDefinition> hasLists;
    private final long smallRows;
    private final boolean isStored;
    private final Deadline deadline;
    private final int nodeCount;
    private final Map<String, LocalTables.Size> sizes = new HashMap<>();
    private final Map<ColumnOrigin, KeySpread> spreads = new HashMap<>();
    private final Map<String, List<Part>> parts = new HashMap<>();

    /** @param scans those of the ordinary plan, by name */
    SplitCosts(
            Splits splits,
            Map<String, Read.Scan> scans,
            Function<Read.Scan, TableRead> reads,
            Predicate<TableDefinition> hasLists,
            long smallRows,
            boolean isStored,
            Deadline deadline) {
        this.isStored = isStored;
        this.splits = splits;
        this.scans = scans;
        this.reads = reads;
        this.hasLists = hasLists;
        this.smallRows = Math.max(1, smallRows);
        this.deadline = deadline;
        nodeCount = splits.nodes().size();
    }

    List<Part> partsOf(Split split) {
        return Objects.requireNonNull(parts.get(split.input()));
    }

    @Override
    public List<Split.Option> rank(List<Split.Option> options) {
        return options.stream()
                .flatMap(option -> judge(option).stream())
                .sorted(Comparator.comparingDouble(Verdict::repeatedShare))
                .limit(MAX_TRIED)
                .map(Verdict::option)
                .toList();
    }

    @Override
    public void take(Split.Option option, Split split) {
        Verdict verdict = judge(option).orElseThrow();
        ColumnOrigin ranged = verdict.ranged();
        parts.put(
                split.input(),
                ranged == null
                        ? Part.hashes(verdict.parts())
                        : spreadOf(ranged)
                                .ranges(verdict.parts(), ranged.column().type()));
    }

    @Override
    public boolean isStored() {
        return isStored;
    }

    @Override
    public boolean readsInPlace(String input) {
        Read.Scan scan = scans.get(input);
        return scan != null
                && !isSummedUp(scan)
                && rowsOf(input) > smallRows
                && (scan.fragment() == null || nodeCount <= FEW_NODES);
    }

    /** After pruning. A lookup counts as none. */
    long rowsOf(String input) {
        return sizeOf(input).rows();
    }

    private Optional<Verdict> judge(Split.Option option) {
        if (!scans.keySet().containsAll(option.inputs())
                || !option.by().stream()
                        .allMatch(by -> TableReads.canSplitBy(scanOf(by.input()).table(), by.column()))) {
            return Optional.empty();
        }
        ColumnOrigin largest = Collections.max(option.by(), Comparator.comparingLong(by -> rowsOf(by.input())));
        boolean isRanged = isSortedBy(largest) && sizeOf(largest.input()).fileRows() > 0;
        if (!isRanged
                && !option.groups()
                && !option.holdsRows()
                && option.inputs().size() == 1) {
            // Each part would read all the rows, which only pass through.
            return Optional.empty();
        }
        double shared = 0;
        double repeated = option.inputs().stream().mapToLong(this::rowsOf).sum();
        double bytes = 0;
        for (ColumnOrigin by : option.by()) {
            Read.Scan scan = scanOf(by.input());
            long rows = rowsOf(by.input());
            shared += rows;
            repeated -= rows * (isRanged && isSortedBy(by) ? 1 : 1 - SKIPPING_COST);
            boolean isHeld =
                    option.holdsRows() || !by.equals(largest) || scan.table().primaryKey() != null;
            bytes += (double) rows
                    * rowBytes(scan)
                    / (isHeld ? 1 : option.groups() && isRanged ? GROUP_ROWS : STREAMED_ROWS);
        }
        double forNodes = Math.min(nodeCount, shared / Math.max((double) smallRows, 2 * repeated));
        double forMemory =
                Math.min(Math.ceil(bytes / splits.partBytes()), MAX_REPEATED_WORK * shared / Math.max(1, repeated));
        int count = (int) Math.min(MAX_PARTS, Math.max(forNodes, forMemory));
        if (count < 2 || shared <= smallRows || !beatsSummingUp(option, largest, isRanged)) {
            return Optional.empty();
        }
        int even = count > nodeCount ? Math.ceilDiv(count, nodeCount) * nodeCount : count;
        return Optional.of(new Verdict(option, even, repeated / shared, isRanged ? largest : null));
    }

    /** Partial aggregates where the rows are fetch no file, and may be kept. They lose only if they send a group for each of many keys. */
    private boolean beatsSummingUp(Split.Option option, ColumnOrigin largest, boolean isRanged) {
        List<String> summed = option.inputs().stream()
                .filter(input -> isSummedUp(scanOf(input)) && rowsOf(input) > smallRows)
                .toList();
        LocalTables.Size size = sizeOf(largest.input());
        return summed.isEmpty()
                || (isRanged
                        && option.groups()
                        && largest.column().fieldId()
                                == scanOf(largest.input()).table().keyFieldId()
                        && size.hotRows() < size.fileRows()
                        && size.matchingFileRows() * PARTIAL_ROW_COST > size.fileRows()
                        && option.by().stream()
                                .map(ColumnOrigin::input)
                                .toList()
                                .containsAll(summed)
                        && spreadOf(largest).hasMoreValuesThan(smallRows));
    }

    /** Unless their dead rows are listed, the rows of a table with a primary key come to the coordinator before its fragment runs. */
    private boolean isSummedUp(Read.Scan scan) {
        return !scan.givesRows() && (scan.table().primaryKey() == null || hasLists.test(scan.table()));
    }

    private boolean isSortedBy(ColumnOrigin by) {
        TableDefinition table = scanOf(by.input()).table();
        return ColumnValues.isIntegral(by.column().type())
                && !Sorting.leavesKeyOrder(table)
                && by.column().fieldId() == (table.keyColumn().isPresent() ? table.keyFieldId() : table.timeFieldId());
    }

    private long rowBytes(Read.Scan scan) {
        return ROW_BYTES
                + reads.apply(scan).columns().stream()
                        .mapToLong(column -> column.type().hasVariableLength()
                                ? ROW_BYTES
                                : column.type().widthBytes())
                        .sum();
    }

    private LocalTables.Size sizeOf(String input) {
        return sizes.computeIfAbsent(input, _ -> {
            TableRead read = reads.apply(scanOf(input));
            return LiveScans.isLookup(scanOf(input).table(), read.filters())
                    ? new LocalTables.Size(0, 0, 0)
                    : splits.tables().sizeOf(read, deadline);
        });
    }

    private KeySpread spreadOf(ColumnOrigin by) {
        long fileRows = sizeOf(by.input()).fileRows();
        return spreads.computeIfAbsent(
                by,
                _ -> new KeySpread(
                        splits.tables().sample(reads.apply(scanOf(by.input())), by.column(), fileRows, deadline)));
    }

    private Read.Scan scanOf(String input) {
        return Objects.requireNonNull(scans.get(input));
    }
}
