package io.tidewater.derived.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Rendezvous;
import io.tidewater.derived.piece.RowBounds;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.Member;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class PieceOwnersTest {
    private static final ClusterState STATE = new ClusterState(
            1,
            1,
            Map.of(
                    "cold", member("cold", Member.Role.INGEST).with(true, Member.Duty.STANDBY),
                    "log", member("log", Member.Role.INGEST),
                    "q1", member("q1", Member.Role.QUERY),
                    "q2", member("q2", Member.Role.QUERY)),
            Map.of());

    @Test
    void aColdWritersPieceStaysWithItsSecondCopyUntilThatNodeFails() {
        for (int number = 0; number < 20; number++) {
            Manifest.Entry piece = new Manifest.Entry("piece" + number, 1, "cold", RowBounds.UNKNOWN);
            String holder = Rendezvous.first(List.of("q1", "q2"), piece.key()).orElseThrow();

            assertThat(PieceOwners.of(STATE, Set.of(), "q1").of(piece)).isEqualTo(holder);
            assertThat(PieceOwners.of(STATE, Set.of("log"), "q1").of(piece)).isEqualTo(holder);
            assertThat(PieceOwners.of(STATE, Set.of(holder), "q1").of(piece)).isEqualTo("cold");
            assertThat(PieceOwners.of(STATE, Set.of(holder, "cold"), "log").of(piece))
                    .isIn("q1", "q2")
                    .isNotEqualTo(holder);
            assertThat(PieceOwners.of(STATE, Set.of("q1", "q2", "cold"), "q1").of(piece))
                    .isEqualTo("log");
        }
    }

    private static Member member(String id, Member.Role role) {
        return new Member(id, 1, "", "", "", Set.of(role), Member.State.UP, true);
    }
}
