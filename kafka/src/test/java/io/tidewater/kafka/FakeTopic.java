package io.tidewater.kafka;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.connect.sink.SinkRecord;

/** One partition's log, and its group's commit. */
final class FakeTopic implements Brokers {
    static final TopicPartition PARTITION = new TopicPartition("readings", 0);

    /** Stands for a value that a transform drops. */
    static final Object FILTERED = "filtered";

    final NavigableMap<Long, Object> records = new TreeMap<>();
    String id = "first";
    int leaderEpoch;
    int replicas = 3;
    long start;
    long end;
    long nextTimestamp;
    OffsetAndMetadata committed;
    boolean answers = true;
    /** If not null, a leader that has been replaced answers with this. */
    Log stale;

    private final Map<Long, RawRecord> originals = new HashMap<>();
    private final NavigableMap<Integer, Long> epochStarts = new TreeMap<>();

    /** Each has its offset as its ID. */
    void appendRows(int count) {
        for (int row = 0; row < count; row++) {
            append(Map.of("id", end));
        }
    }

    void append(Object value) {
        originals.put(end, new RawRecord(end, leaderEpoch, nextTimestamp++));
        records.put(end++, value);
    }

    void removeBelow(long offset) {
        records.headMap(offset).clear();
        start = offset;
    }

    /** A new leader begins, which has the records below this offset. */
    void elect(long offset) {
        records.tailMap(offset).clear();
        end = offset;
        epochStarts.put(++leaderEpoch, offset);
    }

    /** All of Kafka is put back from a backup that ends here. */
    void putBack(int epoch, long offset) {
        records.tailMap(offset).clear();
        end = offset;
        epochStarts.tailMap(epoch, false).clear();
        leaderEpoch = epoch;
        committed = null;
    }

    @Override
    public CompletableFuture<Boolean> wasTruncated(TopicPartition partition, int epoch, long offset) {
        return completedFuture(
                epochStarts.tailMap(epoch, false).values().stream().anyMatch(first -> first < offset));
    }

    @Override
    public RawRecord originalOf(SinkRecord record) {
        return originals.get(record.originalKafkaOffset());
    }

    @Override
    public CompletableFuture<Optional<RawRecord>> firstFrom(TopicPartition partition, long offset) {
        return completedFuture(Optional.ofNullable(records.ceilingKey(offset))
                .filter(_ -> offset >= start)
                .map(originals::get));
    }

    @Override
    public CompletableFuture<Optional<RawRecord>> firstLaterThan(TopicPartition partition, long timestamp) {
        return completedFuture(records.keySet().stream()
                .map(originals::get)
                .filter(record -> record.timestamp() > timestamp)
                .findFirst());
    }

    /** Leaves no record in this range, as compaction or the markers of transactions do. */
    void clear(long from, long until) {
        records.subMap(from, until).clear();
    }

    void makeAgain() {
        records.clear();
        id = "second";
        start = 0;
        end = 0;
        committed = null;
    }

    @Override
    public Map<TopicPartition, CompletableFuture<Log>> describe(Set<TopicPartition> partitions) {
        Map<TopicPartition, CompletableFuture<Log>> logs = new HashMap<>();
        logs.put(
                PARTITION,
                answers
                        ? completedFuture(
                                Objects.requireNonNullElse(stale, new Log(id, leaderEpoch, start, end, replicas)))
                        : CompletableFuture.failedFuture(new TimeoutException()));
        return logs;
    }

    @Override
    public CompletableFuture<Optional<OffsetAndMetadata>> committed(TopicPartition partition) {
        return completedFuture(Optional.ofNullable(committed));
    }

    @Override
    public CompletableFuture<Long> emptyUntil(TopicPartition partition, long offset) {
        return completedFuture(Objects.requireNonNullElse(records.ceilingKey(offset), end));
    }

    @Override
    public void close() {}
}
