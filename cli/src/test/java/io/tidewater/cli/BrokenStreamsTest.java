package io.tidewater.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.File;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A command fails if its answer stops coming, or cannot be printed. The node here is a fake with one answer. */
@Timeout(120)
class BrokenStreamsTest {
    private static final String ANSWER = "{\"columns\": [{\"name\": \"n\"}], \"rows\": [[1]], \"cut\": \"c\"}";

    private HttpServer node;
    private volatile String answer = ANSWER;
    private volatile boolean freezes;

    @BeforeEach
    void start() throws IOException {
        node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        node.createContext("/health", exchange -> send(exchange, "{\"status\": \"serving\"}", true));
        node.createContext("/v1/sql", exchange -> send(exchange, freezes ? answer.substring(0, 40) : answer, !freezes));
        node.start();
    }

    @AfterEach
    void stop() {
        node.stop(0);
    }

    @ParameterizedTest
    @EnabledOnOs(OS.LINUX)
    @ValueSource(strings = {"sql,SELECT 1,--format=csv", "sql,SELECT 1", "follow,t,--lines=3"})
    void aFullDiskEndsTheCommand(String arguments) throws Exception {
        Process command =
                inSmallJvm(arguments).redirectOutput(new File("/dev/full")).start();

        assertThat(new String(command.getErrorStream().readAllBytes(), UTF_8)).containsOnlyOnce("could not be written");
        assertThat(command.waitFor()).isEqualTo(1);
    }

    @Test
    void aNodeThatFreezesInMidAnswerEndsTheCommand() {
        freezes = true;

        TestCluster.Result result = TestCluster.run("sql", "SELECT 1", "--timeout=1s", url());

        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.err()).contains("not the whole result");
    }

    @Test
    void followPrintsAnyValueAsTheNodeSpelledIt() {
        answer = ANSWER.replace("[[1]]", "[[-0.0, 1.50, \"%s\"]]".formatted("x".repeat(21_000_000)));

        TestCluster.Result result = TestCluster.run("follow", "t", "--lines=1", url());

        assertThat(result.err()).isEmpty();
        assertThat(result.out().strip().equals(answer)).isTrue();
    }

    @Test
    void followPrintsMoreRowsThanItsMemoryHolds() throws Exception {
        answer = ANSWER.replace("[[1]]", "[" + "[1234567],".repeat(5_000_000) + "[1]]");

        Process command =
                inSmallJvm("follow,t,--lines=1").redirectErrorStream(true).start();

        assertThat(new String(command.getInputStream().readAllBytes(), UTF_8)
                        .strip()
                        .equals(answer))
                .isTrue();
        assertThat(command.waitFor()).isZero();
    }

    @Test
    void anInsertNamesThePartitionsThatItReadAtAnOlderPosition() {
        answer = """
                {"token": "t", "rows": 1, "level": "replicated", "behind": [{"table": "readings", "partition": 3}]}""";

        TestCluster.Result result = TestCluster.run("sql", "INSERT INTO bills FROM readings", "--stale-ok", url());

        assertThat(result.err()).contains("Partition 3 of readings was read at an older position");
    }

    @Test
    void csvCountsThePartitionsThatWereReadAtAnOlderPosition() {
        node.removeContext("/v1/sql");
        node.createContext("/v1/sql", exchange -> {
            exchange.getResponseHeaders().add("Tidewater-Behind", "2");
            send(exchange, "n\n1\n", true);
        });

        TestCluster.Result result = TestCluster.run("sql", "FROM readings", "--stale-ok", "--format=csv", url());

        assertThat(result.out()).isEqualTo("n\n1\n");
        assertThat(result.err()).contains("read at an older position: 2");
    }

    @Test
    void anErrorCannotSendCommandsToTheTerminal() {
        StringWriter err = new StringWriter();

        Tidewater.report(new IllegalArgumentException("Bad text '\u001B[31m'\nLINE 1"), new PrintWriter(err));

        assertThat(err.toString().lines()).containsExactly("Error: Bad text '\\x1B[31m'", "LINE 1");
    }

    @Test
    void anArgumentWhoseLettersWereLostIsRefused() {
        TestCluster.Result result = TestCluster.run("sql", "ERASE FROM t WHERE town <> 'K\uFFFDln'", url());

        assertThat(result.exitCode()).isEqualTo(2);
        assertThat(result.err()).contains("encoding");
    }

    private ProcessBuilder inSmallJvm(String arguments) {
        Stream<String> java = Stream.of(
                Path.of(System.getProperty("java.home"), "bin/java").toString(),
                "-Xmx48m",
                "-cp",
                System.getProperty("java.class.path"),
                Tidewater.class.getName());
        return new ProcessBuilder(Stream.concat(java, Stream.of((arguments + "," + url()).split(",")))
                .toList());
    }

    private String url() {
        return "--url=127.0.0.1:" + node.getAddress().getPort();
    }

    private static void send(HttpExchange exchange, String body, boolean ends) throws IOException {
        exchange.sendResponseHeaders(200, 0);
        exchange.getResponseBody().write(body.getBytes(UTF_8));
        exchange.getResponseBody().flush();
        if (ends) {
            exchange.close();
        }
    }
}
