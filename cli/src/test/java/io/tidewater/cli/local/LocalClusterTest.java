package io.tidewater.cli.local;

import static io.tidewater.cli.local.LocalCluster.STORE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.Deadline;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalClusterTest {
    @TempDir
    Path directory;

    @Test
    void anotherCommandFindsAndStopsAPausedProcess() {
        LocalCluster starter = LocalCluster.create(directory, ClusterSpec.onFreePorts(3, Map.of()));
        try {
            starter.up(List.of(STORE), Deadline.afterMillis(60_000), _ -> {});
            LocalCluster other = LocalCluster.find(directory).orElseThrow();
            other.start(STORE);
            assertThat(other.pidOf(STORE)).isPresent().isEqualTo(starter.pidOf(STORE));
            other.pause(STORE);
            assertThat(other.healthOf(STORE).answers()).isFalse();
            other.down();
            assertThat(other.pidOf(STORE)).isEmpty();
            assertThat(other.stateOf(STORE).resolve("objects")).exists();
        } finally {
            starter.kill(starter.names());
        }
    }

    @Test
    void pidThatNowBelongsToAnotherProcessIsLeftAlone() throws IOException {
        LocalCluster cluster = LocalCluster.create(directory, ClusterSpec.onFreePorts(3, Map.of()));
        Process bystander = new ProcessBuilder("sleep", "600").start();
        try {
            new ClusterFolder(directory)
                    .save(ProcessList.EMPTY.with(new ProcessList.NodeEntry("n1", bystander.pid(), "", "", "", "")));
            assertThat(cluster.pidOf("n1")).isEmpty();
            cluster.down();
            cluster.kill(List.of("n1"));
            assertThat(bystander.isAlive()).isTrue();
        } finally {
            bystander.destroyForcibly();
        }
    }

    @Test
    void aRemovedNodeIsNotStartedAgainAndTheOthersKeepTheirPorts() {
        LocalCluster cluster = LocalCluster.create(directory, ClusterSpec.onFreePorts(5, Map.of()));
        URI before = cluster.urlOf("n5");
        cluster.forget("n4");
        cluster.replan(5, Map.of("gc.grace", "1s"));
        assertThat(cluster.names()).containsExactly(STORE, "n1", "n2", "n3", "n5");
        assertThat(cluster.urlOf("n5")).isEqualTo(before);
    }

    @Test
    void busyPortIsNamedAndNothingIsRecorded() throws IOException {
        ClusterSpec plan = ClusterSpec.onFreePorts(3, Map.of());
        try (ServerSocket taken = new ServerSocket(plan.port() + 6, 1, InetAddress.getLoopbackAddress())) {
            assertThatThrownBy(() -> LocalCluster.create(directory, plan))
                    .hasMessageContaining("Port " + taken.getLocalPort());
        }
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void firstThreeNodesVoteAndAllShareTheMachine() {
        ClusterSpec plan = ClusterSpec.of(5, 7400, Map.of());
        assertThat(plan.settingsOf("n5"))
                .containsEntry("node.port", "7417")
                .containsEntry("node.roles", "ingest,query")
                .containsEntry("cluster.voters", "n1@127.0.0.1:7401,n2@127.0.0.1:7405,n3@127.0.0.1:7409");
        assertThat(NodeSize.of(plan, 32, 128L << 30)).isEqualTo(new NodeSize(7, 4L << 30));
        assertThat(NodeSize.of(plan, 2, 25L << 28)).isEqualTo(new NodeSize(1, 1L << 30));
        assertThatThrownBy(() -> NodeSize.of(plan, 2, 1L << 30)).hasMessageContaining("do not fit");
    }
}
