package io.tidewater.kafka;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toMap;

import io.tidewater.core.KafkaBookmark;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsSpec;
import org.apache.kafka.clients.admin.ListOffsetsResult;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetAndTimestamp;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.connect.runtime.InternalSinkRecord;
import org.apache.kafka.connect.sink.SinkRecord;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks the brokers with an admin client, and with consumers that belong to no group. */
final class KafkaBrokers implements Brokers {
    private static final Logger LOG = LoggerFactory.getLogger(KafkaBrokers.class);
    private static final Duration READ_LIMIT = Duration.ofMillis(500);
    private static final Duration VALIDATE_LIMIT = Duration.ofSeconds(10);

    private final SinkConfig config;
    private final Admin admin;
    private final ExecutorService reading = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("tidewater-kafka-reader").daemon().factory());
    /** By isolation level. Owned by the reading thread, and made when they are first needed. */
    private final Map<String, KafkaConsumer<byte[], byte[]>> readers = new HashMap<>();

    KafkaBrokers(SinkConfig config) {
        this.config = config;
        Map<String, Object> settings = config.kafkaSettings();
        settings.putIfAbsent("request.timeout.ms", 10_000);
        settings.putIfAbsent("default.api.timeout.ms", settings.get("request.timeout.ms"));
        admin = Admin.create(settings);
    }

    /** @throws ConfigException if no broker answers */
    static void tryConnecting(SinkConfig config, Duration limit) {
        try (Admin admin = Admin.create(config.kafkaSettings())) {
            plain(admin.describeCluster(new DescribeClusterOptions().timeoutMs((int) limit.toMillis()))
                            .clusterId())
                    .join();
        } catch (KafkaException | CompletionException e) {
            throw new ConfigException("%s: the brokers cannot be used. %s"
                    .formatted(
                            SinkConfig.BOOTSTRAP,
                            requireNonNullElse(e.getCause(), e).getMessage()));
        }
    }

    @Override
    public Map<TopicPartition, CompletableFuture<Log>> describe(Set<TopicPartition> partitions) {
        var topics = admin.describeTopics(partitions.stream()
                        .map(TopicPartition::topic)
                        .distinct()
                        .toList())
                .topicNameValues();
        ListOffsetsResult starts = listOffsets(partitions, OffsetSpec.earliest());
        ListOffsetsResult ends = listOffsets(partitions, OffsetSpec.latest());
        return partitions.stream()
                .collect(toMap(
                        partition -> partition,
                        partition -> plain(requireNonNull(topics.get(partition.topic())))
                                .thenCompose(topic -> plain(starts.partitionResult(partition))
                                        .thenCombine(
                                                plain(ends.partitionResult(partition)),
                                                (start, end) -> new Log(
                                                        topic.topicId().toString(),
                                                        end.leaderEpoch().orElse(KafkaBookmark.NO_EPOCH),
                                                        start.offset(),
                                                        end.offset(),
                                                        replicasOf(partition, topic))))));
    }

    /** 0 if the broker that described the topic has not yet heard of the partition. */
    private static int replicasOf(TopicPartition partition, TopicDescription topic) {
        return partition.partition() < topic.partitions().size()
                ? topic.partitions().get(partition.partition()).replicas().size()
                : 0;
    }

    @Override
    public CompletableFuture<Optional<OffsetAndMetadata>> committed(TopicPartition partition) {
        var wanted = new ListConsumerGroupOffsetsSpec().topicPartitions(List.of(partition));
        return plain(admin.listConsumerGroupOffsets(Map.of(config.groupId(), wanted))
                        .partitionsToOffsetAndMetadata())
                .thenApply(offsets -> Optional.ofNullable(offsets.get(partition)));
    }

    @Override
    public CompletableFuture<Long> emptyUntil(TopicPartition partition, long offset) {
        return CompletableFuture.supplyAsync(() -> read(partition, offset), reading);
    }

    @Override
    public CompletableFuture<Boolean> wasTruncated(TopicPartition partition, int leaderEpoch, long offset) {
        return CompletableFuture.supplyAsync(
                () -> !isValid(partition, new OffsetAndMetadata(offset, Optional.of(leaderEpoch), "")), reading);
    }

    @Override
    public RawRecord originalOf(SinkRecord record) {
        // Connect's API does not show the epoch, and a transform can change the timestamp.
        return RawRecord.of(((InternalSinkRecord) record).context().original());
    }

    @Override
    public CompletableFuture<Optional<RawRecord>> firstFrom(TopicPartition partition, long offset) {
        return find(partition, consumer -> readFirst(consumer, partition, offset));
    }

    @Override
    public CompletableFuture<Optional<RawRecord>> firstLaterThan(TopicPartition partition, long timestamp) {
        return find(partition, consumer -> {
            OffsetAndTimestamp first = consumer.offsetsForTimes(
                            Map.of(partition, Math.max(0, timestamp + 1)), VALIDATE_LIMIT)
                    .get(partition);
            return Optional.ofNullable(first)
                    .flatMap(found -> readFirst(consumer, partition, found.offset()))
                    .filter(record -> record.timestamp() > timestamp);
        });
    }

    @Override
    public void close() {
        admin.close(Duration.ZERO);
        reading.execute(() -> readers.values().forEach(KafkaConsumer::close));
        reading.shutdown();
    }

    private KafkaConsumer<byte[], byte[]> readerOf(TopicPartition partition, String isolationLevel) {
        KafkaConsumer<byte[], byte[]> reader = readers.computeIfAbsent(isolationLevel, _ -> {
            Map<String, Object> settings = config.kafkaSettings();
            settings.remove("group.id");
            settings.put("group.protocol", "classic");
            settings.put("auto.offset.reset", "none");
            settings.put("allow.auto.create.topics", false);
            settings.put("max.poll.records", 1);
            settings.put("fetch.max.wait.ms", 50);
            settings.put("isolation.level", isolationLevel);
            return new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
        });
        reader.assign(List.of(partition));
        return reader;
    }

    private long read(TopicPartition partition, long offset) {
        KafkaConsumer<byte[], byte[]> consumer = readerOf(partition, config.isolationLevel());
        try {
            consumer.seek(partition, offset);
            List<ConsumerRecord<byte[], byte[]>> records =
                    consumer.poll(READ_LIMIT).records(partition);
            return records.isEmpty()
                    ? consumer.position(partition)
                    : records.getFirst().offset();
        } finally {
            consumer.unsubscribe();
        }
    }

    private CompletableFuture<Optional<RawRecord>> find(
            TopicPartition partition, Function<KafkaConsumer<byte[], byte[]>, Optional<RawRecord>> search) {
        return CompletableFuture.supplyAsync(
                () -> {
                    KafkaConsumer<byte[], byte[]> consumer =
                            readerOf(partition, IsolationLevel.READ_UNCOMMITTED.toString());
                    try {
                        return search.apply(consumer);
                    } catch (OffsetOutOfRangeException _) {
                        return Optional.empty();
                    } catch (AuthorizationException e) {
                        LOG.warn(
                                "The sink's own client may not read {}, so it can miss reused offsets: {}",
                                partition,
                                e.toString());
                        return Optional.empty();
                    } finally {
                        consumer.unsubscribe();
                    }
                },
                reading);
    }

    private static Optional<RawRecord> readFirst(
            KafkaConsumer<byte[], byte[]> consumer, TopicPartition partition, long offset) {
        consumer.seek(partition, offset);
        for (long polls = VALIDATE_LIMIT.dividedBy(READ_LIMIT); polls > 0; polls--) {
            List<ConsumerRecord<byte[], byte[]>> records =
                    consumer.poll(READ_LIMIT).records(partition);
            if (consumer.position(partition, READ_LIMIT) > offset) {
                return records.stream().findFirst().map(RawRecord::of);
            }
        }
        throw new TimeoutException("Offset %s of %s was not read in time".formatted(offset, partition));
    }

    /** A consumer checks a position against the end of its epoch, but only if it knows the leader when it seeks. */
    private boolean isValid(TopicPartition partition, OffsetAndMetadata position) {
        KafkaConsumer<byte[], byte[]> consumer = readerOf(partition, config.isolationLevel());
        try {
            consumer.endOffsets(List.of(partition), VALIDATE_LIMIT);
            consumer.seek(partition, position);
            consumer.position(partition, VALIDATE_LIMIT);
            return true;
        } catch (LogTruncationException _) {
            return false;
        } finally {
            consumer.unsubscribe();
        }
    }

    private ListOffsetsResult listOffsets(Set<TopicPartition> partitions, OffsetSpec which) {
        return admin.listOffsets(partitions.stream().collect(toMap(partition -> partition, _ -> which)));
    }

    private static <T> CompletableFuture<T> plain(KafkaFuture<T> future) {
        CompletableFuture<T> plain = new CompletableFuture<>();
        future.whenComplete((value, failure) -> {
            if (failure == null) {
                plain.complete(value);
            } else {
                plain.completeExceptionally(failure);
            }
        });
        return plain;
    }
}
