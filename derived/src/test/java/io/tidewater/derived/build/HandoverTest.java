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
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Partition 1 of two moves from a node with an unsaved piece of both to another. */
class HandoverTest {
    private static final long OLD_END = Position.of(1, 10);
    private static final long NEW_END = Position.of(2, 5);
    private static final List<Assignment> BEFORE = List.of(led(1, "old"), led(1, "old"));
    private static final List<Assignment> AFTER = List.of(led(1, "old"), led(2, "new"));

    private final DerivationState older = start("old");
    private final DerivationState newer = start("new");

    @BeforeEach
    void move() {
        append(older, PositionRanges.upTo(new long[] {OLD_END, OLD_END}));
        assertThat(newer.follow(AFTER, 1)).isTrue();
        newer.pass(new long[] {-1, NEW_END});
    }

    @Test
    void theNewLeaderFillsOnlyWhatTheOldOneLacks() {
        assertThat(newer.gapsToFill()).isEqualTo(PositionRanges.EMPTY);
        borrow();
        assertThat(newer.gapsToFill()).isEqualTo(PositionRanges.of(1, OLD_END, NEW_END));
        assertThat(newer.reached()[1]).isEqualTo(OLD_END);
    }

    @Test
    void aNodeThatHasLentMakesNoMoreOfThePartitionThoughTheControllersNewsIsLate() {
        borrow();
        older.follow(BEFORE, 1);
        append(older, PositionRanges.of(1, OLD_END, OLD_END + 1));
        assertThat(older.links()).hasSize(1);
        assertThat(older.snapshot(PositionRanges.EMPTY, new long[2]).handoffs())
                .containsExactly(new Handoff("old", PositionRanges.of(1, 0, OLD_END)));
    }

    @Test
    void aHandoffThatIsLostBecomesAGapAndLaterPiecesStay() {
        borrow();
        append(newer, newer.gapsToFill());
        older.drop(_ -> true);
        borrow();
        assertThat(newer.gapsToFill()).isEqualTo(PositionRanges.of(1, 0, OLD_END));
        assertThat(newer.links()).hasSize(1);
        assertThat(newer.reached()[1]).isEqualTo(NEW_END);
    }

    @Test
    void newRowsDoNotWaitForAGap() {
        assertThat(newer.slice(new long[] {-1, NEW_END + 3})).isEqualTo(PositionRanges.of(1, NEW_END, NEW_END + 3));
    }

    @Test
    void aFormerLeaderThatHasNotAnsweredIsAskedAgainAndNothingIsMadeMeanwhile() {
        newer.takeHandoffs(List.of(), newer.inquiries().values(), Set.of("old"));
        assertThat(newer.gapsToFill()).isEqualTo(PositionRanges.EMPTY);
        borrow();
        assertThat(newer.gapsToFill()).isEqualTo(PositionRanges.of(1, OLD_END, NEW_END));
    }

    @Test
    void afterMovesInQuickSuccessionEveryFormerLeaderIsAskedUntilItsRowsAreSaved() {
        DerivationState third = start("third");
        third.follow(AFTER, 1);
        third.follow(List.of(led(1, "old"), led(3, "third")), 1);
        assertThat(third.inquiries()).containsOnlyKeys("old", "new");

        LedPartitions led = new LedPartitions(2, "third");
        led.follow(BEFORE);
        led.follow(AFTER);
        led.onSaved(new long[] {OLD_END, NEW_END});
        led.follow(1, 3, "third");
        assertThat(led.unasked()).isEqualTo(Map.of(1, Set.of("new")));
    }

    @Test
    void aRestoreEndsPiecesAndHandoffs() {
        borrow();
        older.follow(AFTER, 2);
        newer.follow(AFTER, 2);
        assertThat(older.links()).isEmpty();
        assertThat(newer.taken()).isEmpty();
    }

    private void borrow() {
        Map<Integer, Integer> epochs = newer.inquiries().get("old");
        newer.takeHandoffs(older.giveHandoff(epochs, "new"), List.of(epochs), Set.of());
    }

    private static DerivationState start(String node) {
        DerivationState state = new DerivationState(node, new long[2], Runnable::run);
        state.follow(BEFORE, 1);
        state.learn(Manifest.empty(2));
        return state;
    }

    private static void append(DerivationState state, PositionRanges ranges) {
        state.append(EmptyPieces.of(ranges), false, 0);
    }

    private static Assignment led(int epoch, String leader) {
        return new Assignment(epoch, leader, 1, List.of(), List.of());
    }
}
