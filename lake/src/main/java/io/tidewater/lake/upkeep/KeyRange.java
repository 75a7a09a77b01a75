package io.tidewater.lake.upkeep;

import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.lake.format.FileBounds;
import io.tidewater.lake.format.FileEntry;
import io.tidewater.lake.format.ObjectKeys;
import io.tidewater.spi.lake.ColumnBounds;
import io.tidewater.spi.lake.Sorting;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * A file with the {@linkplain Sorting ranks} of its bounds in one column. Two ranges that only touch do not overlap.
 *
 * @param isOneValue whether all its rows have the same value, and not just the same rank
 */
record KeyRange(FileEntry entry, byte[] lower, byte[] upper, boolean isOneValue) {
    static final Comparator<KeyRange> BY_LOWER = Comparator.comparing(KeyRange::lower, Arrays::compareUnsigned);

    /** Null if the file has no bounds there. A UUID must begin the order. */
    static @Nullable KeyRange of(FileEntry entry, Column column) {
        if (column.type().equals(ColumnType.UUID)) {
            return ofUuids(entry);
        }
        ColumnBounds bounds = FileBounds.of(entry.file(), column.fieldId());
        if (bounds == null || bounds.lower() == null || bounds.upper() == null) {
            return null;
        }
        return new KeyRange(
                entry,
                Sorting.rankOf(column.type(), bounds.lower()),
                Sorting.rankOf(column.type(), bounds.upper()),
                bounds.nullCount() == 0 && Arrays.equals(bounds.lower(), bounds.upper()));
    }

    private static @Nullable KeyRange ofUuids(FileEntry entry) {
        if (!ObjectKeys.isSorted(entry.file())) {
            byte[] greatest = new byte[Sorting.UUID_RANK_BYTES];
            Arrays.fill(greatest, (byte) -1);
            return new KeyRange(entry, new byte[Sorting.UUID_RANK_BYTES], greatest, false);
        }
        FileBounds.UuidRanks ranks = FileBounds.uuidRanks(entry.file());
        return ranks == null ? null : new KeyRange(entry, ranks.lower(), ranks.upper(), false);
    }

    long bytes() {
        return entry.file().sizeBytes();
    }

    boolean isPoint() {
        return Arrays.equals(lower, upper);
    }

    static long bytesOf(List<KeyRange> ranges) {
        return ranges.stream().mapToLong(KeyRange::bytes).sum();
    }

    static List<FileEntry> entriesOf(List<KeyRange> ranges) {
        return ranges.stream().map(KeyRange::entry).toList();
    }

    /** The sets of ranges that overlap, directly or through others, each in order of their lower bounds. */
    static List<List<KeyRange>> clumps(List<KeyRange> ranges) {
        List<List<KeyRange>> clumps = new ArrayList<>();
        byte[] reach = new byte[0];
        for (KeyRange range : ranges.stream().sorted(BY_LOWER).toList()) {
            if (Arrays.compareUnsigned(range.lower, reach) >= 0) {
                clumps.add(new ArrayList<>());
            }
            clumps.getLast().add(range);
            reach = Arrays.compareUnsigned(range.upper, reach) > 0 ? range.upper : reach;
        }
        return clumps;
    }

    /** The heaviest set of ranges that do not overlap, in order. None may be a point. */
    static List<KeyRange> heaviestChain(List<KeyRange> ranges, ToDoubleFunction<KeyRange> weight) {
        List<KeyRange> byUpper = ranges.stream()
                .sorted(Comparator.comparing(KeyRange::upper, Arrays::compareUnsigned))
                .toList();
        List<byte[]> uppers = byUpper.stream().map(KeyRange::upper).toList();
        double[] best = new double[byUpper.size() + 1];
        int[] before = new int[byUpper.size()];
        for (int index = 0; index < byUpper.size(); index++) {
            before[index] = countAtMost(uppers, byUpper.get(index).lower);
            best[index + 1] = Math.max(best[index], best[before[index]] + weight.applyAsDouble(byUpper.get(index)));
        }
        List<KeyRange> chain = new ArrayList<>();
        for (int count = byUpper.size(); count > 0; ) {
            if (best[count] > best[count - 1]) {
                chain.add(byUpper.get(count - 1));
                count = before[count - 1];
            } else {
                count--;
            }
        }
        return chain.reversed();
    }

    static int countAtMost(List<byte[]> ascending, byte[] rank) {
        int low = 0;
        for (int high = ascending.size(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (Arrays.compareUnsigned(ascending.get(middle), rank) <= 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
