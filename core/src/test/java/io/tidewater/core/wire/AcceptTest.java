package io.tidewater.core.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class AcceptTest {
    private static final int CALLERS = 100;

    /** A busy loop makes a thousand turns a second, and after a failover thousands of producers wait at its port. */
    @Test
    void allWhoWaitAreAcceptedInOneTurnOfTheLoop() throws IOException {
        AtomicInteger accepted = new AtomicInteger();
        CompletableFuture<Integer> inFirstTurn = new CompletableFuture<>();
        CompletableFuture<Void> held = new CompletableFuture<>();
        CompletableFuture<Void> allWait = new CompletableFuture<>();
        try (Network network = new Network("accepting", 1)) {
            Channel port = network.listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), channel -> {
                accepted.incrementAndGet();
                channel.eventLoop().execute(() -> inFirstTurn.complete(accepted.get()));
            });
            port.eventLoop().execute(() -> {
                held.complete(null);
                allWait.join();
            });
            held.join();
            for (int caller = 0; caller < CALLERS; caller++) {
                try (Socket socket = new Socket()) {
                    socket.connect(port.localAddress());
                }
            }
            allWait.complete(null);

            assertThat(inFirstTurn.join()).isEqualTo(CALLERS);
        }
    }
}
