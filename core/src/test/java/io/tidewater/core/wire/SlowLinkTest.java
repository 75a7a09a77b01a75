package io.tidewater.core.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SlowLinkTest {
    record Text(String value) {}

    private static final Method<Text, Text> SWAP = Method.of(50, "swap", Method.Lane.BULK, Text.class, Text.class);
    private static final int BYTES_AT_ONCE = 100;
    private static final Duration PAUSE = Duration.ofMillis(50);
    private static final Text SHORT = new Text("x");

    /** It takes 4 s to cross, which is more than a connection may be silent. */
    private static final Text LONG = new Text("x".repeat(80 * BYTES_AT_ONCE));

    @AutoClose("shutdownNow")
    private final ExecutorService relay = Executors.newCachedThreadPool();

    @AutoClose
    private final Network network = new Network("test", 2);

    @Test
    void aLongRequestAndALongAnswerAreSignsOfLife() throws IOException {
        Dispatcher<String> dispatcher = new Dispatcher<>(_ -> "caller");
        dispatcher.serve(SWAP, (text, _) -> CompletableFuture.completedFuture(text.equals(LONG) ? SHORT : LONG));
        InetSocketAddress server = (InetSocketAddress)
                network.listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), dispatcher::attach)
                        .localAddress();

        CompletableFuture<Text> up = callSlowly(server, LONG);
        CompletableFuture<Text> down = callSlowly(server, SHORT);

        assertThat(List.of(up.join(), down.join())).containsExactly(SHORT, LONG);
    }

    private CompletableFuture<Text> callSlowly(InetSocketAddress server, Text request) throws IOException {
        try (ServerSocket door = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            Connection connection =
                    new Connection(network, (InetSocketAddress) door.getLocalSocketAddress(), Hello.ofClient("key"));
            Socket near = door.accept();
            Socket far = new Socket(server.getAddress(), server.getPort());
            relay.submit(() -> trickle(near, far));
            relay.submit(() -> trickle(far, near));
            CompletableFuture<Text> answer = connection.call(SWAP, request, 60_000);
            relay.submit(() -> {
                while (!answer.isDone()) {
                    connection.checkAlive();
                    Thread.sleep(PAUSE.multipliedBy(5));
                }
                return null;
            });
            return answer;
        }
    }

    private static long trickle(Socket from, Socket to) throws IOException, InterruptedException {
        try (to) {
            byte[] bytes = new byte[BYTES_AT_ONCE];
            long total = 0;
            for (int count; (count = from.getInputStream().read(bytes)) > 0; total += count) {
                to.getOutputStream().write(bytes, 0, count);
                Thread.sleep(PAUSE);
            }
            return total;
        }
    }
}
