package io.tidewater.server;

import static io.tidewater.server.Conversation.HTTP;
import static io.tidewater.server.Conversation.POSTGRES;
import static io.tidewater.server.Scripts.httpPost;
import static io.tidewater.server.Scripts.join;
import static io.tidewater.server.Scripts.postgresQuery;
import static io.tidewater.server.Scripts.postgresStartup;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients that stop in the middle of a row which is too large for the sockets' buffers. The node has room for three such. */
class StoppedReadersTest extends PostgresFixture {
    private static final String LARGE_ROW = "SELECT repeat('x', 20000000) || 'z' AS note";

    private final List<Socket> sockets = new ArrayList<>();

    @AfterEach
    void hangUp() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"json", "csv", "arrow", "select", "copy"})
    void theyKeepNoOtherReadWaiting(String form) throws IOException, SQLException {
        for (int client = 0; client < 3; client++) {
            assertThat(new String(ask(form).getInputStream().readNBytes(2_000), ISO_8859_1))
                    .endsWith("xxxx");
        }

        assertThat(run(LARGE_ROW).getFirst().equals("x".repeat(20_000_000) + "z"))
                .isTrue();
    }

    private Socket ask(String form) throws IOException {
        Socket socket = new Socket();
        sockets.add(socket);
        socket.setReceiveBufferSize(4_096);
        socket.setSoTimeout(120_000);
        boolean isPostgres = form.equals("select") || form.equals("copy");
        socket.connect(new InetSocketAddress("127.0.0.1", cluster.port(0) + (isPostgres ? POSTGRES : HTTP)));
        String sql = form.equals("copy") ? "COPY (%s) TO STDOUT".formatted(LARGE_ROW) : LARGE_ROW;
        socket.getOutputStream()
                .write(
                        isPostgres
                                ? join(postgresStartup("120s"), postgresQuery(sql))
                                : httpPost(
                                        "/v1/sql",
                                        "{\"sql\": \"%s\", \"format\": \"%s\", \"timeout_ms\": 120000}"
                                                .formatted(sql, form)));
        return socket;
    }
}
