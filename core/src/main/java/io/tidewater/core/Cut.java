package io.tidewater.core;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/**
 * One position for each partition of a table. Once edits have added rows, one more follows for those. A cut that lacks it has none of them. Nobody changes the array once the cut is made.
 *
 * @param schemaVersion the schema under which the cut is read. No row up to the positions has a later one
 * @param floors the rows that these remove are outside the cut
 * @param edits how many of the table's edits count. The positions have all rows that those read
 */
public record Cut(
        long tableId,
        long[] positions,
        int schemaVersion,
        Floors floors,

        @Since(7) @JsonInclude(JsonInclude.Include.NON_DEFAULT)
        int edits) {
    /** A cut before any edit. */
    public Cut(long tableId, long[] positions, int schemaVersion, Floors floors) {
        this(tableId, positions, schemaVersion, floors, 0);
    }

    public int partitionCount() {
        return positions.length;
    }

    public long position(int partition) {
        return at(positions, partition);
    }

    /** The position in an array of them, which may end before the partition of the rows that edits have added. */
    public static long at(long[] positions, int partition) {
        return partition < positions.length ? positions[partition] : Position.NONE;
    }

    public Cut withPositions(long[] others) {
        return new Cut(tableId, others, schemaVersion, floors, edits);
    }

    /** Without the rows that edits have added, in a table of so many partitions. */
    public Cut ofLogs(int count) {
        return positions.length > count ? withPositions(Arrays.copyOf(positions, count)) : this;
    }

    public Cut withFloors(Floors others) {
        return new Cut(tableId, positions, schemaVersion, others, edits);
    }

    public Cut withSchemaVersion(int version) {
        return new Cut(tableId, positions, version, floors, edits);
    }

    public Cut withEdits(int count) {
        return count == edits ? this : new Cut(tableId, positions, schemaVersion, floors, count);
    }

    /**
     * The least cut that has all of both. It reads no row under a schema older than the
     * one that came with its position, and has none that either's floors remove.
     */
    public Cut join(Cut other) {
        long[] higher = new long[Math.max(positions.length, other.positions.length)];
        Arrays.setAll(higher, partition -> Math.max(position(partition), other.position(partition)));
        return new Cut(
                tableId,
                higher,
                Math.max(schemaVersion, other.schemaVersion),
                floors.plus(other.floors),
                Math.max(edits, other.edits));
    }

    /** Whether every position is at or past the given one. */
    public boolean covers(long[] others) {
        for (int partition = 0; partition < others.length; partition++) {
            if (position(partition) < others[partition]) {
                return false;
            }
        }
        return true;
    }

    /** Whether the tokens are all of this table, and this cut {@linkplain Position#proves proves} that it has their rows and versions. */
    public boolean provesAll(List<Token> tokens) {
        for (Token token : tokens) {
            for (Token.Mark mark : token.marks()) {
                if (mark.tableId() != tableId
                        || mark.partition() >= positions.length
                        || !Position.proves(positions[mark.partition()], mark.position())) {
                    return false;
                }
            }
            for (Cut cut : token.cuts()) {
                if (cut.tableId != tableId
                        || cut.schemaVersion > schemaVersion
                        || cut.positions.length != positions.length
                        || !IntStream.range(0, positions.length)
                                .allMatch(
                                        partition -> Position.proves(positions[partition], cut.positions[partition]))) {
                    return false;
                }
            }
        }
        return true;
    }

    /** The lower position in each partition. */
    public long[] min(long[] others) {
        long[] lower = new long[positions.length];
        Arrays.setAll(lower, partition -> Math.min(positions[partition], at(others, partition)));
        return lower;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Cut cut
                && tableId == cut.tableId
                && schemaVersion == cut.schemaVersion
                && edits == cut.edits
                && floors.equals(cut.floors)
                && Arrays.equals(positions, cut.positions);
    }

    @Override
    public int hashCode() {
        return Long.hashCode(tableId) * 31 + Arrays.hashCode(positions);
    }

    @Override
    public String toString() {
        return String.format(Locale.ROOT, "Cut[table %x, %s]", tableId, Arrays.toString(positions));
    }
}
