package io.tidewater.server;

import static io.tidewater.server.Conversation.HTTP;
import static io.tidewater.server.Conversation.NATIVE;
import static io.tidewater.server.Scripts.nativeCall;
import static io.tidewater.server.Scripts.nativeHello;
import static io.tidewater.server.Scripts.readUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.protocol.ClientProtocol;
import io.tidewater.core.wire.Empty;
import io.tidewater.server.Conversation.Step;
import io.tidewater.spi.testing.Waiting;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each conversation is broken off after each of its steps, and within each. Afterwards every budget and place is free. */
class BrokenConversationsTest {
    private static final long SEED = Long.getLong("tidewater.seed", 1);
    private static final int TIMEOUT_MILLIS = 3_000;
    private static final int STREAMS = 1_000;
    /** The cluster's own HTTP client keeps a connection or two. */
    private static final int PLACES = STREAMS + 3;

    private static final String STREAM =
            "GET /v1/tables/still/watermarks/stream?interval_ms=600000 HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n";
    private static final List<String> BUDGETS = List.of(
            "client_buffer_bytes",
            "memory_reserved_bytes",
            "write_queue_bytes",
            "queries_running",
            "queries_waiting",
            "scan_tasks_running",
            "engine_statements_running",
            "stage_waiters");

    /** A connection may keep a little for its statements and its open block, for as long as it stays. */
    private static final List<String> OF_CONNECTIONS = List.of("postgres_connections", "postgres_memory_bytes");

    @TempDir
    Path directory;

    @AutoClose
    private InProcessCluster cluster;

    private final Random random = new Random(SEED);
    private final List<Socket> sockets = new ArrayList<>();

    private void start(String stallTimeout) throws IOException {
        cluster = new InProcessCluster(
                directory,
                Map.of("node.stall_timeout", stallTimeout, "node.max_connections", Integer.toString(PLACES)));
        cluster.createTable(1, "notes (note TEXT) WITH (partitions = 3)");
        cluster.createTable(1, "still (n INTEGER) WITH (partitions = 3)");
        cluster.createTable(1, "numbers (n INTEGER) WITH (partitions = 1)");
        cluster.write(1, "numbers", "", "{\"n\":1}".repeat(12)).ok();
    }

    @AfterEach
    void everyPlaceIsFreeAndNoNodeHasEnded() throws IOException {
        disconnect();
        awaitNone("at the end", OF_CONNECTIONS);
        fill(HTTP, STREAMS, STREAM.getBytes(UTF_8), "HTTP/1.1 200");
        fill(
                NATIVE,
                PLACES,
                Scripts.join(nativeHello(), nativeCall(ClientProtocol.NODES, 1, Empty.VALUE)),
                "127.0.0.1");
        disconnect();
        for (int node = 0; node < InProcessCluster.NODES; node++) {
            assertThat(cluster.send(cluster.request(node, "/health")).status()).isEqualTo(200);
            assertThat(cluster.sql(node, "SELECT count(*) FROM numbers").get("rows"))
                    .hasToString("[[12]]");
        }
    }

    /** The timeouts are an hour, so nothing but the client's leaving can end its requests. */
    @Test
    void aClientThatLeavesHoldsNothing() throws IOException {
        start("1h");
        for (Conversation conversation : Conversation.all(3_600_000)) {
            List<Step> steps = conversation.steps();
            for (int taken = 0; taken <= steps.size(); taken++) {
                Socket socket = connect(conversation.port());
                for (Step step : steps.subList(0, taken)) {
                    socket.getOutputStream().write(step.bytes());
                    readUntil(socket, step.answer());
                }
                if (taken < steps.size() && random.nextBoolean()) {
                    socket.getOutputStream().write(partOf(steps.get(taken)));
                }
                socket.setSoLinger(random.nextBoolean(), 0);
                socket.close();
                awaitNone("after %d steps of %s".formatted(taken, conversation.name()), BUDGETS);
            }
        }
    }

    @Test
    void aClientThatStaysHoldsNothingBeyondItsTimeouts() throws IOException {
        start("4s");
        List<Conversation> conversations = new ArrayList<>(Conversation.all(TIMEOUT_MILLIS));
        conversations.addFirst(Conversation.resultInPages(TIMEOUT_MILLIS));
        for (Conversation conversation : conversations) {
            List<Step> steps = conversation.steps();
            for (int taken = 1; taken <= steps.size(); taken++) {
                byte[] before = Scripts.join(
                        steps.stream().limit(taken).map(Step::bytes).toArray(byte[][]::new));
                send(conversation.port(), before);
                if (taken < steps.size()) {
                    send(conversation.port(), before, partOf(steps.get(taken)));
                }
            }
        }
        // The node drops this one after the stall timeout, by when it has long begun the others.
        Socket clock = connect(HTTP);
        clock.getOutputStream().write(Scripts.httpHead("/v1/tables/notes/rows", "text/csv", 1));
        clock.getInputStream().readAllBytes();

        awaitNone("while the clients stay", BUDGETS);
    }

    private void send(int port, byte[]... parts) throws IOException {
        connect(port).getOutputStream().write(Scripts.join(parts));
    }

    private byte[] partOf(Step step) {
        return Arrays.copyOf(step.bytes(), 1 + random.nextInt(step.bytes().length - 1));
    }

    private void awaitNone(String when, List<String> budgets) {
        for (String budget : budgets) {
            Waiting.await(
                    "%s is 0 %s, with seed %d".formatted(budget, when, SEED),
                    () -> IntStream.range(0, InProcessCluster.NODES)
                            .allMatch(node -> cluster.metric(node, budget) == 0));
        }
    }

    /** Takes this many places at once. One that is refused is asked for again, since it may be on its way back. */
    private void fill(int port, int places, byte[] request, String welcome) {
        for (int place = 0; place < places; place++) {
            Waiting.await("place %d of port %d is free".formatted(place, port), () -> {
                try {
                    Socket socket = connect(port);
                    socket.getOutputStream().write(request);
                    readUntil(socket, welcome);
                    return true;
                } catch (IOException _) {
                    return false;
                }
            });
        }
    }

    private Socket connect(int port) throws IOException {
        Socket socket = new Socket();
        sockets.add(socket);
        socket.setReceiveBufferSize(65_536);
        socket.setSoTimeout(120_000);
        socket.connect(new InetSocketAddress("127.0.0.1", cluster.port(0) + port));
        return socket;
    }

    private void disconnect() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
        sockets.clear();
    }
}
