package io.tidewater.check.rule;

import io.tidewater.check.history.Batch;
import io.tidewater.check.history.Digest;
import io.tidewater.check.history.Entry;
import io.tidewater.check.history.Event.Listing;
import io.tidewater.check.history.Placed;
import io.tidewater.check.history.Receipt;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Every partition's log in one era, as the listings showed it. It is not trusted: the rules hold it against what was
 * sent and acknowledged, and hold every other answer against it.
 */
final class Ledger {
    /** A batch, with the digests of all that comes before it. */
    private record Line(Placed placed, Digest before, Digest markedBefore) {
        Digest upTo(long position, boolean markedOnly) {
            return (markedOnly ? markedBefore : before)
                    .plus(placed.batch().digest(placed.first(), position, markedOnly));
        }
    }

    private final List<TreeMap<Long, Line>> logs = new ArrayList<>();
    private final Map<Long, Placed> byBatch = new HashMap<>();
    private final List<Placed> listed = new ArrayList<>();
    private final int era;
    private long completeMicros = -1;

    Ledger(int era, int partitions) {
        this.era = era;
        Stream.generate(TreeMap<Long, Line>::new).limit(partitions).forEach(logs::add);
    }

    void add(Listing listing) {
        for (Placed placed : listing.batches()) {
            int partition = placed.partition();
            Line line = new Line(placed, upTo(partition, placed.first(), false), upTo(partition, placed.first(), true));
            logs.get(partition).put(placed.first(), line);
            byBatch.putIfAbsent(placed.batch().id(), placed);
            listed.add(placed);
        }
        if (listing.complete()) {
            completeMicros = listing.call().startMicros();
        }
    }

    int era() {
        return era;
    }

    int partitions() {
        return logs.size();
    }

    boolean isComplete() {
        return completeMicros >= 0;
    }

    /**
     * Whether it must hold all that was replicated by the time of this entry. That fails only for the last moments
     * before all disks were lost or the history ends.
     */
    boolean covers(Entry entry) {
        return entry.micros() <= completeMicros;
    }

    /** In order within each partition. */
    List<Placed> batches() {
        return listed;
    }

    @Nullable
    Placed find(Batch batch) {
        return byBatch.get(batch.id());
    }

    boolean holds(Receipt receipt) {
        Placed placed = at(receipt.partition(), receipt.position());
        return placed != null && placed.batch().equals(receipt.batch()) && placed.last() == receipt.position();
    }

    /** The batch with a row at this position. */
    @Nullable
    Placed at(int partition, long position) {
        var entry = logs.get(partition).floorEntry(position);
        return entry != null && entry.getValue().placed().last() >= position
                ? entry.getValue().placed()
                : null;
    }

    /** Whether a position is that of a row, or one that needs none: 0, or the start of an epoch. */
    boolean knows(int partition, long position) {
        return (int) position == 0 || at(partition, position) != null;
    }

    /** A cut from before a restore can be lost and still be known, if it names the start of an epoch. */
    boolean knows(long[] cut) {
        return IntStream.range(0, partitions()).allMatch(partition -> knows(partition, cut[partition]));
    }

    boolean hasSameRows(long[] one, long[] other) {
        return IntStream.range(0, partitions())
                .allMatch(partition ->
                        upTo(partition, one[partition], false).equals(upTo(partition, other[partition], false)));
    }

    /** Of the rows that were <em>sent</em> in the batches up to this position. */
    Digest upTo(int partition, long position, boolean markedOnly) {
        var entry = logs.get(partition).floorEntry(position);
        return entry == null ? Digest.EMPTY : entry.getValue().upTo(position, markedOnly);
    }
}
