package io.tidewater.server;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.wire.ClientBuffers;
import io.tidewater.core.wire.Network;
import io.tidewater.server.http.HttpRoutes;
import io.tidewater.server.service.OpenCalls;
import io.tidewater.spi.node.MemoryPool;
import io.tidewater.spi.node.Settings;
import io.tidewater.spi.task.Threads;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@Timeout(120)
class CrowdedHttpTest {
    private static final int READERS = 300;

    private final Network network = new Network("http", 1);
    private final List<Socket> sockets = new ArrayList<>();

    @AfterEach
    void close() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
        network.close();
    }

    @Test
    void aCrowdOfStatementsIsRefusedBeforeItHoldsUpWritesForLong() throws IOException {
        InetSocketAddress address = listen();
        for (int each = 0; each < READERS + 2; each++) {
            sockets.add(new Socket(address.getAddress(), address.getPort()));
            send(sockets.getLast(), "GET");
            assertThat(answer(sockets.getLast())).startsWith("HTTP/1.1 200");
        }
        List<Socket> readers = sockets.subList(0, READERS);
        CompletableFuture<Void> held = new CompletableFuture<>();
        CompletableFuture<Void> allSent = new CompletableFuture<>();
        network.loops().execute(() -> {
            held.complete(null);
            allSent.join();
        });
        held.join();
        for (Socket reader : readers) {
            send(reader, "POST");
        }
        Socket quiet = sockets.get(READERS);
        send(quiet, "POST", "dashboard");
        send(sockets.getLast(), "GET");
        allSent.complete(null);

        assertThat(answer(sockets.getLast())).startsWith("HTTP/1.1 200");
        assertThat(answer(quiet)).startsWith("HTTP/1.1 200");
        List<String> answers = new ArrayList<>();
        for (Socket reader : readers) {
            answers.add(answer(reader));
        }
        assertThat(answers)
                .filteredOn(head -> !head.startsWith("HTTP/1.1 200"))
                .isNotEmpty()
                .allSatisfy(head -> assertThat(head).startsWith("HTTP/1.1 429").containsIgnoringCase("retry-after"));

        Socket later = new Socket(address.getAddress(), address.getPort());
        sockets.add(later);
        send(later, "POST");
        assertThat(answer(later)).startsWith("HTTP/1.1 200");
    }

    /** The second request spends two seconds in its socket. Only Linux tells, and by a coarse clock. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void aWaitForTheConnectionsThreadIsCounted() throws IOException, InterruptedException {
        InetSocketAddress address = listen();
        Socket socket = new Socket(address.getAddress(), address.getPort());
        sockets.add(socket);
        send(socket, "PUT");
        assertThat(answer(socket)).startsWith("HTTP/1.1 200");

        CompletableFuture<Void> held = new CompletableFuture<>();
        CompletableFuture<Void> resume = new CompletableFuture<>();
        network.loops().execute(() -> {
            held.complete(null);
            resume.join();
        });
        held.join();
        send(socket, "PUT");
        Thread.sleep(2_000);
        resume.complete(null);
        assertThat(answer(socket)).contains("late: true");
    }

    /** A POST is a statement that takes 10 ms of the connections' thread, and a GET stands for a write. Neither needs a lease. */
    private InetSocketAddress listen() {
        SecuritySettings security = new SecuritySettings(new Settings(Map.of()), true);
        HttpRoutes routes = new HttpRoutes(security.newAuthenticator(true), new OpenCalls());
        routes.addForOperators("GET", "/work", (exchange, _) -> exchange.send(200, "text/plain", new byte[0]));
        routes.addPaced("PUT", "/work", (exchange, _) -> {
            exchange.setHeader("late", exchange.heldMillis() >= 1_900);
            exchange.send(200, "text/plain", new byte[0]);
        });
        routes.addPrompt("POST", "/work", exchange -> {
            Threads.backOff(10);
            return CompletableFuture.completedFuture(
                    new HttpRoutes.Reply(false, () -> exchange.send(200, "text/plain", new byte[0])));
        });
        return (InetSocketAddress) routes.listen(
                        network,
                        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                        security.newLimiter(),
                        new ClientBuffers(64 << 20, 64 << 20, 60_000),
                        new MemoryPool(64 << 20))
                .localAddress();
    }

    private static void send(Socket socket, String method) throws IOException {
        send(socket, method, "crowd");
    }

    private static void send(Socket socket, String method, String program) throws IOException {
        socket.getOutputStream()
                .write("%s /work HTTP/1.1\r\nHost: 127.0.0.1\r\nUser-Agent: %s\r\nContent-Length: 0\r\n\r\n"
                        .formatted(method, program)
                        .getBytes(US_ASCII));
    }

    /** The status line and the headers. */
    private static String answer(Socket socket) throws IOException {
        ByteArrayOutputStream head = new ByteArrayOutputStream();
        while (!head.toString(US_ASCII).endsWith("\r\n\r\n")) {
            int next = socket.getInputStream().read();
            assertThat(next).isNotNegative();
            head.write(next);
        }
        return head.toString(US_ASCII);
    }
}
