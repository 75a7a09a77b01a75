package io.tidewater.bench.history;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidewater.client.Producer;
import io.tidewater.client.ProducerOptions;
import io.tidewater.client.Row;
import io.tidewater.client.Table;
import io.tidewater.client.TidewaterClient;
import io.tidewater.core.Token;
import io.tidewater.core.batch.BatchBuilder;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Writes the readings through producers, as fast as the cluster takes them. A load that was interrupted goes on. */
final class Backfill {
    /** The order in which rows arrive. */
    enum Order {
        /** Hour by hour, as they were measured. */
        TIME,
        /** Meter by meter, so that every batch touches months. */
        METER
    }

    private static final int PRODUCERS = 240;
    private static final int BATCH_ROWS = 8_192;
    private static final Duration PATIENCE = Duration.ofMinutes(10);

    /** Longer than compaction waits before it tidies a group of files that has gone quiet. */
    private static final int STILL_SECONDS = 40;

    private final TidewaterClient client;
    private final Readings readings;
    private final Order order;
    private final Consumer<String> log;

    Backfill(TidewaterClient client, Readings readings, Order order, Consumer<String> log) {
        this.client = client;
        this.readings = readings;
        this.order = order;
        this.log = log;
    }

    void run(ObjectNode result) throws InterruptedException {
        client.query(readings.createStatement(PRODUCERS)).close();
        Table table = client.table(readings.table());
        List<Producer> producers = IntStream.range(0, PRODUCERS)
                .mapToObj(index ->
                        table.producer(ProducerOptions.named("history-" + index).deliveryTimeout(PATIENCE)))
                .toList();
        long startNanos = System.nanoTime();
        send(table, producers);
        List<Token> tokens =
                producers.stream().map(producer -> producer.flush().join()).toList();
        client.whenReached("durable", tokens, PATIENCE).join();
        result.put("load_seconds", (System.nanoTime() - startNanos) / 1_000_000_000);
        producers.forEach(Producer::close);

        Row files = awaitCompaction();
        result.put("files", files.getLong(0)).put("file_bytes", files.getLong(1));
    }

    /** In each round every producer sends one batch, so that none runs ahead in time. */
    private void send(Table table, List<Producer> producers) {
        long rounds = Math.ceilDiv(readings.rows(), (long) PRODUCERS * BATCH_ROWS);
        for (long next = 0; next < rounds; next++) {
            long round = next;
            IntStream.range(0, PRODUCERS).parallel().forEach(index -> {
                long from = (round * PRODUCERS + index) * BATCH_ROWS;
                if (from < readings.rows() && producers.get(index).nextSequence() == round) {
                    BatchBuilder batch = table.newBatch();
                    for (long row = from; row < Math.min(from + BATCH_ROWS, readings.rows()); row++) {
                        readingAt(row).addTo(batch);
                    }
                    producers.get(index).send(batch.buildForWrite());
                }
            });
            if (10 * (round + 1) / rounds > 10 * round / rounds) {
                log.accept("Sent %s%% of the rows.".formatted(100 * (round + 1) / rounds));
            }
        }
    }

    private Readings.Reading readingAt(long row) {
        return switch (order) {
            case TIME -> readings.at((int) (row % readings.meters()), (int) (row / readings.meters()));
            case METER -> readings.at((int) (row / readings.hours()), (int) (row % readings.hours()));
        };
    }

    private Row awaitCompaction() throws InterruptedException {
        Row last = files();
        for (int stillSeconds = 0; stillSeconds < STILL_SECONDS; ) {
            Thread.sleep(Duration.ofSeconds(1));
            Row now = files();
            stillSeconds = now.values().equals(last.values()) ? stillSeconds + 1 : 0;
            last = now;
        }
        return last;
    }

    private Row files() {
        return client.query(
                        "SELECT count(*), sum(size_bytes)::BIGINT FROM system.files WHERE table_name = $1",
                        readings.table())
                .toList()
                .getFirst();
    }
}
