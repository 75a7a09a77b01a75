package io.tidewater.lake;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.wire.Empty;
import io.tidewater.core.wire.Method;
import io.tidewater.lake.testing.LakeCluster;
import io.tidewater.lake.testing.Tables;
import io.tidewater.spi.cluster.StorePoll;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StorePollTest {
    private static final Method<Empty, StorePoll.Reply> ASK =
            Method.of(399, "ask", Method.Lane.CONTROL, Empty.class, StorePoll.Reply.class);

    @Test
    void aConnectedNodeThatNeverAnswersHasNoSay(@TempDir Path directory) {
        try (LakeCluster cluster = new LakeCluster(directory, 2, Tables.readings(1))) {
            cluster.node(1).host().context().peers().serve(ASK, (_, _) -> new CompletableFuture<>());
            LakeCluster.Node asker = cluster.node(0);

            StorePoll poll = StorePoll.start(asker.host().context(), asker.cluster(), ASK, Empty.VALUE);

            assertThat(poll.margin()).isEqualTo(1);
        }
    }
}
