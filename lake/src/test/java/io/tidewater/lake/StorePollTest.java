package io.tidewater.lake;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.wire.Empty;
import io.tidewater.core.wire.Method;
import io.tidewater.lake.testing.LakeCluster;
import io.tidewater.lake.testing.Tables;
import io.tidewater.spi.cluster.StorePoll;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StorePollTest {
    private static final Method<Empty, StorePoll.Reply> ASK =
            Method.of(399, "ask", Method.Lane.CONTROL, Empty.class, StorePoll.Reply.class);

    @Test
    void aNodeThatHasJustBeenSilentIsNotWaitedForUntilItHasAnswered(@TempDir Path directory) {
        try (LakeCluster cluster = new LakeCluster(directory, 2, Tables.readings(1))) {
            AtomicReference<CompletableFuture<StorePoll.Reply>> reply =
                    new AtomicReference<>(new CompletableFuture<>());
            cluster.node(1).host().context().peers().serve(ASK, (_, _) -> reply.get());
            LakeCluster.Node asker = cluster.node(0);
            StorePoll.Silences silences = new StorePoll.Silences();
            Supplier<StorePoll> start =
                    () -> StorePoll.start(asker.host().context(), asker.cluster(), silences, ASK, Empty.VALUE);
            assertThat(start.get().margin()).isEqualTo(1);

            reply.set(new CompletableFuture<>());
            StorePoll second = start.get();
            assertThat(second.margin()).isEqualTo(1);

            // Had it waited, the call would have run out of time.
            reply.get().complete(new StorePoll.Reply(StorePoll.Sight.UNSEEN));
            LakeCluster.await("the late answer counts", () -> second.margin() == 0);
            assertThat(start.get().margin()).isZero();
        }
    }
}
