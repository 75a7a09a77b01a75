package io.tidewater.server;

import static io.tidewater.server.Conversation.HTTP;
import static io.tidewater.server.Conversation.NATIVE;
import static io.tidewater.server.Conversation.POSTGRES;
import static io.tidewater.server.InProcessCluster.eventually;
import static io.tidewater.server.Scripts.httpGet;
import static io.tidewater.server.Scripts.httpHead;
import static io.tidewater.server.Scripts.httpPost;
import static io.tidewater.server.Scripts.join;
import static io.tidewater.server.Scripts.nativeCall;
import static io.tidewater.server.Scripts.nativeHello;
import static io.tidewater.server.Scripts.postgresMessage;
import static io.tidewater.server.Scripts.postgresQuery;
import static io.tidewater.server.Scripts.postgresStartup;
import static io.tidewater.server.Scripts.readUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Level;
import io.tidewater.core.protocol.ClientProtocol;
import io.tidewater.core.protocol.QueryRequest;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Clients that stop sending or reading, and stay connected. Whatever they held comes back. */
class StalledClientsTest {
    private static final long SEED = Long.getLong("tidewater.seed", 1);
    private static final String ROWS = ("x".repeat(999) + "\n").repeat(1_500);
    private static final String LARGE_RESULT = "SELECT repeat('x', 1000000) FROM numbers";

    private static InProcessCluster cluster;

    private final List<Socket> sockets = new ArrayList<>();

    @BeforeAll
    static void start(@TempDir Path directory) throws IOException {
        cluster = new InProcessCluster(directory, Map.of("node.stall_timeout", "4s"));
        cluster.sql(0, "CREATE TABLE notes (note TEXT) WITH (partitions = 1)");
        cluster.sql(0, "CREATE TABLE numbers (n INTEGER) WITH (partitions = 1)");
        cluster.write(0, "numbers", "", "{\"n\":1}".repeat(12)).ok();
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @AfterEach
    void disconnect() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    @Test
    void everyBudgetComesBackWhereverAClientStops() throws IOException {
        Random random = new Random(SEED);
        byte[] csv = ("note\n" + ROWS).getBytes(UTF_8);
        byte[] largeCall = nativeCall(ClientProtocol.QUERY, 1, query("SELECT length($1)", ROWS));
        List<Socket> inMidRequest = new ArrayList<>();
        inMidRequest.addAll(
                stopEverywhere(random, HTTP, httpHead("/v1/tables/notes/rows", "text/csv", csv.length), csv));
        inMidRequest.addAll(stopEverywhere(random, NATIVE, nativeHello(), largeCall));
        inMidRequest.addAll(stopEverywhere(
                random, POSTGRES, postgresStartup("3s"), postgresQuery("SELECT '" + ROWS.substring(900_000) + "'")));
        inMidRequest.addAll(stopEverywhere(
                random,
                POSTGRES,
                postgresStartup("3s"),
                postgresQuery("COPY notes FROM STDIN"),
                postgresMessage('d', ROWS),
                postgresMessage('c', "")));
        send(POSTGRES, postgresStartup("0"), postgresQuery("COPY notes FROM STDIN"), postgresMessage('d', ROWS));
        send(POSTGRES, postgresStartup("3s"), postgresQuery(LARGE_RESULT));
        send(HTTP, httpPost("/v1/sql", "{\"sql\": \"%s\"}".formatted(LARGE_RESULT)));
        send(HTTP, httpGet("/v1/tables/notes"), repeated(300, httpGet("/console/uplot.js")));
        send(
                NATIVE,
                nativeHello(),
                join(IntStream.rangeClosed(1, 12)
                        .mapToObj(call -> nativeCall(ClientProtocol.QUERY, call, query("SELECT repeat('x', 900000)")))
                        .toArray(byte[][]::new)));

        for (Socket socket : inMidRequest) {
            readUntilDropped(socket);
        }
        eventually(() -> Stream.of(
                        "client_buffer_bytes", "postgres_memory_bytes", "memory_reserved_bytes", "queries_running")
                .allMatch(budget -> cluster.metric(0, budget) == 0));
    }

    @Test
    void answersThatNobodyReadsStopTheRequestsBehindThem() throws IOException {
        cluster.sql(0, "CREATE TABLE behind (n INTEGER) WITH (partitions = 1)");
        Socket socket = send(
                HTTP,
                httpGet("/v1/tables/notes"),
                repeated(120, httpGet("/console/uplot.js")),
                httpPost("/v1/tables/behind/rows", "{\"n\":1}"));

        // Only a write finds out that the other end has closed, without reading.
        eventually(() -> {
            try {
                socket.getOutputStream().write('\n');
                return false;
            } catch (IOException _) {
                return true;
            }
        });
        assertThat(cluster.sql(0, "SELECT count(*) FROM behind").get("rows")).hasToString("[[0]]");
    }

    @Test
    void aLongPipelineGetsEveryAnswer() throws IOException {
        cluster.sql(0, "CREATE TABLE piped (n INTEGER) WITH (partitions = 1)");
        byte[] writes = repeated(300, httpPost("/v1/tables/piped/rows?level=accepted", "{\"n\":1}"));
        Socket socket = connect(HTTP, 1 << 20);
        socket.getOutputStream()
                .write(join(
                        writes,
                        "HEAD /health HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n".getBytes(UTF_8)));

        String answers = new String(socket.getInputStream().readAllBytes(), UTF_8);

        assertThat(answers.split("HTTP/1.1 200", -1)).hasSize(1 + 301);
        assertThat(answers).endsWith("\r\n\r\n");
    }

    @Test
    void aStreamGivesUpItsPlaceWhenItsClientLeaves() throws IOException {
        for (int stream = 0; stream < 1_050; stream++) {
            try (Socket socket = send(HTTP, httpGet("/v1/tables/notes/watermarks/stream?interval_ms=600000"))) {
                assertThat(readUntil(socket, "\r\n")).contains("200");
            }
        }
    }

    @Test
    void aNativeFollowerEndsWithItsConnection() throws IOException {
        cluster.sql(0, "CREATE TABLE quiet (n INTEGER) WITH (partitions = 1)");
        QueryRequest follow = new QueryRequest(
                "SELECT * FROM quiet",
                List.of(),
                List.of(),
                List.of(),
                false,
                Level.REPLICATED,
                3_600_000,
                List.of(),
                Level.REPLICATED,
                false,
                false,
                false);
        String followers = "SELECT count(*) FROM system.queries WHERE sql = 'SELECT * FROM quiet' AND state = '%s'";
        Socket socket = send(NATIVE, nativeHello(), nativeCall(ClientProtocol.QUERY, 1, follow));
        eventually(() ->
                cluster.sql(0, followers.formatted("planning")).at("/rows/0/0").asInt() == 1);

        socket.close();

        eventually(() ->
                cluster.sql(0, followers.formatted("failed")).at("/rows/0/0").asInt() == 1);
    }

    @Test
    void aStalledCopyEndsAtItsStatementTimeoutAndKeepsItsConnection() throws IOException {
        Socket socket = send(
                POSTGRES, postgresStartup("1s"), postgresQuery("COPY notes FROM STDIN"), postgresMessage('d', "x\n"));

        assertThat(readUntil(socket, "wrote nothing")).contains("57014");
        socket.getOutputStream().write(join(postgresMessage('c', ""), postgresQuery("SHOW server_version")));
        readUntil(socket, "SHOW");
    }

    @Test
    void anIdleBlockLosesItsRowsToAClientThatLacksMemory() throws IOException {
        byte[] rows = repeated(14, postgresMessage('d', ROWS));
        byte[] copy = join(postgresQuery("COPY notes FROM STDIN"), rows, postgresMessage('c', ""));
        Socket idle = send(POSTGRES, postgresStartup("0"), postgresQuery("BEGIN"), copy);
        readUntil(idle, "COPY 21000");
        // Each of these takes 63 MB with its first five bytes, and the second finds no room beside the block.
        byte[] claim = ByteBuffer.allocate(5).put((byte) 'Q').putInt(63_000_000).array();
        eventually(() -> {
            try {
                send(POSTGRES, postgresStartup("0"), claim);
                idle.setSoTimeout(500);
                readUntilDropped(idle);
                return true;
            } catch (IOException _) {
                return false;
            }
        });
        eventually(() -> cluster.metric(0, "postgres_memory_bytes") == 0);
    }

    /** Sends each run of whole steps, and of steps and a part of the next. It returns those that stopped in a request. */
    private List<Socket> stopEverywhere(Random random, int port, byte[]... steps) throws IOException {
        List<Socket> inMidRequest = new ArrayList<>();
        for (int step = 0; step < steps.length; step++) {
            byte[] before = join(Arrays.copyOf(steps, step));
            send(port, before);
            int length = steps[step].length;
            for (int sent : new int[] {
                1, Math.min(length - 1, 1 + random.nextInt(20)), 1 + random.nextInt(length - 1), length - 1
            }) {
                Socket socket = send(port, before, Arrays.copyOf(steps[step], sent));
                // A stranger has a longer time of its own, and holds no budget.
                if (step > 0) {
                    inMidRequest.add(socket);
                }
            }
        }
        return inMidRequest;
    }

    private Socket send(int port, byte[]... parts) throws IOException {
        Socket socket = connect(port, 4_096);
        socket.getOutputStream().write(join(parts));
        return socket;
    }

    private Socket connect(int port, int receiveBytes) throws IOException {
        Socket socket = new Socket();
        sockets.add(socket);
        socket.setReceiveBufferSize(receiveBytes);
        socket.setSoTimeout(120_000);
        socket.connect(new InetSocketAddress("127.0.0.1", cluster.port(0) + port));
        return socket;
    }

    private static void readUntilDropped(Socket socket) throws IOException {
        try {
            socket.getInputStream().transferTo(OutputStream.nullOutputStream());
        } catch (SocketException _) {
            // A reset is a drop too.
        }
    }

    private static byte[] repeated(int count, byte[] bytes) {
        return join(Collections.nCopies(count, bytes).toArray(byte[][]::new));
    }

    private static QueryRequest query(String sql, Object... params) {
        return new QueryRequest(sql, List.of(params), List.of(), List.of(), false, Level.REPLICATED, 60_000);
    }
}
