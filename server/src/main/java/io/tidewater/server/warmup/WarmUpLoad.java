package io.tidewater.server.warmup;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.client.Producer;
import io.tidewater.client.Query;
import io.tidewater.client.QueryResult;
import io.tidewater.client.Table;
import io.tidewater.client.TidewaterClient;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Writes and reads as producers and a dashboard do, through the public interfaces alone. Code is compiled by how often it is
 * called, so the requests are many and small. One thread owns it.
 */
public final class WarmUpLoad implements AutoCloseable {
    private static final List<String> DEFINITIONS = List.of(
            "CREATE TABLE warm_up (id BIGINT NOT NULL, ts TIMESTAMP, site INTEGER, amount BIGINT, serial BIGINT, level REAL, ratio DOUBLE) WITH (partitions = 96, key = 'id', time = 'ts')",
            "CREATE TABLE warm_up_notes (id BIGINT NOT NULL, ts TIMESTAMP, site INTEGER, note TEXT) WITH (partitions = 3, key = 'id', time = 'ts')",
            "CREATE MATERIALIZED VIEW warm_up_view AS SELECT date_trunc('minute', ts) AS minute, site, sum(amount) AS total, count(*) AS n FROM warm_up GROUP BY 1, 2",
            "CREATE SEARCH INDEX warm_up_index ON warm_up_notes (note)");

    private static final int WORDS = 20_000;
    private static final int PRODUCERS = 96;
    private static final int KEYS = 100_000;
    private static final int SITES = 100;

    /** One batch in each round is large and has old times, which views and seals treat by other code. */
    private static final int BACKFILL_ROWS = 2_000;

    private static final int BACKFILL_HOURS = 300;

    /** A method that runs once for each write is compiled in full only after 15,000 of them. */
    private static final int WRITES_PER_BURST = 10;

    /** Small writes have so many rows at most. Five minutes of them do not fit a mirror and a few seconds do, so lookups take both paths. */
    private static final int SMALL_ROWS = 40;

    private static final int NOTES_PER_ROUND = 24;

    /** Lookups are what a node can get by the thousand in its first second on duty. */
    private static final int BURSTS_PER_ROUND = 8;

    private static final long MAX_REST_NANOS = TimeUnit.MILLISECONDS.toNanos(40);
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private final SplittableRandom random = new SplittableRandom();
    private final List<Integer> ports;
    private final String key;
    private final TidewaterClient client;
    private final List<Producer> producers = new ArrayList<>();
    private final List<Producer> noteTakers = new ArrayList<>();
    private volatile Token written = Token.of(List.of());
    private long serial;

    /** @param ports each node's first, on loopback */
    public WarmUpLoad(List<Integer> ports, String key) {
        this.ports = ports;
        this.key = key;
        this.client = TidewaterClient.builder(
                        ports.stream().map(port -> "127.0.0.1:" + (port + 1)).toList())
                .key(key)
                .build();
    }

    public void createTables() {
        // A read is retried until the cluster serves.
        client.query("SELECT * FROM system.nodes").close();
        DEFINITIONS.forEach(definition -> client.query(definition).close());
        Table table = client.table("warm_up");
        IntStream.range(0, PRODUCERS).forEach(number -> producers.add(table.producer("p" + number)));
        Table notes = client.table("warm_up_notes");
        IntStream.range(0, 3).forEach(number -> noteTakers.add(notes.producer("p" + number)));
    }

    public void runUntil(BooleanSupplier isOver) throws IOException {
        Table table = client.table("warm_up");
        Table notes = client.table("warm_up_notes");
        for (int round = 0; !isOver.getAsBoolean(); round++) {
            long beganNanos = System.nanoTime();
            List<CompletableFuture<?>> calls = new ArrayList<>();
            calls.add(write(batch(table, BACKFILL_ROWS)));
            calls.add(noteTakers.get(round % noteTakers.size()).send(notes(notes)));
            calls.add(ask(otherRead(round)));
            if (round % 8 == 0) {
                calls.add(client.whenReached(round % 64 == 0 ? "queryable" : "replicated", List.of(written), TIMEOUT));
                overHttp(round);
            }
            for (int burst = 0; burst < BURSTS_PER_ROUND; burst++) {
                for (int write = 0; write < WRITES_PER_BURST; write++) {
                    calls.add(write(batch(table, 1 + random.nextInt(SMALL_ROWS))));
                }
                lookUp(burst % 4);
            }
            calls.add(CompletableFuture.runAsync(table::watermarks, Thread::startVirtualThread));
            calls.forEach(WarmUpLoad::await);
            // The compiler is one thread among the hundred that a round wakes, and on few cores it would starve.
            LockSupport.parkNanos(Math.min(System.nanoTime() - beganNanos, MAX_REST_NANOS));
        }
    }

    private CompletableFuture<?> write(ColumnBatch batch) {
        return producers.get(random.nextInt(PRODUCERS)).send(batch).thenAccept(ack -> written = ack.token());
    }

    /** Reads of one shape that come together share their work, by other code than a lone one runs. */
    private void lookUp(int shape) {
        Stream.generate(() -> ask(lookup(shape)))
                .limit(random.nextInt(3) == 0 ? 1 + random.nextInt(24) : 1)
                .toList()
                .forEach(WarmUpLoad::await);
    }

    @Override
    public void close() {
        client.close();
    }

    /** A refusal or a timeout is practice too. Any other error means that this load no longer fits the product. */
    private static void await(CompletableFuture<?> call) {
        try {
            call.join();
        } catch (RuntimeException e) {
            ErrorCode code = TidewaterException.from(e).code();
            if (!code.isTransient() && code != ErrorCode.TIMEOUT) {
                throw e;
            }
        }
    }

    private ColumnBatch batch(Table table, int rows) {
        BatchBuilder batch = table.newBatch();
        long nowMicros = TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis());
        boolean orderly = random.nextBoolean();
        boolean backfill = rows > SMALL_ROWS;
        int site = random.nextInt(SITES);
        for (int row = 0; row < rows; row++) {
            batch.column(0).addLong(orderly ? serial % KEYS : random.nextInt(KEYS));
            long lateMicros =
                    backfill ? TimeUnit.HOURS.toMicros(random.nextInt(BACKFILL_HOURS)) : random.nextInt(2_000_000);
            batch.column(1).addLong(orderly ? nowMicros : nowMicros - lateMicros);
            batch.column(2).addInt(orderly ? site : random.nextInt(SITES));
            batch.column(3).add(orderly || random.nextInt(100) > 0 ? random.nextLong(2_000) : null);
            batch.column(4).addLong(serial++);
            batch.column(5).add(orderly || random.nextInt(100) > 0 ? random.nextInt(24_000) / 100f : null);
            batch.column(6).addDouble(random.nextDouble());
        }
        return batch.build();
    }

    private ColumnBatch notes(Table table) {
        BatchBuilder batch = table.newBatch();
        for (int row = 0; row < NOTES_PER_ROUND; row++) {
            batch.column(0).addLong(serial++);
            batch.column(1).addLong(TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis()));
            batch.column(2).addInt(random.nextInt(SITES));
            batch.column(3)
                    .add(Stream.generate(this::word).limit(random.nextInt(100)).collect(Collectors.joining(" ")));
        }
        return batch.build();
    }

    private Query lookup(int shape) {
        long id = random.nextInt(KEYS);
        return switch (shape) {
            case 0 ->
                Query.of("SELECT ts, amount, level FROM warm_up WHERE id = $1 AND ts >= $2 ORDER BY ts", id, ago(300));
            case 1 ->
                Query.of(
                        "SELECT count(*), min(serial), max(serial), sum(amount) FROM warm_up WHERE id = $1 AND ts >= $2",
                        id,
                        ago(300));
            case 2 -> Query.of("SELECT _partition, _position, * FROM warm_up WHERE id = $1 AND ts >= $2", id, ago(300));
            default -> Query.of("SELECT ts, site, level FROM warm_up WHERE id = $1 AND ts >= $2", id, ago(3));
        };
    }

    private Query otherRead(int round) {
        if (round % 8 == 0) {
            return Query.of(
                    "SELECT date_trunc('second', ts), count(*), sum(amount) FROM warm_up WHERE ts >= $1 GROUP BY 1",
                    ago(5));
        }
        if (round % 50 == 26) {
            return Query.of("SELECT site, count(*), max(level) FROM warm_up WHERE ts >= $1 GROUP BY 1", ago(5));
        }
        if (round % 8 == 1) {
            return Query.of(
                    "SELECT id, note FROM warm_up_notes WHERE matches(note, $1) LIMIT 10", word() + " " + word());
        }
        if (round % 2 == 1) {
            return Query.of("SELECT site, count(*) FROM warm_up_notes WHERE matches(note, $1) GROUP BY 1", word());
        }
        return Query.of(
                "SELECT minute, total, n FROM warm_up_view WHERE site = $1 AND minute >= $2",
                random.nextInt(SITES),
                ago(1_800));
    }

    private CompletableFuture<?> ask(Query query) {
        return client.queryAsync((random.nextBoolean() ? query.after(written) : query).timeout(TIMEOUT))
                .thenAccept(QueryResult::close);
    }

    private void overHttp(int round) throws IOException {
        int id = random.nextInt(KEYS);
        if (round % 16 == 0) {
            post(
                    "/v1/tables/warm_up/rows",
                    "[{\"id\": %s, \"ts\": \"%s\", \"site\": 1, \"level\": 2.5}]".formatted(id, ago(0)));
        } else {
            post(
                    "/v1/sql",
                    "{\"sql\": \"SELECT ts, site, level FROM warm_up WHERE id = $1 AND ts >= $2\", \"params\": [%s, \"%s\"]}"
                            .formatted(id, ago(3)));
        }
    }

    private void post(String path, String json) throws IOException {
        URI address = URI.create("http://127.0.0.1:" + ports.getFirst() + path);
        HttpURLConnection call = (HttpURLConnection) address.toURL().openConnection(Proxy.NO_PROXY);
        call.setRequestProperty("Authorization", "Bearer " + key);
        call.setRequestProperty("Content-Type", "application/json");
        call.setDoOutput(true);
        call.getOutputStream().write(json.getBytes(UTF_8));
        try (InputStream answer =
                call.getResponseCode() == HttpURLConnection.HTTP_OK ? call.getInputStream() : call.getErrorStream()) {
            answer.transferTo(OutputStream.nullOutputStream());
        }
    }

    /** A few are far more common than the rest. */
    private String word() {
        return "w" + Integer.toString((int) Math.pow(WORDS, random.nextDouble()), Character.MAX_RADIX);
    }

    private static LocalDateTime ago(int seconds) {
        return LocalDateTime.now(ZoneOffset.UTC).minusSeconds(seconds).truncatedTo(ChronoUnit.MILLIS);
    }
}
