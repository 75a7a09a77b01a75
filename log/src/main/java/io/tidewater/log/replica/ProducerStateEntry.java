package io.tidewater.log.replica;

import static io.tidewater.spi.log.ProducerState.REMEMBERED_BATCHES;

import io.tidewater.core.batch.BatchIdentity;
import io.tidewater.spi.log.OriginalBatch;
import io.tidewater.spi.log.ProducerState;
import io.tidewater.spi.log.Tenure;
import java.util.Arrays;
import java.util.List;

/**
 * What a partition remembers of one producer, by which it recognizes a retried batch: the next sequence, the
 * generation, and the position, row count and checksum of its last batches. It is the mutable form of a
 * {@link ProducerState}.
 */
public final class ProducerStateEntry {
    private int generation;
    private long nextSequence;
    private List<Tenure> tenures = List.of();
    private String bookmark = "";

    /** Position, rows and checksum of each batch. Once it is full it is a ring that starts at {@link #oldest}. */
    private long[] batches = {};

    private int oldest;
    private int count;

    public ProducerStateEntry() {}

    public ProducerStateEntry(ProducerState state) {
        generation = state.generation();
        nextSequence = state.nextSequence();
        tenures = state.tenures();
        bookmark = state.bookmark();
        count = Math.min(state.batches().length / 3, REMEMBERED_BATCHES);
        batches = Arrays.copyOfRange(state.batches(), state.batches().length - 3 * count, state.batches().length);
    }

    public int generation() {
        return generation;
    }

    public long nextSequence() {
        return nextSequence;
    }

    public String bookmark() {
        return bookmark;
    }

    /** The tenure that wrote a sequence, or that would write it now. */
    public Tenure tenureOf(long sequence) {
        for (Tenure tenure : tenures.reversed()) {
            if (tenure.firstSequence() <= sequence) {
                return tenure;
            }
        }
        return Tenure.FIRST;
    }

    /** The latest ones, oldest first. */
    public List<Tenure> tenures() {
        return tenures;
    }

    /** Generation 0 needs none until the cluster is restored, which keeps the many producers that never open their ID small. */
    public boolean beginsTenure(LogRecord.Origin origin, long incarnation) {
        return (origin.generation() > 0 || incarnation > 1)
                && (tenures.isEmpty() ? Tenure.FIRST : tenures.getLast()).precedes(origin.generation(), incarnation);
    }

    /** Who made the latest generation, or 0 if that is not known. */
    public int holder() {
        return tenureOf(nextSequence).holder();
    }

    public boolean remembers(long sequence) {
        return sequence < nextSequence && sequence >= nextSequence - count;
    }

    /** For a sequence that was written: its last position, or that of a later batch if it is too old to remember. */
    public long positionCovering(long sequence) {
        return batches[slot(Math.max(sequence, nextSequence - count))];
    }

    /** Whether a remembered batch was sent as this one was. */
    public boolean matches(long sequence, BatchIdentity sent) {
        int slot = slot(sequence);
        return batches[slot + 1] == sent.rows() && (int) batches[slot + 2] == sent.checksum();
    }

    /** For a sequence that is remembered. */
    public OriginalBatch original(long sequence) {
        int slot = slot(sequence);
        return new OriginalBatch(batches[slot], (int) batches[slot + 1], (int) batches[slot + 2]);
    }

    public void wrote(LogRecord.Origin origin, long incarnation, long position, long rows) {
        if (count == REMEMBERED_BATCHES) {
            oldest = (oldest + 1) % REMEMBERED_BATCHES;
        } else if (3 * count++ == batches.length) {
            batches = Arrays.copyOf(batches, 3 * Math.min(2 * count - 1, REMEMBERED_BATCHES));
        }
        enter(origin, incarnation, 0);
        if (!origin.bookmark().isEmpty()) {
            bookmark = origin.bookmark();
        }
        nextSequence = origin.sequence() + 1;
        int slot = slot(origin.sequence());
        batches[slot] = position;
        batches[slot + 1] = rows;
        batches[slot + 2] = origin.checksum();
    }

    public void fenced(LogRecord.Origin origin, long incarnation) {
        enter(origin, incarnation, origin.checksum());
        nextSequence = origin.sequence();
    }

    /** Makes this a page of another producer's tenures, which end before the origin's sequence. */
    public void archived(LogRecord.Origin origin, List<Tenure> page) {
        generation = origin.generation();
        nextSequence = origin.sequence();
        tenures = page;
    }

    /** An estimate of the bytes that it wrote in the records after this one. */
    double bytesAfter(long after, RecordIndex index) {
        long last = index.lastNumber();
        long bytes = 0;
        long oldest = last;
        long sequence = nextSequence - 1;
        for (; remembers(sequence); sequence--) {
            oldest = index.numberHolding(positionCovering(sequence));
            if (oldest <= after || oldest > last) {
                return bytes;
            }
            bytes += index.sizeBytes(oldest - 1, oldest);
        }
        // Its earlier batches are taken to have had the same share of the records.
        return sequence < 0 ? bytes : (double) bytes * (last - after) / (last - oldest + 1);
    }

    ProducerState toState(String name) {
        long[] ordered = new long[3 * count];
        System.arraycopy(batches, 3 * oldest, ordered, 0, 3 * (count - oldest));
        System.arraycopy(batches, 0, ordered, 3 * (count - oldest), 3 * oldest);
        return new ProducerState(name, generation, nextSequence, ordered, tenures, bookmark);
    }

    private void enter(LogRecord.Origin origin, long incarnation, int holder) {
        if (beginsTenure(origin, incarnation)) {
            generation = origin.generation();
            tenures = Tenure.join(
                    tenures, List.of(new Tenure(generation, incarnation, holder, origin.sequence(), false)));
        }
    }

    private int slot(long sequence) {
        return 3 * ((oldest + count - (int) (nextSequence - sequence)) % REMEMBERED_BATCHES);
    }
}
