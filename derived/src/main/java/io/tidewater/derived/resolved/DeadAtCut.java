package io.tidewater.derived.resolved;

import io.tidewater.core.Floors;
import io.tidewater.scan.RowList;
import io.tidewater.spi.table.AddedRanks;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a chain of pieces knows of the rows of some times that are dead at a cut. The three parts together have them all. No row is in
 * both of the first two, or twice in one.
 *
 * @param pieces they lie within the cut
 * @param rest the deaths from the last piece within the cut up to the cut itself
 * @param gap what the reader must look up
 * @param floorMicros all this says nothing about rows before this retention floor
 */
record DeadAtCut(
        List<ResolvedPiece> pieces,
        DeadRowFinder rest,
        @Nullable UnresolvedRange gap,
        long floorMicros) {
    /**
     * @param chain it must reach the cut
     * @param ranks those at the cut
     */
    static DeadAtCut of(List<ResolvedPiece> chain, ResolvedBoundary cut, TimeRange times, Supplier<AddedRanks> ranks) {
        int within = chain.size();
        while (within > 0 && !cut.covers(chain.get(within - 1).to())) {
            within--;
        }
        List<ResolvedPiece> pieces = new ArrayList<>();
        UnresolvedRange gap = null;
        long floorMicros = Floors.NO_TIME;
        for (ResolvedPiece piece : chain.subList(0, within)) {
            if (piece.summary().deadTimes().overlaps(times)) {
                pieces.add(piece);
            }
            gap = widen(
                    gap, piece.from(), piece.to(), piece.summary().unresolved().intersect(times));
            floorMicros = Math.max(floorMicros, piece.summary().floorMicros());
        }
        DeadRowFinder rest = new DeadRowFinder(false);
        if (within < chain.size()) {
            ResolvedBoundary start = chain.get(within).from();
            List<PackedRows> contested = new ArrayList<>();
            TimeRange partlyKnown = TimeRange.NONE;
            for (int index = within;
                    index < chain.size() && !chain.get(index).from().covers(cut);
                    index++) {
                // Rows that a later DELETE hides are not hidden at the cut.
                ResolvedPiece piece = chain.get(index).to().deletions() > cut.deletions()
                        ? chain.get(index).withoutContested()
                        : chain.get(index);
                contested.addAll(piece.contested());
                partlyKnown = partlyKnown.span(piece.uncontested().intersect(times));
                gap = widen(gap, start, cut, piece.uncontested().intersect(times));
                floorMicros = Math.max(floorMicros, piece.summary().floorMicros());
            }
            if (contested.stream().anyMatch(rows -> rows.end > 0)) {
                AddedRanks added = ranks.get();
                // Among only some of its key's rows, one that floats could lose by mistake. The gap has those times.
                rest.addAll(
                        added.canFloat() ? without(partlyKnown, times, contested) : contested,
                        start.positions(),
                        cut.positions(),
                        added);
            }
        }
        return new DeadAtCut(pieces, rest, gap, floorMicros);
    }

    private static List<PackedRows> without(TimeRange unwanted, TimeRange wanted, List<PackedRows> all) {
        PackedRows kept = new PackedRows();
        for (PackedRows rows : all) {
            for (int row = 0; row < rows.end; row += rows.length(row)) {
                if (wanted.contains(rows.time(row)) && !unwanted.contains(rows.time(row))) {
                    kept.add(rows, row);
                }
            }
        }
        return List.of(kept);
    }

    List<RowList> lists() {
        return Stream.concat(
                        pieces.stream().map(piece -> piece.summary().dead()),
                        rest.times().lists(rest.positions()).stream())
                .toList();
    }

    private static @Nullable UnresolvedRange widen(
            @Nullable UnresolvedRange gap, ResolvedBoundary from, ResolvedBoundary to, TimeRange times) {
        if (times.isEmpty()) {
            return gap;
        }
        return gap == null
                ? new UnresolvedRange(from, to, times)
                : new UnresolvedRange(gap.from(), to, gap.times().span(times));
    }
}
