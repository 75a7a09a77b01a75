package io.tidewater.lake;

import io.tidewater.lake.testing.LakeCluster;
import io.tidewater.lake.testing.Tables;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BrokenLinkTest {
    @Test
    void rowsBecomeDurableWhileTheirLeaderCannotReachTheCommitter(@TempDir Path directory) throws IOException {
        try (ServerSocket silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
                LakeCluster cluster =
                        new LakeCluster(directory, 3, Tables.readings(3), "compaction.enabled", "false")) {
            cluster.awaitDurable();
            String nowhere = "127.0.0.1:" + silent.getLocalPort();
            cluster.node(1).host().context().peers().locate("n0", nowhere);
            cluster.node(0).host().context().peers().locate("n1", nowhere);

            cluster.writeDurably(1, 7);

            cluster.assertAllDurable();
        }
    }
}
