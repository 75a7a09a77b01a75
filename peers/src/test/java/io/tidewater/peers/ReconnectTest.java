package io.tidewater.peers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.wire.Method;
import io.tidewater.peers.testing.LoopbackNode;
import io.tidewater.spi.node.Peers;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReconnectTest {
    private static final Method<String, String> WRITE =
            Method.of(990, "write", Method.Lane.BULK, String.class, String.class);
    private static final Method<String, String> PING =
            Method.of(991, "ping", Method.Lane.PING, String.class, String.class);

    @Test
    void aLateLogLosesNoOtherCallToALivingNode(@TempDir Path folder) {
        try (LoopbackNode caller = new LoopbackNode("a", folder, Map.of());
                LoopbackNode busy = new LoopbackNode("b", folder, Map.of())) {
            LoopbackNode.introduce(List.of(caller, busy));
            CompletableFuture<String> answer = new CompletableFuture<>();
            busy.context().peers().serve(WRITE, (_, _) -> answer);
            busy.context().peers().serve(PING, (_, _) -> answer);
            Peers peers = caller.context().peers();
            CompletableFuture<String> write = peers.call("b", WRITE, "rows", 60_000);
            CompletableFuture<String> ping = peers.call("b", PING, "ping", 60_000);

            peers.reconnect("b");
            assertThatThrownBy(ping::join).hasMessageContaining("Cannot reach");
            answer.complete("written");
            assertThat(write.join()).isEqualTo("written");
        }
    }
}
