package io.tidewater.derived.store;

import io.tidewater.core.Checksums;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Floors;
import io.tidewater.core.Position;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.Since;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.wire.Records;
import io.tidewater.derived.piece.RowBounds;
import io.tidewater.spi.cluster.History;
import io.tidewater.spi.lake.Days;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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
 * @param layers oldest first, or null if there has never been one. They cover some of the rows up to the boundary, and
 *     {@code pieces} the rest. They alone cover the partition of a table's edits, which has no place in the boundary
 * @param pages only in the store, where they take the place of large layers
 */
public record Manifest(
        int format,
        long version,
        long[] boundary,
        long floorMicros,
        long oldestAdmitted,
        List<Entry> pieces,
        long historyId,
        int schemaVersion,
        @Since(7) @Nullable List<Layer> layers,
        @Since(7) @Nullable List<LayerPages.Page> pages) {

    private static final int FORMAT = 1;

    /** The last byte, after a checksum. Releases before 0.4.0 wrote none, and Smile ends an object with another byte. */
    private static final byte CHECKED = 1;

    private static final int TRAILER_BYTES = Integer.BYTES + 1;

    /** @param writer the node that serves and merges it while that node is up */
    public record Entry(String key, long sizeBytes, String writer, RowBounds bounds) {}

    public static Manifest empty(int partitionCount) {
        return new Manifest(
                FORMAT, 0, new long[partitionCount], Floors.NO_TIME, 0, List.of(), Token.NO_HISTORY, 0, null, null);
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

    public List<Layer> allLayers() {
        return Objects.requireNonNullElse(layers, List.of());
    }

    /** With those of the layers. */
    public Stream<Entry> allPieces() {
        return Stream.concat(pieces.stream(), allLayers().stream().flatMap(Layer::pieces));
    }

    public Set<String> keys() {
        return allPieces().map(Entry::key).collect(Collectors.toSet());
    }

    /** The pieces that an earlier manifest's layers have, and this one's have not. */
    public List<Entry> replacedInLayersOf(Manifest earlier) {
        if (earlier.allLayers().equals(allLayers())) {
            return List.of();
        }
        Set<Slice> same = Collections.newSetFromMap(new IdentityHashMap<>());
        allLayers().forEach(layer -> same.addAll(layer.slices()));
        List<Slice> gone = earlier.allLayers().stream()
                .flatMap(layer -> layer.slices().stream())
                .filter(slice -> !same.remove(slice))
                .toList();
        Set<String> kept = same.stream().flatMap(slice -> slice.keys().stream()).collect(Collectors.toSet());
        return gone.stream()
                .flatMap(slice -> slice.pieces().stream())
                .filter(piece -> !kept.contains(piece.key))
                .toList();
    }

    /** The ranges of all layers together. */
    public PositionRanges layered() {
        return allLayers().stream().map(Layer::ranges).reduce(PositionRanges.EMPTY, PositionRanges::plus);
    }

    /** The ranges of the layers in which some slice has yet to be made. */
    public PositionRanges awaited() {
        return allLayers().stream()
                .filter(Layer::waits)
                .map(Layer::ranges)
                .reduce(PositionRanges.EMPTY, PositionRanges::plus);
    }

    /** The boundary of any partition, that of the edits included. */
    public long end(int partition) {
        if (partition < boundary.length) {
            return boundary[partition];
        }
        long end = Position.NONE;
        for (Layer layer : allLayers()) {
            int last = layer.ranges().size() - 1;
            end = layer.ranges().partition(last) == partition
                    ? Math.max(end, layer.ranges().through(last))
                    : end;
        }
        return end;
    }

    /** The boundary, with one more position if a layer has rows of edits. */
    public long[] ends() {
        return end(boundary.length) == Position.NONE
                ? boundary
                : IntStream.rangeClosed(0, boundary.length).mapToLong(this::end).toArray();
    }

    /** Moves the boundary over those of the durable ranges that start at it. They become a layer, to be made from files. */
    Manifest skip(PositionRanges ranges, long nowMillis) {
        long[] moved = boundary.clone();
        PositionRanges.Builder skipped = new PositionRanges.Builder();
        for (int range = 0; range < ranges.size(); range++) {
            int partition = ranges.partition(range);
            if (ranges.after(range) == end(partition)) {
                skipped.add(partition, ranges.after(range), ranges.through(range));
                if (partition < moved.length) {
                    moved[partition] = ranges.through(range);
                }
            }
        }
        PositionRanges layer = skipped.build();
        return layer.isEmpty()
                ? this
                : next(moved, floorMicros, oldestAdmitted, pieces).plusUnplanned(layer, nowMillis);
    }

    /** Puts others in the place of a layer's slices in some days, if those are still as they were. */
    Manifest reslice(Edit.Reslice edit) {
        Set<String> before = Set.copyOf(edit.inputs());
        List<Layer> changed = new ArrayList<>(allLayers());
        for (int at = 0; at < changed.size(); at++) {
            Layer layer = changed.get(at);
            if (layer.id() == edit.layerId()
                    && edit.fits(layer.slicesIn(edit.days()))
                    && edit.slices().stream()
                            .flatMap(slice -> slice.pieces().stream())
                            .allMatch(piece -> before.contains(piece.key()) || admits(piece))) {
                changed.set(at, layer.with(edit.days(), edit.slices()));
                return next(boundary, edit.floorMicros(), oldestAdmitted, pieces)
                        .with(changed);
            }
        }
        return this;
    }

    /** Makes a layer of all pieces that are in none. */
    Manifest gather(long nowMillis) {
        PositionRanges ranges = PositionRanges.upTo(boundary).minus(layered());
        return ranges.isEmpty()
                ? this
                : next(boundary, floorMicros, oldestAdmitted, List.of())
                        .plus(ranges, new Slice(Days.ALL, Slice.State.GATHERED, 0, pieces), nowMillis);
    }

    /** Makes one layer of two neighbours, with the same pieces. */
    Manifest join(long olderId, long newerId) {
        List<Layer> changed = new ArrayList<>(allLayers());
        for (int at = 0; at + 1 < changed.size(); at++) {
            Layer older = changed.get(at);
            Layer newer = changed.get(at + 1);
            if (older.id() == olderId && newer.id() == newerId && older.settled() && newer.settled()) {
                List<Slice> slices = Slice.disjoint(Stream.concat(older.slices().stream(), newer.slices().stream())
                        .toList());
                changed.remove(at);
                changed.set(
                        at,
                        new Layer(
                                version + 1,
                                older.ranges().plus(newer.ranges()),
                                older.sinceMillis(),
                                newer.untilMillis(),
                                slices));
                return next(boundary, floorMicros, oldestAdmitted, pieces).with(changed);
            }
        }
        return this;
    }

    private Manifest plusUnplanned(PositionRanges ranges, long nowMillis) {
        return plus(ranges, Slice.unplanned(Days.ALL), nowMillis);
    }

    private Manifest plus(PositionRanges ranges, Slice only, long nowMillis) {
        List<Layer> more = new ArrayList<>(allLayers());
        long sinceMillis = more.isEmpty() ? 0 : more.getLast().untilMillis();
        more.add(new Layer(version, ranges, sinceMillis, Math.max(sinceMillis, nowMillis), List.of(only)));
        return with(more);
    }

    /** As the store has it, if these pages hold its layers. */
    Manifest withPages(List<LayerPages.Page> others) {
        return others.isEmpty()
                ? this
                : new Manifest(
                        format,
                        version,
                        boundary,
                        floorMicros,
                        oldestAdmitted,
                        pieces,
                        historyId,
                        schemaVersion,
                        null,
                        others);
    }

    /** The same with others in the place of all slices. Each must keep its days. */
    public Manifest withEachSlice(UnaryOperator<Slice> change) {
        return with(allLayers().stream()
                .map(layer -> layer.with(layer.slices().stream().map(change).toList()))
                .toList());
    }

    /** The same as the first manifest of another stage, which admits all keys. */
    Manifest inherited(long nowMillis) {
        return new Manifest(
                format,
                Math.max(version + 1, nowMillis),
                boundary,
                floorMicros,
                0,
                pieces,
                historyId,
                schemaVersion,
                layers,
                null);
    }

    /** The same at the next version. */
    Manifest raised() {
        return next(boundary, floorMicros, oldestAdmitted, pieces);
    }

    Manifest with(List<Layer> others) {
        return new Manifest(
                format,
                version,
                boundary,
                floorMicros,
                oldestAdmitted,
                pieces,
                historyId,
                schemaVersion,
                List.copyOf(others),
                null);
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
        if (!pieces.stream().map(Entry::key).toList().containsAll(inputs) || !admits(merged)) {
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

    /** Gives up the piece's slice. If it is in no layer, all such pieces go, since its ranges were recorded in the piece alone. */
    Manifest lose(String key) {
        if (!keys().contains(key)) {
            return this;
        }
        if (layers == null) {
            return next(new long[boundary.length], floorMicros, oldestAdmitted, List.of());
        }
        if (pieces.stream().anyMatch(piece -> piece.key.equals(key))) {
            return next(boundary, floorMicros, oldestAdmitted, List.of())
                    .plusUnplanned(PositionRanges.upTo(boundary).minus(layered()), 0);
        }
        return next(boundary, floorMicros, oldestAdmitted, pieces)
                .with(layers.stream().map(layer -> layer.losing(key)).toList());
    }

    /** The same with only its first layers, at a later version. The other rows up to those layers' ends wait to be made again. */
    Manifest withFirstLayers(int count, long laterVersion) {
        Manifest kept = anew(laterVersion);
        if (count == 0) {
            return kept;
        }
        kept = kept.with(allLayers().subList(0, count));
        PositionRanges layered = kept.layered();
        for (int range = 0; range < layered.size(); range++) {
            if (layered.partition(range) < boundary.length) {
                kept.boundary[layered.partition(range)] = layered.through(range);
            }
        }
        PositionRanges between = PositionRanges.upTo(kept.ends()).minus(layered);
        return between.isEmpty() ? kept : kept.plusUnplanned(between, 0);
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
                schemaVersion,
                null,
                null);
    }

    Manifest writtenIn(long newHistoryId, int newSchemaVersion) {
        return new Manifest(
                format,
                version,
                boundary,
                floorMicros,
                oldestAdmitted,
                pieces,
                newHistoryId,
                newSchemaVersion,
                layers,
                null);
    }

    /** Whether its positions, if they are durable in this history, are those of the rows and columns that it was made from. */
    boolean isSharedBy(History history, long tableId) {
        return history.sharesSchema(historyId, tableId, schemaVersion)
                && Arrays.stream(ends()).allMatch(position -> history.shares(historyId, position));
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
                schemaVersion,
                layers,
                null);
    }
}
