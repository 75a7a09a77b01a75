package io.tidewater.log.replica;

import io.tidewater.core.Position;
import io.tidewater.spi.log.LogMark;
import io.tidewater.spi.log.PartitionState;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The changing form of a {@link PartitionState}: what a run of records leaves behind, apart from its rows. */
final class Ledger {
    private final int partition;
    private final LogMark from;
    private final Map<String, Producer> producers = new LinkedHashMap<>();
    private long[] epochEnds;
    private LogMark to;

    Ledger(PartitionState state) {
        partition = state.partition();
        from = state.from();
        to = state.to();
        epochEnds = state.epochEnds();
        state.producers().forEach(producer -> producers.put(producer.producer(), new Producer(producer)));
    }

    /** For a delta. */
    static Ledger startingAt(int partition, LogMark mark) {
        return new Ledger(new PartitionState(partition, mark, mark, new long[0], List.of()));
    }

    LogMark to() {
        return to;
    }

    void apply(LogRecord record) {
        if (!record.previous().equals(to)) {
            throw new IllegalStateException(
                    "A record of %s follows %s, not %s".formatted(record.partition(), record.previous(), to));
        }
        LogRecord.Origin origin = record.origin();
        switch (record.kind()) {
            case START -> closeEpoch();
            case FENCE -> producer(origin).fenced(origin);
            case ROWS -> {
                if (!origin.producer().isEmpty()) {
                    producer(origin).wrote(origin, record.position(), record.position() - to.position());
                }
            }
        }
        to = new LogMark(record.number(), record.position());
    }

    int producerCount() {
        return producers.size();
    }

    Producer copyOfProducer(String name) {
        Producer producer = producers.get(name);
        return producer == null ? new Producer() : new Producer(producer.toState(name));
    }

    /** Whether a position of a closed epoch lies within what is left of that epoch. */
    boolean survived(long position) {
        int found = Arrays.binarySearch(epochEnds, position);
        int next = found >= 0 ? found : -found - 1;
        return next < epochEnds.length && Position.epoch(epochEnds[next]) == Position.epoch(position);
    }

    PartitionState toState() {
        return new PartitionState(
                partition,
                from,
                to,
                epochEnds,
                producers.entrySet().stream()
                        .map(entry -> entry.getValue().toState(entry.getKey()))
                        .toList());
    }

    private void closeEpoch() {
        if (to.position() != Position.NONE) {
            epochEnds = Arrays.copyOf(epochEnds, epochEnds.length + 1);
            epochEnds[epochEnds.length - 1] = to.position();
        }
    }

    private Producer producer(LogRecord.Origin origin) {
        return producers.computeIfAbsent(origin.producer(), _ -> new Producer());
    }
}
