package io.tidewater.bench.peak;

import io.tidewater.client.Producer;
import io.tidewater.client.Table;
import io.tidewater.client.TidewaterClient;
import io.tidewater.core.TidewaterException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/** A table and its view, with gateways that write to it until it is closed, and dropped. */
final class Writes implements AutoCloseable {
    private final TidewaterClient client;
    private final String table;
    private final List<Gateway> gateways;
    private final List<Future<?>> writers = new ArrayList<>();
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private volatile boolean stopped;

    /** The gateways start in the past, so that every lookup finds the same number of rows. */
    Writes(TidewaterClient client, String table, int count) {
        this.client = client;
        this.table = table;
        client.query("""
                CREATE TABLE %s (meter BIGINT NOT NULL, ts TIMESTAMP NOT NULL, gateway INTEGER, wh BIGINT)
                WITH (partitions = %s, time = 'ts', key = 'meter')""".formatted(table, count));
        client.query("""
                CREATE MATERIALIZED VIEW %s_minutes AS
                SELECT date_trunc('minute', ts) AS minute, gateway, sum(wh) AS wh, count(*) AS n FROM %<s GROUP BY 1, 2""".formatted(table));
        Instant start = Instant.now()
                .truncatedTo(ChronoUnit.MILLIS)
                .minusMillis(Gateway.ROWS_PER_LOOKUP * Gateway.METERS * Gateway.STEP_MILLIS);
        gateways =
                IntStream.range(0, count).mapToObj(id -> new Gateway(id, start)).toList();
        Table found = client.table(table);
        gateways.forEach(gateway -> writers.add(threads.submit(() -> write(gateway, found))));
    }

    List<Gateway> gateways() {
        return gateways;
    }

    /** Throws if a gateway has failed. */
    @Override
    public void close() {
        stopped = true;
        threads.close();
        for (Future<?> writer : writers) {
            if (writer.state() == Future.State.FAILED) {
                throw TidewaterException.from(writer.exceptionNow());
            }
        }
        client.query("DROP MATERIALIZED VIEW %s_minutes".formatted(table));
        client.query("DROP TABLE " + table);
    }

    private long write(Gateway gateway, Table found) throws InterruptedException {
        try (Producer producer = found.producer("gateway-" + gateway.id())) {
            while (!stopped) {
                gateway.writeDueRows(producer);
            }
        }
        return gateway.sentRows();
    }
}
