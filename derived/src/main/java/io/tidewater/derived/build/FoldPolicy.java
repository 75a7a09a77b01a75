package io.tidewater.derived.build;

import io.tidewater.derived.store.Layer;
import io.tidewater.derived.store.Manifest;
import io.tidewater.derived.store.Slice;
import io.tidewater.spi.lake.Days;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Chooses how a stage's layers are tidied. It does no I/O and reads no clock. journal/layers.md has the reasons.
 *
 * @param fullBytes merges aim at this size
 * @param byDay whether the rows of its pieces can be divided by day
 */
record FoldPolicy(long fullBytes, boolean byDay) {
    /** Up to this size, a piece costs a read about as much as an empty one. */
    static final long SMALL_BYTES = 4 << 20;

    /** Small slices are joined only within runs of so many days, which bounds what a lost piece can cost once they have grown. */
    static final int JOINED_DAYS = 32;

    private static final int MAX_INPUTS = 32;

    /** A piece is rewritten only for others that add this share of it. */
    private static final int GROWTH_DIVISOR = 8;

    /** A view cannot use a layer at a cut inside it. So a layer spans at most this many times the age of such a cut. */
    private static final int SPAN_PER_AGE = 4;

    /** When two neighbouring layers may become one. */
    static long joinMillis(Layer older, Layer newer) {
        return newer.untilMillis() + (newer.untilMillis() - older.sinceMillis()) / SPAN_PER_AGE;
    }

    /** Groups of a slice's pieces that should each become one; often none. */
    List<List<Manifest.Entry>> toMerge(List<Manifest.Entry> pieces) {
        return groups(
                        pieces.stream()
                                .filter(piece -> piece.sizeBytes() < fullBytes / 2)
                                .toList(),
                        fullBytes,
                        true)
                .stream()
                .filter(group -> group.size() > 1)
                .toList();
    }

    /** All the pieces, in groups that one job divides by day. */
    List<List<Manifest.Entry>> toDivide(List<Manifest.Entry> pieces) {
        return groups(pieces, fullBytes / 2, false);
    }

    private static List<List<Manifest.Entry>> groups(List<Manifest.Entry> pieces, long maxBytes, boolean sparesLarge) {
        List<List<Manifest.Entry>> groups = new ArrayList<>();
        long bytes = 0;
        for (Manifest.Entry piece : pieces.stream()
                .sorted(Comparator.comparingLong(Manifest.Entry::sizeBytes))
                .toList()) {
            if (groups.isEmpty()
                    || groups.getLast().size() == MAX_INPUTS
                    || bytes + piece.sizeBytes() > maxBytes
                    || (sparesLarge && piece.sizeBytes() > SMALL_BYTES + GROWTH_DIVISOR * bytes)) {
                groups.add(new ArrayList<>());
                bytes = 0;
            }
            groups.getLast().add(piece);
            bytes += piece.sizeBytes();
        }
        return groups;
    }

    /**
     * The latest run of a layer's slices that should become one, or none. Where rows cannot be told apart by day, the same groups
     * recur on every day, and only joined slices can merge them.
     */
    List<Slice> toJoin(Layer layer, Manifest manifest) {
        List<Slice> run = new ArrayList<>();
        long bytes = 0;
        for (Slice slice : layer.slices().reversed()) {
            boolean isFit =
                    slice.state() == Slice.State.MADE && slice.sizeBytes() < (byDay ? SMALL_BYTES : fullBytes / 2);
            if (!run.isEmpty()
                    && !(isFit
                            && mayJoin(
                                    slice.days().span(run.getFirst().days()), bytes + slice.sizeBytes(), manifest))) {
                if (run.size() > 1) {
                    break;
                }
                run.clear();
                bytes = 0;
            }
            if (isFit) {
                run.add(slice);
                bytes += slice.sizeBytes();
            }
        }
        return run.size() > 1 ? List.copyOf(run.reversed()) : List.of();
    }

    /** The other layers count too: a few late rows must not tie together days that are large there. */
    private boolean mayJoin(Days days, long bytes, Manifest manifest) {
        if (!byDay) {
            return bytes <= fullBytes;
        }
        return bytes <= SMALL_BYTES
                && Math.floorDiv(days.first(), JOINED_DAYS) == Math.floorDiv(days.last(), JOINED_DAYS)
                && manifest.allLayers().stream()
                                .flatMap(layer -> layer.slicesIn(days).stream())
                                .mapToLong(Slice::sizeBytes)
                                .sum()
                        <= SMALL_BYTES;
    }
}
