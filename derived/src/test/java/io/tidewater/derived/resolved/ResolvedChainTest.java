package io.tidewater.derived.resolved;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.columns.filter.PositionSet;
import io.tidewater.core.Cut;
import io.tidewater.core.Floors;
import io.tidewater.scan.RowList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ResolvedChainTest {
    private static final long ANY_BYTES = Long.MAX_VALUE;

    private final List<ResolvedPiece> pieces = new ArrayList<>();

    private void add(int count, long weight, boolean hasDeaths) {
        for (int added = 0; added < count; added++) {
            ResolvedBoundary from = pieces.isEmpty() ? at(0) : pieces.getLast().to();
            RowList dead =
                    hasDeaths ? new TimeRange(1, 1).list(PositionSet.EMPTY) : TimeRange.NONE.list(PositionSet.EMPTY);
            pieces.add(ResolvedPiece.saved(
                    from,
                    new ResolvedPiece.Summary(
                            at(from.positions()[0] + weight), weight, dead, TimeRange.NONE, Floors.NO_TIME),
                    Map.of()));
        }
    }

    private static ResolvedBoundary at(long position) {
        return new ResolvedBoundary(new Cut(1, new long[] {position}, 1, Floors.NONE), 0);
    }

    @Test
    void piecesInWhichNoRowDiesBecomeOne() {
        add(1, 5, true);
        add(1, 9_000_000, false);
        add(2, 5, false);
        assertThat(ResolvedChain.worthMerging(pieces, ANY_BYTES)).isEqualTo(pieces.subList(1, 4));
    }

    @Test
    void aLongStretchWithoutDeathsStaysApartFromCorrections() {
        add(4, 1_000_000, true);
        add(1, 1_000_000, false);
        add(7, 1_000_000, true);
        assertThat(ResolvedChain.worthMerging(pieces, ANY_BYTES)).isEmpty();
        add(1, 1_000_000, true);
        assertThat(ResolvedChain.worthMerging(pieces, ANY_BYTES)).isEqualTo(pieces.subList(5, 13));
    }

    @Test
    void theOldestAreMergedAllTheSameOnceThePiecesAreMany() {
        for (int day = 0; day < 33; day++) {
            add(1, 1_000_000, false);
            add(1, 1_000, true);
        }
        assertThat(ResolvedChain.worthMerging(pieces, ANY_BYTES)).isEqualTo(pieces.subList(0, 8));
    }
}
