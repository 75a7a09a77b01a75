package io.tidewater.derived.build;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Position;
import io.tidewater.core.PositionRanges;
import io.tidewater.derived.piece.EmptyPieces;
import io.tidewater.derived.store.Manifest;
import io.tidewater.spi.cluster.Assignment;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** One partition, whose pieces end inside its batches. */
class WatermarkTest {
    private final DerivationState state = start("old", 0);

    @Test
    void itRestsAtTheLastWholeBatch() {
        state.noteBatchEnds(new long[] {at(100)});
        state.noteBatchEnds(new long[] {at(200)});
        append(state, 0, at(60));
        assertThat(state.watermark()).containsExactly(at(0));
        append(state, at(60), at(160));
        assertThat(state.watermark()).containsExactly(at(100));
        append(state, at(160), at(200));
        assertThat(state.watermark()).containsExactly(at(200));
    }

    @Test
    void itRisesWhenAnEndIsHeardAfterItsPieces() {
        append(state, 0, at(100));
        assertThat(state.noteBatchEnds(new long[] {at(100)})).isTrue();
        assertThat(state.watermark()).containsExactly(at(100));
        assertThat(state.noteBatchEnds(new long[] {at(100)})).isFalse();
    }

    @Test
    void itRisesThoughTheStageIsAlwaysFarBehind() {
        int lead = 2_000;
        for (int batch = 1; batch <= lead; batch++) {
            state.noteBatchEnds(new long[] {at(10 * batch)});
        }
        append(state, 0, at(15));
        state.noteBatchEnds(new long[] {at(10 * lead + 10)});
        assertThat(state.watermark()).containsExactly(at(10));
        append(state, at(15), at(10 * lead + 5));
        assertThat(state.watermark()).containsExactly(at(10 * lead));
    }

    @Test
    void itNeverFallsWhenPiecesAreLostOrTheStageIsRebuilt() {
        state.noteBatchEnds(new long[] {at(100)});
        append(state, 0, at(160));
        state.drop(_ -> true);
        append(state, 0, at(60));
        assertThat(state.watermark()).containsExactly(at(100));
        assertThat(start("old", state.watermark()[0]).watermark()).containsExactly(at(100));
    }

    @Test
    void aNewLeaderPassesOverAHandoffThatEndsInsideABatchAndRestsAtItsStartRecord() {
        append(state, 0, at(60));
        DerivationState newer = start("new", 0);
        newer.follow(ledBy(2, "new"), 1);
        newer.noteBatchEnds(new long[] {Position.of(2, 100)});
        Map<Integer, Integer> epochs = newer.inquiries().get("old");
        newer.takeHandoffs(state.giveHandoff(epochs, "new"), List.of(epochs), Set.of());
        assertThat(newer.watermark()).containsExactly(at(0));
        append(newer, at(60), Position.of(2, 60));
        assertThat(newer.watermark()).containsExactly(Position.of(2, 0));
    }

    private static long at(int index) {
        return Position.of(1, index);
    }

    private static DerivationState start(String node, long before) {
        DerivationState state = new DerivationState(node, new long[] {before}, Runnable::run);
        state.follow(ledBy(1, "old"), 1);
        state.learn(Manifest.empty(1));
        return state;
    }

    private static void append(DerivationState state, long after, long through) {
        state.append(EmptyPieces.of(PositionRanges.of(0, after, through)), false, 0);
    }

    private static List<Assignment> ledBy(int epoch, String leader) {
        return List.of(new Assignment(epoch, leader, 1, List.of(), List.of()));
    }
}
