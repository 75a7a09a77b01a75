package io.tidewater.log.replica;

import io.tidewater.core.Position;
import io.tidewater.spi.log.LogMark;
import io.tidewater.spi.log.PartitionState;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A {@link PartitionState} that records are applied to one by one: the states of the producers, and where each epoch
 * ended.
 */
final class MutablePartitionState {
    final ProducerStateManager producers;

    private final int partition;
    private final LogMark from;
    private long[] epochEnds;
    private LogMark to;

    MutablePartitionState(PartitionState state, @Nullable ProducerPages pages) {
        producers = new ProducerStateManager(pages);
        partition = state.partition();
        from = state.from();
        to = state.to();
        epochEnds = state.epochEnds();
        state.producers().forEach(producers::add);
    }

    /** For a delta. */
    static MutablePartitionState startingAt(int partition, LogMark mark) {
        return new MutablePartitionState(PartitionState.at(partition, mark), null);
    }

    LogMark to() {
        return to;
    }

    /** All records of a log are of one incarnation, since a restore starts from the catalog. */
    void apply(LogRecord record, long incarnation) {
        if (!record.previous().equals(to)) {
            throw new IllegalStateException(
                    "A record of %s follows %s, not %s".formatted(record.partition(), record.previous(), to));
        }
        LogRecord.Origin origin = record.origin();
        switch (record.kind()) {
            case START -> closeEpoch();
            case FENCE -> producer(origin).fenced(origin, incarnation);
            case TENURES -> producer(origin).archived(origin, record.tenures());
            case ROWS -> {
                if (!origin.producer().isEmpty()) {
                    producer(origin).wrote(origin, incarnation, record.position(), record.position() - to.position());
                }
            }
        }
        to = new LogMark(record.number(), record.position());
    }

    void apply(PartitionState delta) {
        PartitionState joined = new PartitionState(partition, from, to, epochEnds, List.of())
                .followedBy(delta.withProducers(List.of()));
        to = joined.to();
        epochEnds = joined.epochEnds();
        delta.producers().forEach(producers::add);
    }

    /** Whether a position of a closed epoch lies within what is left of that epoch. */
    boolean survived(long position) {
        int found = Arrays.binarySearch(epochEnds, position);
        int next = found >= 0 ? found : -found - 1;
        return next < epochEnds.length && Position.epoch(epochEnds[next]) == Position.epoch(position);
    }

    /** The last row before a start record that it has applied, or {@link Position#NONE}. */
    long lastRowBefore(long start) {
        return Arrays.stream(epochEnds)
                .filter(end -> end < start && !Position.isStart(end))
                .max()
                .orElse(Position.NONE);
    }

    /** It leaves out the producers that have been spilled to pages. */
    PartitionState toState() {
        return new PartitionState(partition, from, to, epochEnds, producers.onHeap());
    }

    private void closeEpoch() {
        if (to.position() != Position.NONE) {
            epochEnds = Arrays.copyOf(epochEnds, epochEnds.length + 1);
            epochEnds[epochEnds.length - 1] = to.position();
        }
    }

    private ProducerStateEntry producer(LogRecord.Origin origin) {
        return producers.toChange(origin.producer());
    }
}
