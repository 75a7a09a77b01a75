package io.tidewater.kafka;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toMap;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsSpec;
import org.apache.kafka.clients.admin.ListOffsetsResult;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.jspecify.annotations.Nullable;

/** Asks the brokers with an admin client, and with a consumer that belongs to no group. */
final class KafkaBrokers implements Brokers {
    private static final Duration READ_LIMIT = Duration.ofMillis(500);

    private final SinkConfig config;
    private final Admin admin;
    private final ExecutorService reading = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("tidewater-kafka-reader").daemon().factory());
    /** Owned by the reading thread, and made when it is first needed. */
    private @Nullable KafkaConsumer<byte[], byte[]> reader;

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
                                                        topic.topicId().toString(), start.offset(), end.offset())))));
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
    public void close() {
        admin.close(Duration.ZERO);
        reading.execute(() -> Optional.ofNullable(reader).ifPresent(KafkaConsumer::close));
        reading.shutdown();
    }

    private long read(TopicPartition partition, long offset) {
        if (reader == null) {
            Map<String, Object> settings = config.kafkaSettings();
            settings.remove("group.id");
            settings.put("auto.offset.reset", "none");
            settings.put("allow.auto.create.topics", false);
            settings.put("max.poll.records", 1);
            settings.put("fetch.max.wait.ms", 50);
            settings.put("isolation.level", config.consumerSetting("isolation.level", "read_uncommitted"));
            reader = new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
        }
        reader.assign(List.of(partition));
        try {
            reader.seek(partition, offset);
            List<ConsumerRecord<byte[], byte[]>> records =
                    reader.poll(READ_LIMIT).records(partition);
            return records.isEmpty()
                    ? reader.position(partition)
                    : records.getFirst().offset();
        } finally {
            reader.unsubscribe();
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
