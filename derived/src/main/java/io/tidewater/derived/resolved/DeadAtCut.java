package io.tidewater.derived.resolved;

import io.tidewater.core.Floors;
import io.tidewater.scan.RowList;
import java.util.ArrayList;
import java.util.List;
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
        List<ResolvedPiece> pieces, Deaths rest, @Nullable Gap gap, long floorMicros) {
    /** @param chain it must reach the cut */
    static DeadAtCut of(List<ResolvedPiece> chain, Boundary cut, Times times) {
        int within = chain.size();
        while (within > 0 && !cut.covers(chain.get(within - 1).to())) {
            within--;
        }
        List<ResolvedPiece> pieces = new ArrayList<>();
        Gap gap = null;
        long floorMicros = Floors.NO_TIME;
        for (ResolvedPiece piece : chain.subList(0, within)) {
            if (piece.summary().deadTimes().overlaps(times)) {
                pieces.add(piece);
            }
            gap = widen(
                    gap, piece.from(), piece.to(), piece.summary().unresolved().intersect(times));
            floorMicros = Math.max(floorMicros, piece.summary().floorMicros());
        }
        Deaths rest = new Deaths(false);
        if (within < chain.size()) {
            Boundary start = chain.get(within).from();
            List<PackedRows> contested = new ArrayList<>();
            for (int index = within;
                    index < chain.size() && !chain.get(index).from().covers(cut);
                    index++) {
                // Rows that a later DELETE hides are not hidden at the cut.
                ResolvedPiece piece = chain.get(index).to().deletions() > cut.deletions()
                        ? chain.get(index).withoutContested()
                        : chain.get(index);
                contested.addAll(piece.contested());
                gap = widen(gap, start, cut, piece.uncontested().intersect(times));
                floorMicros = Math.max(floorMicros, piece.summary().floorMicros());
            }
            rest.addAll(contested, start.positions(), cut.positions());
        }
        return new DeadAtCut(pieces, rest, gap, floorMicros);
    }

    List<RowList> lists() {
        return Stream.concat(
                        pieces.stream().map(piece -> piece.summary().dead()),
                        rest.times().lists(rest.positions()).stream())
                .toList();
    }

    private static @Nullable Gap widen(@Nullable Gap gap, Boundary from, Boundary to, Times times) {
        if (times.isEmpty()) {
            return gap;
        }
        return gap == null
                ? new Gap(from, to, times)
                : new Gap(gap.from(), to, gap.times().span(times));
    }
}
