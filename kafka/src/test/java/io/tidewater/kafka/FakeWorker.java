package io.tidewater.kafka;

import static io.tidewater.kafka.FakeTopic.PARTITION;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.metrics.PluginMetrics;
import org.apache.kafka.connect.sink.ErrantRecordReporter;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTaskContext;

/** Runs a task as Connect does: a rewind takes effect at the next poll, and a consumer outside the log jumps to its start. */
final class FakeWorker implements SinkTaskContext {
    final TidewaterSinkTask task;
    final List<Long> reported = new ArrayList<>();
    /** Null for a connector without a dead-letter queue. */
    CompletableFuture<Void> deadLetter;

    String renamedTo = PARTITION.topic();
    boolean paused;
    long position;
    long nowMillis;

    private final FakeTopic topic;
    private Long rewind;
    private long consumed;
    private boolean inCall;

    FakeWorker(FakeTopic topic, FakeCluster cluster, Map<String, String> settings) {
        this.topic = topic;
        position = topic.committed == null ? topic.start : topic.committed.offset();
        consumed = position;
        task = new TidewaterSinkTask(_ -> cluster, _ -> topic, () -> nowMillis);
        task.initialize(this);
        call(() -> {
            task.start(settings(settings));
            task.open(List.of(PARTITION));
        });
    }

    static Map<String, String> settings(Map<String, String> own) {
        Map<String, String> all = new HashMap<>(
                Map.of("name", "sink", SinkConfig.ADDRESSES, "127.0.0.1:1", SinkConfig.BOOTSTRAP, "127.0.0.1:2"));
        all.put("consumer.override.isolation.level", "read_committed");
        all.putAll(Stack.CONVERTERS);
        all.putAll(own);
        return all;
    }

    /** Half a second passes. */
    void poll(int maxRecords) {
        nowMillis += 500;
        if (rewind != null) {
            position = rewind;
            consumed = rewind;
            rewind = null;
        }
        long read = consumed;
        List<SinkRecord> polled = new ArrayList<>();
        if (!paused) {
            position = position < topic.start || position > topic.end ? topic.start : position;
            for (var entry : topic.records.tailMap(position).entrySet().stream()
                    .limit(maxRecords)
                    .toList()) {
                position = entry.getKey() + 1;
                read = position;
                if (!entry.getValue().equals(FakeTopic.FILTERED)) {
                    var record =
                            new SinkRecord(PARTITION.topic(), 0, null, null, null, entry.getValue(), entry.getKey());
                    polled.add(record.newRecord(renamedTo, 0, null, null, null, record.value(), null));
                }
            }
            position = topic.records.ceilingKey(position) == null ? topic.end : position;
        }
        call(() -> task.put(polled));
        consumed = read;
    }

    void commit() {
        call(() -> {
            OffsetAndMetadata commit = task.preCommit(Map.of(PARTITION, new OffsetAndMetadata(consumed)))
                    .get(PARTITION);
            if (commit != null) {
                assertThat(commit.offset()).isLessThanOrEqualTo(consumed);
                topic.committed = commit;
            }
        });
    }

    void revoke() {
        commit();
        call(() -> task.close(List.of(PARTITION)));
    }

    private void call(Runnable call) {
        inCall = true;
        try {
            call.run();
        } finally {
            inCall = false;
        }
    }

    /** A context is not safe for threads. Here answers arrive between calls, so this catches a use from their callbacks. */
    private void requireTasksTurn() {
        if (!inCall) {
            throw new AssertionError("The context was used outside a call of the task");
        }
    }

    @Override
    public void offset(TopicPartition partition, long offset) {
        requireTasksTurn();
        rewind = offset;
    }

    @Override
    public void offset(Map<TopicPartition, Long> offsets) {
        offsets.forEach(this::offset);
    }

    @Override
    public void pause(TopicPartition... partitions) {
        requireTasksTurn();
        paused = true;
    }

    @Override
    public void resume(TopicPartition... partitions) {
        requireTasksTurn();
        paused = false;
    }

    @Override
    public ErrantRecordReporter errantRecordReporter() {
        return deadLetter == null
                ? null
                : (record, _) -> {
                    reported.add(record.originalKafkaOffset());
                    return deadLetter;
                };
    }

    @Override
    public Map<String, String> configs() {
        return Map.of();
    }

    @Override
    public void timeout(long millis) {}

    @Override
    public Set<TopicPartition> assignment() {
        return Set.of(PARTITION);
    }

    @Override
    public void requestCommit() {}

    @Override
    public PluginMetrics pluginMetrics() {
        throw new UnsupportedOperationException();
    }
}
