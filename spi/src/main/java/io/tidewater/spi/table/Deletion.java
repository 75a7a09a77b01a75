package io.tidewater.spi.table;

import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import io.tidewater.core.Cut;
import io.tidewater.core.Since;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Rows that were deleted. It marks those that were live at its boundary and meet its predicate, or are among its positions. Below feature
 * level 7 each DELETE is one, and makes a schema version of its own with the same columns, so a cut's version also tells which came before it.
 * From then on they are parts of {@linkplain Edit edits}, and their version means nothing.
 *
 * @param boundary by partition, the position of the last row that it saw. All are durable, and none is below an earlier DELETE's. It is
 *     empty for the positions of edits, which are all marked
 * @param predicate SQL in DuckDB's dialect that depends on its row alone. Field 3 is named {@code f3}. An operand of its ANDs and
 *     ORs that fails on a row is not true for it
 * @param fieldIds those that the predicate names
 * @param lastTime no marked row has a later value in the time column, in the unit of that column
 * @param positions if not null, they stand for the predicate, which is then empty
 * @param isPlain true if the predicate was kept since it can neither fail nor change
 * @param mendedIn if its conversion changed which rows it takes, the first schema version whose cuts were read with the right ones
 * @param firstTime if it is known, no marked row has an earlier value in the time column
 */
public record Deletion(
        int schemaVersion,

        @JsonDeserialize(using = PackedBoundary.Reader.class)
        List<Long> boundary,

        String predicate,
        List<Integer> fieldIds,
        long lastTime,
        @Since(6) @Nullable DeletedPositions positions,
        @Since(6) @Nullable Boolean isPlain,
        @Since(6) @Nullable Integer mendedIn,
        @Since(7) @Nullable Long firstTime) {
    public Deletion(
            int schemaVersion,
            List<Long> boundary,
            String predicate,
            List<Integer> fieldIds,
            long lastTime,
            @Nullable DeletedPositions positions,
            @Nullable Boolean isPlain,
            @Nullable Integer mendedIn) {
        this(schemaVersion, boundary, predicate, fieldIds, lastTime, positions, isPlain, mendedIn, null);
    }

    /** Rows that edits have found. */
    public static Deletion ofEdits(DeletedPositions positions, long firstTime, long lastTime) {
        return new Deletion(0, List.of(), "", List.of(), lastTime, positions, null, null, firstTime);
    }

    /** Whether it marks all its positions, wherever they lie. */
    public boolean marksAll() {
        return boundary.isEmpty();
    }

    /** No marked row has an earlier value in the time column. */
    public long leastTime() {
        return firstTime == null ? Long.MIN_VALUE : firstTime;
    }
    /** As feature level 5 has it, with any predicate. */
    public Deletion(int schemaVersion, List<Long> boundary, String predicate, List<Integer> fieldIds, long lastTime) {
        this(schemaVersion, boundary, predicate, fieldIds, lastTime, null, null, null);
    }

    /** The same DELETE, without its predicate. */
    public Deletion withPositions(DeletedPositions found, long lastTimeFound) {
        return new Deletion(schemaVersion, boundary, "", List.of(), lastTimeFound, found, null, null);
    }

    /** The same DELETE, which keeps its predicate for good. */
    public Deletion asPlain() {
        return new Deletion(schemaVersion, boundary, predicate, fieldIds, lastTime, null, true, null);
    }

    Deletion asMendedIn(int version) {
        return new Deletion(schemaVersion, boundary, predicate, fieldIds, lastTime, positions, isPlain, version);
    }

    /** Whether it took other rows when this cut was made. */
    public boolean wasWrongAt(Cut cut) {
        return mendedIn != null && cut.schemaVersion() < mendedIn && countsAt(cut);
    }

    /** Whether it is as feature level 5 has it. Any other never changes. */
    public boolean needsConversion() {
        return positions == null && isPlain == null;
    }

    /** The object with its positions, if it has one. */
    public Optional<StoredObject> object() {
        return Optional.ofNullable(positions).map(DeletedPositions::object);
    }

    /** What its boundary takes if that is packed, and else 0. */
    public int packedBytes() {
        return boundary instanceof PackedBoundary packed ? packed.bytes().length : 0;
    }

    Deletion packed() {
        return new Deletion(
                schemaVersion,
                PackedBoundary.of(boundary),
                predicate,
                fieldIds,
                lastTime,
                positions,
                isPlain,
                mendedIn);
    }

    /** A cut that lacks some of the rows that it saw could not tell which of them were live. */
    public boolean countsAt(Cut cut) {
        return cut.schemaVersion() >= schemaVersion
                && cut.partitionCount() >= boundary.size()
                && IntStream.range(0, boundary.size())
                        .allMatch(partition -> cut.position(partition) >= boundary.get(partition));
    }

    public static String nameOf(int fieldId) {
        return "f" + fieldId;
    }
}
