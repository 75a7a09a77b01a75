package io.tidewater.cli.shell;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.tidewater.cli.api.Api;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import org.junit.jupiter.api.Test;

class StatementRunnerTest {
    @Test
    void anEarlierQuerysCutIsNotGivenForOneInAnotherFormat() throws IOException {
        HttpServer node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        node.createContext("/", exchange -> {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write("{\"status\": \"serving\", \"cut\": \"first\"}".getBytes(UTF_8));
            exchange.close();
        });
        node.start();
        try {
            Api api = new Api(
                    List.of(URI.create("http://127.0.0.1:" + node.getAddress().getPort())), null, null, 60_000);
            PrintWriter out = new PrintWriter(Writer.nullWriter());
            StatementRunner runner = new StatementRunner(api, Api.object(), StatementRunner.Format.TABLE, out, out);
            runner.run("FROM t");
            assertThat(runner.lastCut()).contains("first");

            runner.setFormat(StatementRunner.Format.CSV);
            runner.run("FROM t");
            assertThat(runner.lastCut()).isEmpty();
        } finally {
            node.stop(0);
        }
    }
}
