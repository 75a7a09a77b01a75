package io.tidewater.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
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
        List<String> java = List.of(
                Path.of(System.getProperty("java.home"), "bin/java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                Tidewater.class.getName());
        Process command = new ProcessBuilder(
                        Stream.concat(java.stream(), Stream.of((arguments + "," + url()).split(",")))
                                .toList())
                .redirectOutput(new File("/dev/full"))
                .start();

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
