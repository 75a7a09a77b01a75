package io.tidewater.derived.build;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Floors;
import io.tidewater.core.PositionRanges;
import io.tidewater.derived.piece.Bounds;
import io.tidewater.derived.piece.EmptyPieces;
import io.tidewater.derived.store.Manifest;
import io.tidewater.derived.store.StageId;
import io.tidewater.spi.cluster.Assignment;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** This node leads partitions 0 and 1 of three, and has an unsaved piece of both. */
class HandoverTest {
    private static final long HANDOVER_NANOS = 100;

    private final DerivationState state = new DerivationState(new long[3], Runnable::run, HANDOVER_NANOS);

    @BeforeEach
    void start() {
        state.follow(List.of(led(1, "me"), led(1, "me"), led(1, "other")), 1, "me", 0);
        state.learn(Manifest.empty(3));
        append(10, 10, 0);
    }

    @Test
    void aTradeKeepsTheOldPiecesAndSavesThemAheadOfThoseWithTheNewPartition() {
        trade();
        append(20, 0, 5);
        assertThat(state.savable().all()).hasSize(1).isEqualTo(state.savable().urgent());

        Manifest.Entry saved = new Manifest.Entry(new StageId(1, 1).newPieceKey(0), 8, "me", Bounds.UNKNOWN);
        state.learn(state.manifest().append(state.links().getFirst().piece().ranges(), saved, Floors.NO_TIME));
        assertThat(state.dropStale(HANDOVER_NANOS)).isFalse();
        assertThat(state.ends()).containsExactly(20, 10, 5);
        assertThat(state.savable().all()).hasSize(1);
        assertThat(state.savable().urgent()).isEmpty();
    }

    @Test
    void piecesThatAreNotSavedInTimeAreMadeAgain() {
        trade();
        assertThat(state.dropStale(HANDOVER_NANOS - 1)).isFalse();
        assertThat(state.dropStale(HANDOVER_NANOS)).isTrue();
        assertThat(state.ends()).containsExactly(0, 0, 0);
    }

    @Test
    void aSecondMoveEndsTheHandover() {
        trade();
        state.follow(List.of(led(1, "me"), led(3, "me"), led(2, "me")), 1, "me", 1);
        assertThat(state.links()).isEmpty();
    }

    @Test
    void aRestoreEndsTheHandover() {
        state.follow(List.of(led(2, "other"), led(2, "other"), led(1, "other")), 1, "me", 0);
        state.follow(List.of(led(2, "other"), led(2, "other"), led(1, "other")), 2, "me", 1);
        assertThat(state.links()).isEmpty();
    }

    private void trade() {
        state.follow(List.of(led(1, "me"), led(2, "other"), led(2, "me")), 1, "me", 0);
    }

    private void append(long... through) {
        PositionRanges ranges = PositionRanges.between(state.ends(), through);
        state.append(EmptyPieces.of(ranges), 0);
    }

    private static Assignment led(int epoch, String leader) {
        return new Assignment(epoch, leader, 1, List.of(), List.of());
    }
}
