package io.tidewater.lake.testing;

import io.tidewater.core.Position;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.spi.log.HotBatch;
import io.tidewater.spi.log.HotRows;
import io.tidewater.spi.log.LogMark;
import io.tidewater.spi.log.PartitionState;
import io.tidewater.spi.log.ProducerState;
import io.tidewater.spi.log.UnsealedRecords;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** The replicated logs of one table. Every record is replicated at once, and each partition has one producer. */
public final class FakeLog {
    private record Entry(PartitionState delta, @Nullable HotBatch batch) {}

    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    private final List<List<Entry>> partitions = new ArrayList<>();
    private final PartitionState[] states;
    private final List<Row> rows = new ArrayList<>();

    public FakeLog(int partitionCount) {
        states = new PartitionState[partitionCount];
        for (int partition = 0; partition < partitionCount; partition++) {
            partitions.add(new ArrayList<>());
            states[partition] = PartitionState.empty(partition);
            startEpoch(partition);
        }
    }

    /** The listener hears of each record without rows. */
    void onRecord(Runnable listener) {
        listeners.add(listener);
    }

    public synchronized void startEpoch(int partition) {
        long last = states[partition].to().position();
        long[] ends = last == Position.NONE ? new long[0] : new long[] {last};
        add(partition, Position.of(Position.epoch(last) + 1, 0), ends, List.of(), null);
        listeners.forEach(Runnable::run);
    }

    /** Adds a record that moves no position. */
    public synchronized void fence(int partition) {
        ProducerState old = producer(partition);
        ProducerState fenced = new ProducerState(old.producer(), old.generation() + 1, old.nextSequence(), new long[0]);
        add(partition, states[partition].to().position(), new long[0], List.of(fenced), null);
        listeners.forEach(Runnable::run);
    }

    /** Writes one row for each time, with its position as its key. */
    public synchronized void write(int partition, long... timesMicros) {
        long first = states[partition].to().position() + 1;
        BatchBuilder batch = new BatchBuilder(List.of(Tables.KEY, new Column(4, "ts", ColumnType.BIGINT, true)));
        for (int row = 0; row < timesMicros.length; row++) {
            batch.addRow(first + row, timesMicros[row]);
            rows.add(new Row(partition, first + row, first + row, timesMicros[row]));
        }
        long last = first + timesMicros.length - 1;
        ProducerState old = producer(partition);
        long[] remembered = {last, timesMicros.length, Arrays.hashCode(timesMicros)};
        add(
                partition,
                last,
                new long[0],
                List.of(new ProducerState(old.producer(), old.generation(), old.nextSequence() + 1, remembered)),
                new HotBatch(partition, first, batch.build(), 0, timesMicros.length));
    }

    public synchronized List<Row> rowsWithin(long[] boundary) {
        return rows.stream()
                .filter(row -> row.position() <= boundary[row.partition()])
                .toList();
    }

    public synchronized List<PartitionState> states() {
        return List.of(states);
    }

    public synchronized List<LogMark> ends() {
        return Arrays.stream(states).map(PartitionState::to).toList();
    }

    /** The whole state of a partition after some of its records. */
    public synchronized PartitionState stateAt(int partition, long recordNumber) {
        return partitions.get(partition).subList(0, (int) recordNumber).stream()
                .map(Entry::delta)
                .reduce(PartitionState.empty(partition), PartitionState::followedBy);
    }

    public synchronized long bytesAfter(int partition, LogMark mark) {
        return after(partition, mark).stream()
                .mapToLong(entry ->
                        entry.batch() == null ? 0 : entry.batch().batch().sizeBytes())
                .sum();
    }

    /** The records after these marks, by partition. {@code onClose} runs when they are closed. */
    public synchronized UnsealedRecords take(Map<Integer, LogMark> marks, long maxBytes, Runnable onClose) {
        List<PartitionState> deltas = new ArrayList<>();
        List<HotBatch> batches = new ArrayList<>();
        PositionRanges.Builder ranges = new PositionRanges.Builder();
        new TreeMap<>(marks).forEach((partition, mark) -> {
            PartitionState delta = new PartitionState(partition, mark, mark, new long[0], List.of());
            long bytes = 0;
            for (Entry entry : after(partition, mark)) {
                if (bytes > maxBytes / marks.size()) {
                    break;
                }
                delta = delta.followedBy(entry.delta());
                if (entry.batch() != null) {
                    batches.add(entry.batch());
                    bytes += entry.batch().batch().sizeBytes();
                }
            }
            if (!delta.to().equals(mark)) {
                deltas.add(delta);
                ranges.add(partition, mark.position(), delta.to().position());
            }
        });
        return new UnsealedRecords(deltas, new Taken(ranges.build(), batches, onClose));
    }

    private record Taken(PositionRanges covered, List<HotBatch> batches, Runnable onClose) implements HotRows {
        @Override
        public void close() {
            onClose.run();
        }
    }

    private List<Entry> after(int partition, LogMark mark) {
        List<Entry> entries = partitions.get(partition);
        return entries.subList((int) mark.recordNumber(), entries.size());
    }

    private ProducerState producer(int partition) {
        return states[partition].producers().stream()
                .findFirst()
                .orElse(new ProducerState("producer-" + partition, 0, 0, new long[0]));
    }

    private void add(
            int partition, long position, long[] epochEnds, List<ProducerState> producers, @Nullable HotBatch batch) {
        LogMark from = states[partition].to();
        PartitionState delta = new PartitionState(
                partition, from, new LogMark(from.recordNumber() + 1, position), epochEnds, producers);
        partitions.get(partition).add(new Entry(delta, batch));
        states[partition] = states[partition].followedBy(delta);
    }
}
