package io.tidewater.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.client.TidewaterClient;
import io.tidewater.spi.testing.Waiting;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * One task's rows a second on a full topic, by turns with a sink that discards. It runs only when named, as in {@code ./mvnw
 * -Dquick -pl kafka -am test -Dtest=SinkBenchmark -Dsurefire.failIfNoSpecifiedTests=false}.
 */
class SinkBenchmark {
    private static final int RECORDS = 6_000_000;
    private static final int PARTITIONS = Integer.getInteger("partitions", 4);

    @Test
    void measure(@TempDir Path directory) throws Exception {
        List<String> options =
                List.of(System.getProperty("worker.options", "-Xms1g").split(" ", -1));
        try (Stack stack = new Stack(directory, options, "offset.flush.interval.ms=100");
                TidewaterClient client = stack.client(stack.adminKey());
                Admin admin = stack.admin()) {
            fill(stack);
            for (int round = 0; round < 4; round++) {
                String discarding = "discard" + round;
                stack.connect(
                        "PUT",
                        discarding + "/config",
                        Map.of("connector.class", DiscardingSink.class.getName(), "topics", "readings"));
                double ceiling = rate(stack, admin, discarding);

                String table = "t" + round;
                client.query(
                        "CREATE TABLE " + table
                                + " (meter_id BIGINT NOT NULL, ts TIMESTAMP NOT NULL, feeder_id INTEGER, energy_wh BIGINT, voltage DOUBLE, status TEXT)");
                stack.putSink(
                        table,
                        stack.adminKey(),
                        Map.of(
                                "topics",
                                "readings",
                                SinkConfig.TABLES,
                                ".*:" + table,
                                SinkConfig.EPOCH_FIELDS,
                                "ts:millis"));
                double rate = rate(stack, admin, table);
                assertThat(client.query("SELECT count(*) AS n FROM " + table)
                                .toList()
                                .getFirst()
                                .getLong("n"))
                        .isEqualTo(RECORDS);
                System.out.printf(
                        "Round %d: %,.0f rows/s, and %,.0f discarded: %.2f times%n",
                        round, rate, ceiling, ceiling / rate);
            }
        }
    }

    private static void fill(Stack stack) throws Exception {
        stack.createTopic("readings", PARTITIONS);
        try (var producer = stack.producer(Map.of("batch.size", 262_144, "linger.ms", 50))) {
            for (long n = 0; n < RECORDS; n++) {
                String json = "{\"meter_id\":" + n % 1_000_003 + ",\"ts\":" + (1_799_143_200_000L + n)
                        + ",\"feeder_id\":" + n % 997 + ",\"energy_wh\":" + n % 4_001 + ",\"voltage\":23" + n % 10
                        + ".5,\"status\":\"ok\"}";
                producer.send(new ProducerRecord<>("readings", (int) (n % PARTITIONS), null, json));
            }
        }
    }

    /** By the offsets committed, from the first tenth to the end. */
    private static double rate(Stack stack, Admin admin, String connector) {
        long[] first = new long[1];
        Waiting.await("it has begun", () -> (first[0] = committed(admin, connector)) > RECORDS / 10);
        long startNanos = System.nanoTime();
        Waiting.await("it has ended", () -> committed(admin, connector) == RECORDS);
        double rate = (RECORDS - first[0]) * 1e9 / (System.nanoTime() - startNanos);
        stack.connect("DELETE", connector, null);
        return rate;
    }

    private static long committed(Admin admin, String connector) {
        return admin
                .listConsumerGroupOffsets("connect-" + connector)
                .partitionsToOffsetAndMetadata()
                .toCompletionStage()
                .toCompletableFuture()
                .join()
                .values()
                .stream()
                .mapToLong(OffsetAndMetadata::offset)
                .sum();
    }
}
