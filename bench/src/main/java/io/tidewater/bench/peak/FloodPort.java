package io.tidewater.bench.peak;

import io.tidewater.bench.workload.Target;
import io.tidewater.client.Producer;
import io.tidewater.client.Table;
import io.tidewater.client.TidewaterClient;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Problem;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.protocol.WriteAck;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;

/** One of the ways by which {@link FloodLoad} calls. Any thread may. */
interface FloodPort {
    Duration TIMEOUT = Duration.ofSeconds(10);

    Answer ask(PeakRead read) throws Exception;

    /** Sends the collector's next batch. */
    Token write(Collector collector) throws Exception;

    /** Whether the cluster has refused the call, and said when to try again. */
    boolean isRefusal(Exception failure);

    final class Native implements FloodPort {
        private final TidewaterClient client;
        private final Table table;
        private final Map<Collector, Producer> producers = new ConcurrentHashMap<>();
        private final Map<Collector, CompletableFuture<WriteAck>> sent = new ConcurrentHashMap<>();

        Native(TidewaterClient client) {
            this.client = client;
            this.table = client.table("flood");
        }

        @Override
        public Answer ask(PeakRead read) throws Exception {
            return Asker.of(client, () -> {}).ask(read);
        }

        /** A producer resends by itself, so the call after a refusal waits for the same batch. */
        @Override
        public Token write(Collector collector) throws Exception {
            Producer producer = producers.computeIfAbsent(collector, _ -> table.producer("c" + collector.id()));
            CompletableFuture<WriteAck> ack = sent.computeIfAbsent(collector, _ -> {
                BatchBuilder batch = table.newBatch();
                collector.nextBatch().forEach(row -> batch.addRow(row.toArray()));
                return producer.send(batch.build());
            });
            try {
                Token token = ack.get(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS).token();
                sent.remove(collector, ack);
                return token;
            } catch (TimeoutException e) {
                throw producer.retryAfter().isZero()
                        ? e
                        : Problem.of(ErrorCode.OVERLOADED, "The producer was told to wait")
                                .withRetryHint()
                                .toException();
            }
        }

        @Override
        public boolean isRefusal(Exception failure) {
            return TidewaterException.from(failure).problem().retryAfterMillis() != null;
        }
    }

    final class Http implements FloodPort {
        private final AskerPool<HttpAsker> pool;

        Http(Target target, Balancer balancer) {
            pool = new AskerPool<>(
                    balancer, node -> new HttpAsker(target, node.http()), HttpAsker.ErrorAnswer.class::isInstance, 700);
        }

        @Override
        public Answer ask(PeakRead read) throws Exception {
            return pool.call(asker -> asker.ask(read, TIMEOUT.toMillis()));
        }

        @Override
        public Token write(Collector collector) throws Exception {
            String path = "/v1/tables/flood/rows?producer=c%s&sequence=%s&timeout_ms=%s"
                    .formatted(collector.id(), collector.sequence(), TIMEOUT.toMillis());
            List<Map<String, Object>> rows = collector.nextBatch().stream()
                    .map(row -> Map.of(
                            "meter",
                            row.get(0),
                            "ts",
                            PeakRead.textOf(row.get(1)),
                            "collector",
                            row.get(2),
                            "wh",
                            row.get(3)))
                    .toList();
            return Token.parse(
                    pool.call(asker -> asker.post(path, rows)).path("token").asText());
        }

        @Override
        public boolean isRefusal(Exception failure) {
            return String.valueOf(failure.getMessage()).contains("\"retry_after_ms\"");
        }
    }

    /** The nodes must have {@link #TIMEOUT} as their {@code postgres.statement_timeout}. */
    final class Postgres implements FloodPort {
        private final AskerPool<PostgresAsker> pool;

        Postgres(Target target, Balancer balancer) {
            pool = new AskerPool<>(
                    balancer, node -> new PostgresAsker(target, node.postgres(), "", true), this::isRefusal, 190);
        }

        @Override
        public Answer ask(PeakRead read) throws Exception {
            return pool.call(asker -> asker.ask(read));
        }

        @Override
        public Token write(Collector collector) throws Exception {
            String rows = collector.nextBatch().stream()
                    .map(row -> "(%s, '%s', %s, %s)"
                            .formatted(row.get(0), PeakRead.textOf(row.get(1)), row.get(2), row.get(3)))
                    .collect(Collectors.joining(", "));
            return pool.call(asker -> {
                asker.execute("INSERT INTO flood VALUES " + rows);
                return Token.of(List.of());
            });
        }

        /** An INSERT whose outcome is unknown cannot be tried again, whatever the hint says. */
        @Override
        public boolean isRefusal(Exception failure) {
            return failure instanceof SQLException error
                    && String.valueOf(error.getSQLState()).startsWith("53")
                    && String.valueOf(error.getMessage()).contains("Retry after");
        }
    }
}
