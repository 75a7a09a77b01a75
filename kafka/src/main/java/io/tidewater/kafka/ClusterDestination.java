package io.tidewater.kafka;

import io.tidewater.client.Producer;
import io.tidewater.client.Table;
import io.tidewater.client.TidewaterClient;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.KafkaMarkers;
import io.tidewater.core.Level;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.protocol.StatusRequest;
import io.tidewater.core.protocol.WriteStatus;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.kafka.common.config.ConfigException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A cluster, through the Java client. Its blocking calls run on virtual threads. */
final class ClusterDestination implements Destination {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterDestination.class);

    /** Within the 5 s that Connect gives a task to stop. */
    private static final long CLOSE_MILLIS = 3_000;

    private final TidewaterClient client;

    ClusterDestination(SinkConfig config) {
        // The task bounds its memory by pausing partitions. Blocked in the client, it would drop out of its group.
        client = config.client().bufferBytes(Long.MAX_VALUE).build();
    }

    /** @throws ConfigException if the cluster does not answer, or refuses the key */
    static void tryConnecting(SinkConfig config, Duration limit) {
        try (TidewaterClient client = config.client().timeout(limit).build()) {
            client.table("any");
        } catch (RuntimeException e) {
            ErrorCode code = TidewaterException.from(e).code();
            if (code != ErrorCode.NOT_FOUND && code != ErrorCode.FORBIDDEN) {
                throw new ConfigException("%s: the cluster cannot be used. %s"
                        .formatted(
                                code == ErrorCode.UNAUTHENTICATED ? SinkConfig.KEY : SinkConfig.ADDRESSES,
                                e.getMessage()));
            }
        }
    }

    @Override
    public CompletableFuture<Optional<Writer>> open(String name, String producerId) {
        return inBackground(() -> find(name).map(table -> {
            Producer claim = table.producer(KafkaMarkers.claim(producerId));
            claim.close();
            return new ProducerWriter(table, table.producer(producerId), claim.bookmark());
        }));
    }

    @Override
    public CompletableFuture<?> mark(String name, String markerId) {
        return CompletableFuture.runAsync(
                () -> find(name).ifPresent(table -> table.producer(markerId).close()), Thread::startVirtualThread);
    }

    @Override
    public CompletableFuture<Optional<Shape>> describe(String name) {
        return inBackground(() -> find(name).map(ClusterDestination::shapeOf));
    }

    @Override
    public CompletableFuture<?> define(String sql) {
        return inBackground(() -> client.query(sql).toList());
    }

    @Override
    public void close() {
        closeInBackground(client::close)
                .completeOnTimeout(true, CLOSE_MILLIS, TimeUnit.MILLISECONDS)
                .join();
    }

    private Optional<Table> find(String name) {
        try {
            return Optional.of(client.table(name));
        } catch (TidewaterException e) {
            if (e.code() == ErrorCode.NOT_FOUND) {
                return Optional.empty();
            }
            throw e;
        }
    }

    private static Shape shapeOf(Table table) {
        return new Shape(table.id(), table.schema());
    }

    private static <T> CompletableFuture<T> inBackground(Supplier<T> call) {
        return CompletableFuture.supplyAsync(call, Thread::startVirtualThread);
    }

    private static CompletableFuture<Boolean> closeInBackground(Runnable close) {
        return inBackground(() -> {
            try {
                close.run();
            } catch (TidewaterException e) {
                LOG.debug("A batch failed. The ID's next holder reads its records again", e);
            }
            return true;
        });
    }

    private final class ProducerWriter implements Writer {
        private final Table table;
        private final Producer producer;
        private final String formerBookmark;

        ProducerWriter(Table table, Producer producer, String formerBookmark) {
            this.formerBookmark = formerBookmark;
            this.table = table;
            this.producer = producer;
        }

        @Override
        public Shape shape() {
            return shapeOf(table);
        }

        @Override
        public String bookmark() {
            return producer.bookmark();
        }

        @Override
        public String formerBookmark() {
            return formerBookmark;
        }

        @Override
        public CompletableFuture<?> send(ColumnBatch batch, String bookmark) {
            try {
                return producer.send(batch, bookmark);
            } catch (TidewaterException e) {
                return CompletableFuture.failedFuture(e);
            }
        }

        @Override
        public Duration retryAfter() {
            return producer.retryAfter();
        }

        @Override
        public CompletableFuture<String> latestBookmark() {
            return latest().thenApply(ProducerWriter::bookmarkOf);
        }

        @Override
        public CompletableFuture<String> durableBookmark() {
            return latest().thenCompose(status -> {
                Token token = status.token();
                return token == null
                        ? CompletableFuture.completedFuture("")
                        : client.whenReached(Level.DURABLE.label(), List.of(token))
                                .thenApply(_ -> bookmarkOf(status));
            });
        }

        @Override
        public CompletableFuture<Integer> generationOf(String markerId) {
            return table.status(markerId, StatusRequest.LATEST_SEQUENCE).thenApply(WriteStatus::generation);
        }

        @Override
        public CompletableFuture<?> fence(String markerId, int generation) {
            return table.status(markerId, StatusRequest.UNUSED_SEQUENCE, generation);
        }

        @Override
        public void close() {
            closeInBackground(producer::close);
        }

        private CompletableFuture<WriteStatus> latest() {
            return table.status(producer.id(), StatusRequest.LATEST_SEQUENCE);
        }

        private static String bookmarkOf(WriteStatus status) {
            return Objects.requireNonNullElse(status.bookmark(), "");
        }
    }
}
