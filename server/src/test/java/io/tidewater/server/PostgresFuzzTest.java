package io.tidewater.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.server.postgres.types.PostgresType;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Sends raw conversations to a node, most of them damaged. Replay or extend those with -Dtidewater.seed and -Dtidewater.conversations. */
class PostgresFuzzTest {
    private static final long SEED = Long.getLong("tidewater.seed", 1);
    private static final int CONVERSATIONS = Integer.getInteger("tidewater.conversations", 1_500);
    private static final byte[] STARTUP = body(3 << 16, "user", "tidewater", "options", "-c jit=off", "");
    private static final byte[] SYNC = frame("S", body());
    private static final List<String> STATEMENTS = List.of(
            "SELECT $1",
            "SELECT E'a\\'b', $q$;$q$, \"a\" /* /* ; */ */ FROM (SELECT 1 AS a); -- ;",
            "BEGIN ISOLATION LEVEL SERIALIZABLE, READ ONLY; SAVEPOINT s; ROLLBACK TO s; RELEASE s; COMMIT",
            "SET LOCAL statement_timeout TO '5min'; RESET ALL; SHOW ALL; SET search_path = a, public",
            "SELECT set_config('tidewater.after', $1, false)",
            "DECLARE c BINARY NO SCROLL CURSOR WITH HOLD FOR SELECT 1.5; FETCH FORWARD 2 FROM c; MOVE ALL c; CLOSE c",
            "DEALLOCATE ALL; DISCARD ALL",
            "COPY fuzzed (n, b, s) FROM STDIN",
            "COPY fuzzed FROM STDIN (FORMAT csv, DELIMITER E'\\t', NULL '-', HEADER false)",
            "COPY (SELECT '\\x01'::bytea) TO STDOUT WITH CSV HEADER",
            "SELECT pg_catalog.format_type(1700, 7), 'text'::regtype::oid FROM pg_catalog.pg_namespace, unnest([1]) AS u"
                    + " WHERE nspname OPERATOR(pg_catalog.~) '^p' COLLATE pg_catalog.default");

    private static InProcessCluster cluster;

    @BeforeAll
    static void start(@TempDir Path directory) throws IOException {
        cluster = new InProcessCluster(directory, Map.of());
        cluster.sql(0, "CREATE TABLE fuzzed (n INTEGER, b BLOB, s TEXT)");
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void damagedMessagesGetOrdinaryErrorsAndLeaveTheConnectionInStep() throws IOException {
        for (long seed = SEED; seed < SEED + CONVERSATIONS; seed++) {
            Random random = new Random(seed);
            ByteArrayOutputStream sent = new ByteArrayOutputStream();
            sent.writeBytes(frame("", STARTUP));
            for (int round = 0; round < 3; round++) {
                sent.writeBytes(request(random));
            }
            sent.writeBytes(frame("Q", body("ROLLBACK; SHOW server_version")));
            List<String> answers = converse(sent.toByteArray());
            assertThat(answers).as("seed " + seed).noneMatch(answer -> answer.contains("CXX000"));
            assertThat(answers.subList(answers.size() - 2, answers.size()))
                    .as("seed " + seed)
                    .containsExactly("CSHOW\0", "ZI");
        }
    }

    @Test
    void damagedFramesEndOnlyTheirOwnConnection() throws IOException {
        for (long seed = SEED; seed < SEED + CONVERSATIONS; seed++) {
            Random random = new Random(seed);
            ByteArrayOutputStream sent = new ByteArrayOutputStream();
            sent.writeBytes(frame("", STARTUP));
            sent.writeBytes(request(random));
            assertThat(converse(damage(sent.toByteArray(), random)))
                    .as("seed " + seed)
                    .noneMatch(answer -> answer.contains("CXX000"));
        }
        assertThat(converse(frame("", STARTUP))).endsWith("ZI");
    }

    @Test
    void anOversizedMessageIsRefusedAndSkipped() throws IOException {
        ByteArrayOutputStream sent = new ByteArrayOutputStream();
        sent.writeBytes(frame("", STARTUP));
        sent.writeBytes(frame("Q", new byte[(64 << 20) + 1]));
        sent.writeBytes(frame("Q", body("SELECT 1")));
        assertThat(converse(sent.toByteArray()))
                .anyMatch(answer -> answer.contains("C54000"))
                .endsWith("CSELECT 1\0", "ZI");
    }

    /** The expected answers here are those of PostgreSQL 18. */
    @Test
    void unnamedStatementsAndPortalsEndWhenPostgresEndsThem() throws IOException {
        byte[] rows = parse("SELECT unnest([1, 2])");
        assertThat(heard(query("BEGIN"), rows, bind(), execute(1), SYNC, query("SELECT 9"), execute(0), SYNC))
                .containsExactly("1", "9", "E34000");
        assertThat(heard(rows, SYNC, query("SELECT 9"), bind(), execute(0), SYNC))
                .containsExactly("9", "E26000");
        assertThat(heard(rows, SYNC, parse("SELECT 'x"), SYNC, bind(), execute(0), SYNC))
                .containsExactly("E42601", "E26000");
    }

    @Test
    void onlyASimpleFetchTakesItsCursorsFormat() throws IOException {
        byte[] declare = query("BEGIN; DECLARE c BINARY CURSOR FOR SELECT unnest([1, 2])");
        assertThat(heard(declare, parse("FETCH 1 c"), bind(), execute(0), SYNC, query("FETCH 1 c")))
                .containsExactly("1", "\0\0\0\2");
    }

    @Test
    void settingsOutsideABlockBelongToTheirRequestsTransaction() throws IOException {
        byte[] show = query("SHOW tidewater.level");
        byte[] local = parse("SELECT set_config('tidewater.level', 'durable', true)");
        assertThat(heard(local, bind(), execute(0), parse("SHOW tidewater.level"), bind(), execute(0), SYNC, show))
                .containsExactly("durable", "durable", "replicated");
        assertThat(heard(query("SET tidewater.level = accepted; SELECT nothing"), show))
                .containsExactly("E42703", "replicated");
        assertThat(heard(query("SET tidewater.level = accepted; COMMIT; SELECT nothing"), show))
                .containsExactly("E42703", "accepted");
    }

    @Test
    void parametersAreReadAsInPostgres() throws IOException {
        assertThat(heard(parse("SELECT $1 UNION ALL SELECT 5 ORDER BY 1", 705), bind("10"), execute(0), SYNC))
                .containsExactly("5", "10");
        assertThat(heard(parse("SELECT unnest($1::text[])"), bind(" {a\\,b, c\\  ,\\NULL} "), execute(0), SYNC))
                .containsExactly("a,b", "c ", "NULL");
        assertThat(heard(parse("SELECT $1", 700), bind("1.00000005960464477539062500001"), execute(0), SYNC))
                .containsExactly("1.0000001");
        for (var tooLarge : Map.of(21, "70000", 700, "1e50", 701, "1e-400").entrySet()) {
            assertThat(heard(parse("SELECT $1", tooLarge.getKey()), bind(tooLarge.getValue()), execute(0), SYNC))
                    .singleElement()
                    .asString()
                    .startsWith("E22");
        }
    }

    /** The first value of each row, and the state of each error. */
    private static List<String> heard(byte[]... messages) throws IOException {
        return converse(body(frame("", STARTUP), body((Object[]) messages))).stream()
                .filter(answer -> answer.startsWith("D") || answer.startsWith("E"))
                .map(answer ->
                        answer.startsWith("D") ? answer.substring(7) : answer.replaceAll("(?s).*\0C(.{5})\0.*", "E$1"))
                .toList();
    }

    private static byte[] query(String sql) {
        return frame("Q", body(sql));
    }

    private static byte[] parse(String sql, Integer... oids) {
        return frame("P", body("", sql, (short) oids.length, body((Object[]) oids)));
    }

    private static byte[] bind() {
        return frame("B", body("", "", 0, (short) 0));
    }

    private static byte[] bind(String ascii) {
        return frame("B", body("", "", (short) 0, (short) 1, ascii.length(), ascii.getBytes(UTF_8), (short) 0));
    }

    private static byte[] execute(int maxRows) {
        return frame("E", body("", maxRows));
    }

    /** A simple or an extended query with data for a COPY, in whole frames of which some have a damaged body. */
    private static byte[] request(Random random) {
        String sql = STATEMENTS.get(random.nextInt(STATEMENTS.size()));
        PostgresType type = PostgresType.values()[random.nextInt(PostgresType.values().length)];
        byte[] value = new byte[type.lengthBytes() > 0 ? type.lengthBytes() : 2 * random.nextInt(8)];
        for (int index = 0; index < value.length; index++) {
            value[index] = (byte) (random.nextInt(3) == 0 ? random.nextInt() : 0);
        }
        short one = 1;
        short format = (short) random.nextInt(2);
        List<Map.Entry<String, byte[]>> messages = new ArrayList<>(
                random.nextBoolean()
                        ? List.of(Map.entry("Q", body(sql)))
                        : List.of(
                                Map.entry("P", body("", sql, one, type.oid())),
                                Map.entry("D", body("S")),
                                Map.entry("B", body("p", "", one, format, one, value.length, value, one, one)),
                                Map.entry("D", body("Pp")),
                                Map.entry("E", body("p", 1)),
                                Map.entry("H", body())));
        messages.add(Map.entry("d", "1\t\\\\x00\t\"é\\t\\101\\x4\"\r\n2\t-\t\\N\n\\.\n".getBytes(UTF_8)));
        messages.add(Map.entry("c", body()));
        messages.add(Map.entry("C", body("Pp")));
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        messages.forEach(message -> bytes.writeBytes(frame(
                message.getKey(), random.nextInt(4) == 0 ? damage(message.getValue(), random) : message.getValue())));
        bytes.writeBytes(frame("S", body()));
        return bytes.toByteArray();
    }

    private static byte[] damage(byte[] whole, Random random) {
        if (whole.length == 0) {
            return new byte[] {(byte) random.nextInt()};
        }
        byte[] bytes = whole.clone();
        int at = random.nextInt(bytes.length);
        int cut = random.nextInt(bytes.length - at);
        String syntax = "()[]'\",.;:$\\- ";
        switch (random.nextInt(4)) {
            case 0 -> bytes[at] = (byte) random.nextInt();
            case 1 -> bytes[at] = (byte) syntax.charAt(random.nextInt(syntax.length()));
            case 2 -> bytes = Arrays.copyOf(bytes, at);
            default -> bytes = body(Arrays.copyOf(bytes, at), Arrays.copyOfRange(bytes, at + cut, bytes.length));
        }
        return bytes;
    }

    /** Each answer as its type and body. */
    private static List<String> converse(byte[] sent) throws IOException {
        ByteArrayOutputStream received = new ByteArrayOutputStream();
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), cluster.port(0) + 2)) {
            socket.setSoTimeout(120_000);
            socket.getOutputStream().write(sent);
            socket.shutdownOutput();
            socket.getInputStream().transferTo(received);
        } catch (SocketException _) {
            // The node hung up on bytes that it had not read.
        }
        List<String> answers = new ArrayList<>();
        for (ByteBuffer bytes = ByteBuffer.wrap(received.toByteArray()); bytes.hasRemaining(); ) {
            char type = (char) bytes.get();
            byte[] body = new byte[bytes.getInt() - 4];
            bytes.get(body);
            answers.add(type + new String(body, UTF_8));
        }
        return answers;
    }

    private static byte[] frame(String type, byte[] body) {
        return body(type.getBytes(UTF_8), body.length + 4, body);
    }

    private static byte[] body(Object... fields) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        for (Object field : fields) {
            bytes.writeBytes(
                    switch (field) {
                        case String text -> (text + "\0").getBytes(UTF_8);
                        case Short number ->
                            ByteBuffer.allocate(2).putShort(number).array();
                        case Integer number ->
                            ByteBuffer.allocate(4).putInt(number).array();
                        default -> (byte[]) field;
                    });
        }
        return bytes.toByteArray();
    }
}
