package io.tidewater.spi.lake;

import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.spi.table.TableDefinition;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Makes a merge exact: its files follow one another in the table's {@linkplain #order order}, and share at most the value at which one
 * ends and the next begins.
 *
 * <p>A <em>rank</em> stands for a value of a column in that order. Ranks compare as unsigned bytes, and a greater value never has a lower one.
 *
 * @param leastFiles the rows are spread evenly over at least so many
 * @param cutFieldId a column of the order. The rows all agree in those before it
 * @param cuts ascending ranks of that column. No file has rows both below one and from it on
 */
public record Sorting(int leastFiles, int cutFieldId, List<byte[]> cuts) {
    /** The feature level from which files are sorted. */
    public static final int LEVEL = 7;

    public static final int MAX_CLUSTER_COLUMNS = 4;

    /** Less than the bounds of a file keep of a text, so that their rounding does not show. */
    public static final int MAX_RANK_BYTES = 48;

    /** A UUID's rank stands in the names of files, which outlive an ERASE, so it is too short to tell whose it is. */
    public static final int UUID_RANK_BYTES = 4;

    /** The columns by which a table's history is sorted. If there are none, it is not. */
    public static List<Column> order(TableDefinition table) {
        return Stream.concat(table.clusterColumns().stream(), table.keyColumn().stream())
                .filter(column -> canOrder(column.type()))
                .distinct()
                .toList();
    }

    /** Whether sorted files begin their order with another column than the key, by which all other files are ordered. */
    public static boolean leavesKeyOrder(TableDefinition table) {
        return table.clusterBy() != null && table.clusterBy().getFirst() != table.keyFieldId();
    }

    /** Whether files have bounds on such a column, by which reads skip them. */
    public static boolean canOrder(ColumnType type) {
        return switch (type.kind()) {
            case INTEGER, BIGINT, DATE, TIMESTAMP, TIMESTAMPTZ, TEXT, UUID -> true;
            case BOOLEAN, REAL, DOUBLE, DECIMAL, BLOB -> false;
        };
    }

    /** Into files of the target size. */
    public static Sorting whole(TableDefinition table) {
        return new Sorting(1, order(table).getFirst().fieldId(), List.of());
    }

    /** @param bound as in {@link ColumnBounds}, or a UUID's bytes */
    public static byte[] rankOf(ColumnType type, byte[] bound) {
        if (type.equals(ColumnType.UUID)) {
            return Arrays.copyOf(bound, UUID_RANK_BYTES);
        }
        return type.hasVariableLength()
                ? Arrays.copyOf(bound, Math.min(bound.length, MAX_RANK_BYTES))
                : ByteBuffer.allocate(Long.BYTES)
                        .putLong(ColumnBounds.number(bound, 0) ^ Long.MIN_VALUE)
                        .array();
    }

    /** The whole number that has this rank. */
    public static long numberOf(byte[] rank) {
        return ByteBuffer.wrap(rank).getLong() ^ Long.MIN_VALUE;
    }
}
