package io.tidewater.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.log.protocol.Envelope;
import io.tidewater.spi.cluster.ClusterState;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class PeerStateVersionTest {
    @Test
    void aNodeIsBehindUntilItHasTheStateOfAnyNodeThatItsRowsCameThrough() {
        AtomicLong own = new AtomicLong(5);
        PeerStateVersion leader = new PeerStateVersion(() -> state(7));
        PeerStateVersion other = new PeerStateVersion(() -> state(5));
        PeerStateVersion follower = new PeerStateVersion(() -> state(own.get()));

        follower.open(leader.stamp(new Envelope(2, 1, 0, null)));
        assertThat(follower.isKnownHere()).as("another incarnation").isTrue();
        follower.open(other.stamp(other.open(leader.stamp(new Envelope(1, 1, 0, null)))));
        assertThat(follower.isKnownHere()).isFalse();
        own.set(7);
        assertThat(follower.isKnownHere()).isTrue();
    }

    private static ClusterState state(long version) {
        return new ClusterState(version, 1, Map.of(), Map.of());
    }
}
