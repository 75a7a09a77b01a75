package io.tidewater.server;

import static io.tidewater.server.Scripts.httpGet;
import static io.tidewater.server.Scripts.httpHead;
import static io.tidewater.server.Scripts.httpPost;
import static io.tidewater.server.Scripts.join;
import static io.tidewater.server.Scripts.nativeCall;
import static io.tidewater.server.Scripts.nativeHello;
import static io.tidewater.server.Scripts.postgresMessage;
import static io.tidewater.server.Scripts.postgresQuery;
import static io.tidewater.server.Scripts.postgresStartup;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.core.Level;
import io.tidewater.core.protocol.ClientProtocol;
import io.tidewater.core.protocol.QueryRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one client sends to one port, step by step. It reads the tables {@code numbers} and {@code still}, and writes {@code notes}. */
record Conversation(String name, int port, List<Step> steps) {
    static final int HTTP = 0;
    static final int NATIVE = 1;
    static final int POSTGRES = 2;

    /** @param answer text that the node sends once it has taken the step, or empty if it sends none at once */
    record Step(byte[] bytes, String answer) {}

    private static final String ROWS = ("x".repeat(999) + "\n").repeat(300);
    private static final String MEGABYTES = "SELECT repeat('x', 1000000) AS wide FROM numbers";
    private static final String READY = "Z\0\0\0\5";

    private Conversation(String name, int port, Step... steps) {
        this(name, port, List.of(steps));
    }

    /** In each, every request has this timeout. */
    static List<Conversation> all(int timeoutMillis) {
        Step startup = new Step(postgresStartup(timeoutMillis + "ms"), READY);
        Step hello = new Step(nativeHello(), "");
        Step begin = simple("BEGIN", READY);
        Step commit = simple("COMMIT", READY);
        Step flush = new Step(postgresMessage('H', ""), "xxxx");
        Step oneRow = silent(postgresMessage('E', "\0\0\0\0\1"));
        String sql = "{\"timeout_ms\": " + timeoutMillis + ", \"sql\": \"%s\"%s}";
        String follow = ", \"follow\": \"replicated\"";
        String rowsPath = "/v1/tables/notes/rows?timeout_ms=" + timeoutMillis;
        byte[] csv = ("note\n" + ROWS).getBytes(UTF_8);
        return List.of(
                new Conversation(
                        "a write", HTTP, silent(httpHead(rowsPath, "text/csv", csv.length)), new Step(csv, "token")),
                new Conversation(
                        "a chunked write",
                        HTTP,
                        text(
                                "POST " + rowsPath + " HTTP/1.1\r\nHost: localhost\r\nContent-Type: text/csv\r\n"
                                        + "Transfer-Encoding: chunked\r\n\r\n",
                                ""),
                        text("%x\r\nnote\n%s\r\n".formatted(csv.length, ROWS), ""),
                        text("0\r\n\r\n", "token")),
                new Conversation("a result", HTTP, new Step(httpPost("/v1/sql", sql.formatted(MEGABYTES, "")), "xxxx")),
                new Conversation(
                        "an Arrow result",
                        HTTP,
                        new Step(httpPost("/v1/sql", sql.formatted(MEGABYTES, ", \"format\": \"arrow\"")), "xxxx")),
                new Conversation(
                        "a follower",
                        HTTP,
                        new Step(httpPost("/v1/sql", sql.formatted("SELECT * FROM numbers", follow)), "behind"),
                        silent(httpPost("/v1/sql", sql.formatted("SELECT * FROM still", follow)))),
                new Conversation(
                        "a follower's result",
                        HTTP,
                        new Step(httpPost("/v1/sql", sql.formatted(MEGABYTES, follow)), "xxxx")),
                new Conversation(
                        "a watermark stream",
                        HTTP,
                        new Step(httpGet("/v1/tables/notes/watermarks/stream?timeout_ms=" + timeoutMillis), "stages")),
                new Conversation(
                        "a native follower",
                        NATIVE,
                        hello,
                        new Step(
                                nativeCall(
                                        ClientProtocol.QUERY,
                                        1,
                                        query("SELECT 'seen' FROM numbers", Level.REPLICATED, timeoutMillis)),
                                "seen"),
                        silent(nativeCall(
                                ClientProtocol.QUERY,
                                2,
                                query("SELECT * FROM still", Level.REPLICATED, timeoutMillis)))),
                new Conversation(
                        "a COPY in a block",
                        POSTGRES,
                        startup,
                        begin,
                        simple("COPY notes FROM STDIN", "G"),
                        silent(postgresMessage('d', ROWS)),
                        new Step(postgresMessage('c', ""), READY),
                        commit),
                new Conversation("a COPY out", POSTGRES, startup, simple("COPY (" + MEGABYTES + ") TO STDOUT", "xxxx")),
                new Conversation(
                        "a cursor",
                        POSTGRES,
                        startup,
                        begin,
                        simple("DECLARE c CURSOR FOR " + MEGABYTES, READY),
                        simple("FETCH 1 FROM c", READY),
                        simple("FETCH ALL FROM c", "xxxx")),
                new Conversation(
                        "a held cursor",
                        POSTGRES,
                        startup,
                        simple("DECLARE c CURSOR WITH HOLD FOR " + MEGABYTES, READY),
                        simple("FETCH 1 FROM c", READY),
                        simple("CLOSE c", READY)),
                new Conversation(
                        "a portal",
                        POSTGRES,
                        startup,
                        begin,
                        silent(postgresMessage('P', "\0" + MEGABYTES + "\0\0\0")),
                        silent(postgresMessage('B', "\0\0\0\0\0\0\0\0")),
                        silent(postgresMessage('D', "P\0")),
                        oneRow,
                        flush,
                        new Step(postgresMessage('S', ""), READY),
                        new Step(join(oneRow.bytes, flush.bytes), "xxxx")));
    }

    /** It outlives its connection, so that the client can read on over another. */
    static Conversation resultInPages(int timeoutMillis) {
        return new Conversation(
                "a result in pages",
                NATIVE,
                silent(nativeHello()),
                new Step(nativeCall(ClientProtocol.QUERY, 1, query(MEGABYTES, null, timeoutMillis)), "xxxx"));
    }

    private static Step silent(byte[] bytes) {
        return new Step(bytes, "");
    }

    private static Step text(String sent, String answer) {
        return new Step(sent.getBytes(UTF_8), answer);
    }

    private static Step simple(String sql, String answer) {
        return new Step(postgresQuery(sql), answer);
    }

    private static QueryRequest query(String sql, @Nullable Level follow, int timeoutMillis) {
        return new QueryRequest(
                sql,
                List.of(),
                List.of(),
                List.of(),
                false,
                Level.REPLICATED,
                timeoutMillis,
                List.of(),
                follow,
                false,
                false,
                false);
    }
}
