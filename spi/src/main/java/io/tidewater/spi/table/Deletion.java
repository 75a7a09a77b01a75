package io.tidewater.spi.table;

import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import io.tidewater.core.Cut;
import io.tidewater.core.Since;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One DELETE. It marks the rows that were live at its boundary and meet its predicate, or are among its positions. Each makes a schema version of its own, with
 * the same columns, so a cut's version also tells which DELETEs came before it.
 *
 * @param boundary by partition, the position of the last row that it saw. All are durable, and none is below an earlier DELETE's
 * @param predicate SQL in DuckDB's dialect that depends on its row alone. Field 3 is named {@code f3}. An operand of its ANDs and
 *     ORs that fails on a row is not true for it
 * @param fieldIds those that the predicate names
 * @param lastTime no marked row has a later value in the time column, in the unit of that column
 * @param positions if not null, they stand for the predicate, which is then empty
 * @param isPlain true if the predicate was kept since it can neither fail nor change
 * @param mendedIn if its conversion changed which rows it takes, the first schema version whose cuts were read with the right ones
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
        @Since(6) @Nullable Integer mendedIn) {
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
                && cut.partitionCount() == boundary.size()
                && IntStream.range(0, boundary.size())
                        .allMatch(partition -> cut.position(partition) >= boundary.get(partition));
    }

    public static String nameOf(int fieldId) {
        return "f" + fieldId;
    }
}
