package io.tidewater.spi.lake;

import io.tidewater.spi.table.TableDefinition;
import java.util.BitSet;
import java.util.List;
import java.util.Map;

/**
 * Where some keys lie in sorted files that are not in the order of their keys. Each file is thought of as {@link #PARTS} equal parts, and
 * a row group belongs to the one in which it starts.
 *
 * @param parts by a file's key, those of its parts that may have the keys. Any part of a file that is not named may
 */
public record KeyPlaces(Map<String, BitSet> parts) {
    public static final int PARTS = 256;
    public static final KeyPlaces UNKNOWN = new KeyPlaces(Map.of());

    /** With more keys than these, a read is likely to need most files. */
    private static final int MAX_KEYS = 64;

    public static boolean areKept(TableDefinition table) {
        return Sorting.leavesKeyOrder(table)
                && table.keyColumn().filter(key -> Sorting.canOrder(key.type())).isPresent();
    }

    /** Whether a read with these filters names a few keys, and nothing else by which it could skip such files. */
    public static boolean areWanted(TableDefinition table, List<ColumnFilter> filters) {
        return areKept(table)
                && filters.stream()
                        .anyMatch(filter -> filter.fieldId() == table.keyFieldId()
                                && filter.namesValues()
                                && filter.anyOf().size() <= MAX_KEYS)
                && filters.stream()
                        .noneMatch(filter -> filter.fieldId()
                                        == Sorting.order(table).getFirst().fieldId()
                                && filter.namesValues());
    }

    public static int partAt(long offset, long sizeBytes) {
        return (int) (offset * PARTS / sizeBytes);
    }

    public static long startOf(int part, long sizeBytes) {
        return Math.ceilDiv(part * sizeBytes, PARTS);
    }
}
