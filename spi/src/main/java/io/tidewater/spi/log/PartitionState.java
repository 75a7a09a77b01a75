package io.tidewater.spi.log;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * All that the records of a partition in {@code (from, to]} leave behind, apart from their rows. With {@code from} at
 * {@link LogMark#START} it is the whole state; otherwise it is a delta.
 *
 * @param epochEnds in rising order, the last surviving position of each epoch that a start record in the range closed.
 *     An epoch below the current one that is not listed lost everything
 * @param producers those that the range changed
 */
public record PartitionState(int partition, LogMark from, LogMark to, long[] epochEnds, List<ProducerState> producers) {
    public static PartitionState empty(int partition) {
        return at(partition, LogMark.START);
    }

    /** A delta that changes nothing. */
    public static PartitionState at(int partition, LogMark mark) {
        return new PartitionState(partition, mark, mark, new long[0], List.of());
    }

    public PartitionState withProducers(List<ProducerState> others) {
        return new PartitionState(partition, from, to, epochEnds, others);
    }

    /** Deltas that add up to this one. All but the first only bring more producers. */
    public List<PartitionState> pieces(int maxProducers) {
        List<PartitionState> pieces = new ArrayList<>();
        for (int first = 0; first == 0 || first < producers.size(); first += maxProducers) {
            pieces.add((first == 0 ? this : at(partition, to))
                    .withProducers(producers.subList(first, Math.min(first + maxProducers, producers.size()))));
        }
        return pieces;
    }

    public PartitionState followedBy(PartitionState delta) {
        if (delta.partition != partition || !delta.from.equals(to)) {
            throw new IllegalStateException("Partition %s ends at %s, but the delta for %s starts at %s"
                    .formatted(partition, to, delta.partition, delta.from));
        }
        long[] ends = Arrays.copyOf(epochEnds, epochEnds.length + delta.epochEnds.length);
        System.arraycopy(delta.epochEnds, 0, ends, epochEnds.length, delta.epochEnds.length);
        Map<String, ProducerState> merged = new LinkedHashMap<>();
        producers.forEach(state -> merged.put(state.producer(), state));
        delta.producers.forEach(state -> merged.merge(state.producer(), state, ProducerState::followedBy));
        return new PartitionState(partition, from, delta.to, ends, List.copyOf(merged.values()));
    }
}
