package io.tidewater.lake.format;

import io.tidewater.spi.log.PartitionState;
import io.tidewater.spi.log.ProducerState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Merges the partition states of many commits into one checkpoint. It adds up the deltas on the heap, while the
 * checkpoint need not fit there. A checkpoint is a series of slices, which list the producers in the order of partition
 * and name. The first also has every partition's end and epoch ends.
 */
public final class StateMerger {
    private record Name(int partition, String producer) {
        static final Comparator<Name> ORDER =
                Comparator.comparingInt(Name::partition).thenComparing(Name::producer);
    }

    /** By partition, all but the producers. */
    private final Map<Integer, PartitionState> spans = new TreeMap<>();

    private final NavigableMap<Name, ProducerState> producers = new TreeMap<>(Name.ORDER);
    private long heapBytes;

    /** An estimate, which is above the size of their encoding. */
    public long heapBytes() {
        return heapBytes;
    }

    public void add(List<PartitionState> deltas) {
        for (PartitionState delta : deltas) {
            spans.merge(delta.partition(), delta.withProducers(List.of()), PartitionState::followedBy);
            delta.producers().forEach(producer -> add(new Name(delta.partition(), producer.producer()), producer));
        }
    }

    /** One delta for each partition. */
    public List<PartitionState> deltas() {
        return attach(spans, producers);
    }

    /** Hands out the slices of the checkpoint that an earlier one and these deltas add up to. It uses the deltas up. */
    public void mergeInto(
            Iterator<List<PartitionState>> slices, long sliceHeapBytes, Consumer<List<PartitionState>> out) {
        StateMerger merged = new StateMerger();
        boolean first = true;
        do {
            merged.add(slices.hasNext() ? slices.next() : List.of(), first);
            if (first) {
                merged.add(List.copyOf(spans.values()));
                first = false;
            }
            NavigableMap<Name, ProducerState> due = !slices.hasNext()
                    ? producers
                    : merged.producers.isEmpty()
                            ? new TreeMap<>(Name.ORDER)
                            : producers.headMap(merged.producers.lastKey(), true);
            due.forEach(merged::add);
            due.clear();
            while (merged.heapBytes > sliceHeapBytes) {
                out.accept(merged.takeSlice(sliceHeapBytes));
            }
        } while (slices.hasNext());
        out.accept(merged.takeSlice(Long.MAX_VALUE));
    }

    private void add(List<PartitionState> slice, boolean first) {
        if (first) {
            add(slice);
        } else {
            slice.forEach(state -> state.producers()
                    .forEach(producer -> add(new Name(state.partition(), producer.producer()), producer)));
        }
    }

    private void add(Name name, ProducerState change) {
        ProducerState earlier = producers.get(name);
        ProducerState later = earlier == null ? change : earlier.followedBy(change);
        producers.put(name, later);
        heapBytes += heapBytes(later) - (earlier == null ? 0 : heapBytes(earlier));
    }

    /** Afterwards every span is empty, and lies at its end. */
    private List<PartitionState> takeSlice(long maxHeapBytes) {
        NavigableMap<Name, ProducerState> taken = new TreeMap<>(Name.ORDER);
        for (long before = heapBytes; !producers.isEmpty() && before - heapBytes < maxHeapBytes; ) {
            Map.Entry<Name, ProducerState> next = producers.pollFirstEntry();
            taken.put(next.getKey(), next.getValue());
            heapBytes -= heapBytes(next.getValue());
        }
        List<PartitionState> slice = attach(spans, taken);
        spans.replaceAll((partition, span) -> PartitionState.at(partition, span.to()));
        return slice;
    }

    private static List<PartitionState> attach(
            Map<Integer, PartitionState> spans, NavigableMap<Name, ProducerState> producers) {
        List<PartitionState> states = new ArrayList<>();
        spans.forEach((partition, span) -> {
            var own = producers.subMap(new Name(partition, ""), new Name(partition + 1, ""));
            if (!own.isEmpty() || !span.from().equals(span.to())) {
                states.add(span.withProducers(List.copyOf(own.values())));
            }
        });
        return states;
    }

    private static long heapBytes(ProducerState producer) {
        return 192
                + 3L * producer.producer().length()
                + (long) Long.BYTES * producer.batches().length
                + 48L * producer.tenures().size();
    }
}
