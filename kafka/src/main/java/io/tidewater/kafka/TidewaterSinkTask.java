package io.tidewater.kafka;

import static java.util.Objects.requireNonNull;

import io.tidewater.kafka.Destination.Shape;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTask;
import org.jspecify.annotations.Nullable;

/**
 * Gives each assigned partition its records and its turns. Connect calls {@link #put} after every poll, even without records, and
 * that is the only time when anything moves. It never asks Connect to deliver records again.
 */
public final class TidewaterSinkTask extends SinkTask {
    private static final long IDLE_MILLIS = 200;

    /** Every batch waits for a question to the brokers and its table. This much time between two bounds their load. */
    private static final long ASK_MILLIS = 20;

    private record Started(SinkConfig config, Destination destination, Brokers brokers) {}

    private final Function<SinkConfig, Destination> toDestination;
    private final Function<SinkConfig, Brokers> toBrokers;
    private final LongSupplier clockMillis;
    private final Map<TopicPartition, PartitionSink> partitions = new LinkedHashMap<>();
    private @Nullable Started started;
    private long askMillis = Long.MIN_VALUE;

    public TidewaterSinkTask() {
        this(ClusterDestination::new, KafkaBrokers::new, () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
    }

    TidewaterSinkTask(
            Function<SinkConfig, Destination> toDestination,
            Function<SinkConfig, Brokers> toBrokers,
            LongSupplier clockMillis) {
        this.toDestination = toDestination;
        this.toBrokers = toBrokers;
        this.clockMillis = clockMillis;
    }

    @Override
    public String version() {
        return TidewaterSinkConnector.VERSION;
    }

    @Override
    public void start(Map<String, String> settings) {
        SinkConfig config = new SinkConfig(settings);
        Destination destination = toDestination.apply(config);
        try {
            started = new Started(config, destination, toBrokers.apply(config));
        } catch (RuntimeException e) {
            destination.close();
            throw e;
        }
        context.timeout(IDLE_MILLIS);
    }

    @Override
    public void open(Collection<TopicPartition> assigned) {
        Started with = requireNonNull(started);
        close(assigned);
        for (TopicPartition partition : assigned) {
            partitions.put(
                    partition,
                    new PartitionSink(partition, with.config(), context, with.destination(), with.brokers()));
        }
    }

    @Override
    public void put(Collection<SinkRecord> records) {
        partitions.values().forEach(PartitionSink::onPoll);
        List<SinkRecord> polled = new ArrayList<>(records);
        PartitionSink sink = null;
        for (SinkRecord record : polled) {
            if (sink == null || !sink.isOf(record)) {
                sink = partitions.get(new TopicPartition(record.originalTopic(), record.originalKafkaPartition()));
            }
            if (sink != null) {
                sink.put(record, polled);
            }
        }
        advance(requireNonNull(started), clockMillis.getAsLong());
    }

    /** For a partition that was left out, Connect would commit an offset that looks like an operator's. So it is all or none. */
    @Override
    public Map<TopicPartition, OffsetAndMetadata> preCommit(Map<TopicPartition, OffsetAndMetadata> consumed) {
        Map<TopicPartition, OffsetAndMetadata> commits = new HashMap<>();
        consumed.forEach((partition, offset) -> Optional.ofNullable(partitions.get(partition))
                .flatMap(sink -> sink.toCommit(offset.offset()))
                .ifPresent(commit -> commits.put(partition, commit)));
        return commits.size() == consumed.size() ? commits : Map.of();
    }

    @Override
    public void close(Collection<TopicPartition> revoked) {
        for (TopicPartition partition : revoked) {
            Optional.ofNullable(partitions.remove(partition)).ifPresent(PartitionSink::close);
        }
    }

    @Override
    public void stop() {
        close(List.copyOf(partitions.keySet()));
        if (started != null) {
            started.brokers().close();
            started.destination().close();
            started = null;
        }
    }

    private void advance(Started with, long nowMillis) {
        long shareBytes = Math.ceilDiv(with.config().getLong(SinkConfig.BUFFER_BYTES), Math.max(1, partitions.size()));
        long patienceMillis = IDLE_MILLIS;
        Map<TopicPartition, PartitionSink> asking = new HashMap<>();
        Map<String, TopicQuestions> topics = new HashMap<>();
        for (var assigned : partitions.entrySet()) {
            PartitionSink sink = assigned.getValue();
            sink.advance(shareBytes, nowMillis);
            if (sink.wantsToAsk(nowMillis)) {
                asking.put(assigned.getKey(), sink);
            }
            sink.questions()
                    .ifPresent(questions -> topics.putIfAbsent(assigned.getKey().topic(), questions));
            patienceMillis = Math.min(patienceMillis, sink.patienceMillis());
        }
        if (!asking.isEmpty() && nowMillis >= askMillis) {
            askMillis = nowMillis + ASK_MILLIS;
            Map<String, CompletableFuture<Optional<Shape>>> shapes = new HashMap<>();
            with.brokers().describe(asking.keySet()).forEach((partition, log) -> {
                PartitionSink sink = requireNonNull(asking.get(partition));
                sink.onAsked(log, shapes.computeIfAbsent(sink.table(), with.destination()::describe), nowMillis);
            });
        }
        topics.values().forEach(questions -> questions.advance(nowMillis));
        context.timeout(patienceMillis);
    }
}
