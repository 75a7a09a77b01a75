package io.tidewater.client;

import io.tidewater.core.Token;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.protocol.WriteAck;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Writes one source's batches to several partitions in turn, so that no one leader has to take them all. Each partition has a
 * {@link Producer} of its own, called a <em>lane</em>. Every batch is written exactly once, but batches in different lanes have no order,
 * and one may be written although an earlier one failed. That is why it is not the default. See journal/placing-by-weight.md.
 *
 * <p>Any thread may call.
 */
public final class SpreadProducer implements AutoCloseable {
    private final List<Producer> lanes;

    // Guarded by this.
    private int current = -1;
    private @Nullable Boolean numbered;

    SpreadProducer(Table table, ProducerOptions options, int laneCount) {
        if (laneCount < 1 || laneCount > table.partitionCount()) {
            throw new IllegalArgumentException("Table %s has %s partitions, so a producer can have 1 to that many lanes"
                    .formatted(table.name(), table.partitionCount()));
        }
        List<ProducerOptions> all = laneIds(table, options.id(), laneCount).stream()
                .map(options::withId)
                .toList();
        lanes = new ArrayList<>();
        try {
            all.forEach(lane -> lanes.add(table.producer(lane)));
        } catch (RuntimeException e) {
            closeLanes(e);
            throw e;
        }
    }

    /** They follow from the ID and the count, which they name, since another count would give the batches other lanes. */
    private static List<String> laneIds(Table table, String id, int laneCount) {
        List<String> ids = new ArrayList<>();
        Set<Integer> taken = new HashSet<>();
        for (int number = 0; ids.size() < laneCount; number++) {
            String laneId = id + "/" + laneCount + "/" + number;
            if (taken.add(table.partitionOf(laneId))) {
                ids.add(laneId);
            }
        }
        return ids;
    }

    /** For their IDs, partitions and status calls. */
    public List<Producer> lanes() {
        return List.copyOf(lanes);
    }

    /** Adds a row to the open batch, like {@link Producer#add}. The next batch takes the next lane. */
    public synchronized CompletableFuture<WriteAck> add(@Nullable Object... values) {
        requireNumbered(false);
        return (current >= 0 && lanes.get(current).hasOpenBatch() ? lanes.get(current) : nextLane()).add(values);
    }

    public synchronized CompletableFuture<WriteAck> send(ColumnBatch batch) {
        requireNumbered(false);
        return nextLane().send(batch);
    }

    /**
     * For a source that numbers its batches from 0, and can repeat them after a restart. An ID must be used in only this way, or never.
     * A failure shows in {@link #flush} and {@link #close}.
     *
     * @return false if this batch was sent before, also by an earlier holder of the ID
     */
    public synchronized boolean sendOnce(long number, ColumnBatch batch) {
        requireNumbered(true);
        if (number < 0 || number > firstUnsent()) {
            throw new IllegalArgumentException(
                    "Batch %s is out of turn: the next to send is %s".formatted(number, firstUnsent()));
        }
        if (number < firstUnsent()) {
            return false;
        }
        lanes.get((int) (number % lanes.size())).send(batch);
        return true;
    }

    /** The number from which a source resumes for {@link #sendOnce}. Some later batches may have been written already. */
    public synchronized long firstUnsent() {
        long first = Long.MAX_VALUE;
        for (int lane = 0; lane < lanes.size(); lane++) {
            first = Math.min(first, lanes.get(lane).nextSequence() * lanes.size() + lane);
        }
        return first;
    }

    /** Like {@link Producer#flush}, with one token for all lanes. */
    public CompletableFuture<Token> flush() {
        TokenSet tokens = new TokenSet();
        return CompletableFuture.allOf(lanes.stream()
                        .map(lane -> lane.flush().thenAccept(tokens::add))
                        .toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> tokens.token());
    }

    /** Waits for every lane, and throws if any batch has failed. */
    @Override
    public void close() {
        RuntimeException failure = closeLanes(null);
        if (failure != null) {
            throw failure;
        }
    }

    private @Nullable RuntimeException closeLanes(@Nullable RuntimeException earlier) {
        lanes.forEach(Producer::beginClosing);
        RuntimeException first = earlier;
        for (Producer lane : lanes) {
            try {
                lane.close();
            } catch (RuntimeException e) {
                first = first == null ? e : first;
            }
        }
        return first;
    }

    private Producer nextLane() {
        current = (current + 1) % lanes.size();
        return lanes.get(current);
    }

    private void requireNumbered(boolean isNumbered) {
        if (numbered != null && numbered != isNumbered) {
            throw new IllegalStateException("A producer's batches are either all sent by sendOnce, or none of them");
        }
        numbered = isNumbered;
    }
}
