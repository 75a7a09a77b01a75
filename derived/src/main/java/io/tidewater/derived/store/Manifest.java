package io.tidewater.derived.store;

import io.tidewater.core.Checksums;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Floors;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.wire.Records;
import io.tidewater.derived.piece.RowBounds;
import io.tidewater.spi.cluster.History;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The saved pieces of one stage. Each change returns a new manifest, or this one if it does not apply, so a change whose
 * outcome is unknown can simply be made again.
 *
 * @param version rises with each change, and is 0 before the first. It starts from the time, so that a manifest
 *     which is made after one was lost never has a version that some node knows
 * @param boundary by partition: the pieces cover each row up to it once, and none beyond. It never passes the table's
 *     durable boundary, so the pieces stay true through a restore
 * @param floorMicros rows below this retention floor may be missing
 * @param oldestAdmitted a piece whose key has an older version is not entered any more, which makes it safe to delete one
 *     that is not named here
 * @param pieces oldest first. Ranges whose rows have all expired have none
 * @param historyId of the cluster that wrote it to the store. Only the store's copy is sure to have the right one
 * @param schemaVersion likewise, the table's at that time
 */
public record Manifest(
        int format,
        long version,
        long[] boundary,
        long floorMicros,
        long oldestAdmitted,
        List<Entry> pieces,
        long historyId,
        int schemaVersion) {
    private static final int FORMAT = 1;

    /** The last byte, after a checksum. Releases before 0.4.0 wrote none, and Smile ends an object with another byte. */
    private static final byte CHECKED = 1;

    private static final int TRAILER_BYTES = Integer.BYTES + 1;

    /** @param writer the node that serves and merges it while that node is up */
    public record Entry(String key, long sizeBytes, String writer, RowBounds bounds) {}

    public static Manifest empty(int partitionCount) {
        return new Manifest(FORMAT, 0, new long[partitionCount], Floors.NO_TIME, 0, List.of(), Token.NO_HISTORY, 0);
    }

    /** Empty if it is damaged. */
    static Optional<Manifest> parse(byte[] bytes) {
        boolean isChecked = bytes.length > TRAILER_BYTES && bytes[bytes.length - 1] == CHECKED;
        byte[] body = isChecked ? Arrays.copyOf(bytes, bytes.length - TRAILER_BYTES) : bytes;
        if (isChecked && !Arrays.equals(bytes, withTrailer(body))) {
            return Optional.empty();
        }
        Manifest manifest;
        try {
            manifest = Records.fromBytes(body, Manifest.class);
        } catch (UncheckedIOException _) {
            return Optional.empty();
        }
        if (manifest.format != FORMAT) {
            throw new TidewaterException(ErrorCode.UNAVAILABLE, "A manifest of pieces was written by a newer release");
        }
        return Optional.of(manifest);
    }

    byte[] toBytes() {
        return withTrailer(Records.toBytes(this));
    }

    private static byte[] withTrailer(byte[] body) {
        return ByteBuffer.allocate(body.length + TRAILER_BYTES)
                .put(body)
                .putInt(Checksums.crc32c(body))
                .put(CHECKED)
                .array();
    }

    public Set<String> keys() {
        return pieces.stream().map(Entry::key).collect(Collectors.toSet());
    }

    /** Moves the boundary over ranges that must start at it. This one check refuses both overlaps and gaps. */
    public Manifest append(PositionRanges ranges, Entry piece, long pieceFloorMicros) {
        long[] moved = boundary.clone();
        if (!ranges.advance(moved) || !admits(piece)) {
            return this;
        }
        List<Entry> more = new ArrayList<>(pieces);
        more.add(piece);
        return next(moved, pieceFloorMicros, oldestAdmitted, more);
    }

    /** Puts a merged piece where the first of its inputs stood. Without one, the inputs have expired. */
    Manifest replace(List<String> inputs, @Nullable Entry merged, long pieceFloorMicros) {
        if (!keys().containsAll(inputs) || !admits(merged)) {
            return this;
        }
        List<Entry> rest = new ArrayList<>();
        for (Entry piece : pieces) {
            if (!inputs.contains(piece.key)) {
                rest.add(piece);
            } else if (merged != null && piece.key.equals(inputs.getFirst())) {
                rest.add(merged);
            }
        }
        return next(boundary, pieceFloorMicros, oldestAdmitted, rest);
    }

    Manifest admitFrom(long birthVersion) {
        // A writer can only name a version that exists, so the fence must not pass the one that this change makes.
        long fence = Math.min(birthVersion, version + 1);
        return fence <= oldestAdmitted ? this : next(boundary, floorMicros, fence, pieces);
    }

    /** Starts from nothing if this piece is needed: its ranges were recorded in the piece alone. */
    Manifest lose(String key) {
        return keys().contains(key) ? next(new long[boundary.length], floorMicros, oldestAdmitted, List.of()) : this;
    }

    /** Starts from nothing at a later version, which every node takes in place of the one that it knows. */
    Manifest anew(long laterVersion) {
        return new Manifest(
                FORMAT,
                laterVersion,
                new long[boundary.length],
                floorMicros,
                oldestAdmitted,
                List.of(),
                historyId,
                schemaVersion);
    }

    Manifest writtenIn(long newHistoryId, int newSchemaVersion) {
        return new Manifest(
                format, version, boundary, floorMicros, oldestAdmitted, pieces, newHistoryId, newSchemaVersion);
    }

    /** Whether its positions, if they are durable in this history, are those of the rows and columns that it was made from. */
    boolean isSharedBy(History history, long tableId) {
        return history.sharesSchema(historyId, tableId, schemaVersion)
                && Arrays.stream(boundary).allMatch(position -> history.shares(historyId, position));
    }

    private boolean admits(@Nullable Entry piece) {
        return piece == null || StageId.birthVersion(piece.key) >= oldestAdmitted;
    }

    private Manifest next(long[] newBoundary, long floor, long admitted, List<Entry> newPieces) {
        return new Manifest(
                FORMAT,
                version + 1,
                newBoundary,
                Math.max(floorMicros, floor),
                admitted,
                List.copyOf(newPieces),
                historyId,
                schemaVersion);
    }
}
