package io.tidewater.derived.store;

import io.tidewater.core.PositionRanges;
import io.tidewater.spi.lake.Days;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The rows of some durable position ranges, divided by day.
 *
 * @param id the version of the manifest that first had it
 * @param sinceMillis with {@code untilMillis}, about when its rows were written. Only the choice of merges goes by them
 * @param slices disjoint, and earliest first. A day that is in none has no rows
 */
public record Layer(long id, PositionRanges ranges, long sinceMillis, long untilMillis, List<Slice> slices) {
    public static final int FEATURE_LEVEL = 7;

    /** Whether some slice has yet to be made. */
    public boolean waits() {
        return slices.stream().anyMatch(Slice::waits);
    }

    /** Whether pieces stand for all its rows. */
    public boolean made() {
        return slices.stream().allMatch(Slice::hasPieces);
    }

    /** Whether it may be joined with another. */
    public boolean settled() {
        return slices.stream().noneMatch(slice -> slice.waits() || slice.state() == Slice.State.GATHERED);
    }

    /** Whether each of its pieces has the rows of its own ranges, so that a cut inside the layer can use some. */
    public boolean gathered() {
        return slices.size() == 1 && slices.getFirst().state() == Slice.State.GATHERED;
    }

    public Stream<Manifest.Entry> pieces() {
        return slices.stream().flatMap(slice -> slice.pieces().stream());
    }

    /** Those of the slices in these days. A read of one day thus passes over years without a look at their pieces. */
    public Stream<Manifest.Entry> piecesIn(Days days) {
        return slicesIn(days).stream().flatMap(slice -> slice.pieces().stream());
    }

    public List<Slice> slicesIn(Days days) {
        return slices.stream().filter(slice -> slice.days().overlaps(days)).toList();
    }

    /** The days that reads must compute from rows, in as few runs as leave the made slices out. */
    public List<Days> unmadeDays() {
        List<Days> runs = new ArrayList<>();
        boolean isInRun = false;
        for (Slice slice : slices) {
            boolean isUnmade = !slice.hasPieces();
            if (isUnmade) {
                runs.add(isInRun ? runs.removeLast().span(slice.days()) : slice.days());
            }
            isInRun = isUnmade;
        }
        return runs;
    }

    /** Puts others in the place of the slices in these days, which must enclose both. */
    Layer with(Days days, List<Slice> others) {
        return with(Stream.of(
                        slices.stream().filter(slice -> slice.days().last() < days.first()),
                        others.stream(),
                        slices.stream().filter(slice -> slice.days().first() > days.last()))
                .flatMap(part -> part)
                .toList());
    }

    Layer with(List<Slice> others) {
        return new Layer(id, ranges, sinceMillis, untilMillis, others);
    }

    /** The same without the slice that has this piece. It waits to be made again. */
    Layer losing(String key) {
        return slices.stream()
                .filter(slice -> slice.keys().contains(key))
                .findAny()
                .map(slice -> with(slice.days(), List.of(Slice.unplanned(slice.days()))))
                .orElse(this);
    }
}
