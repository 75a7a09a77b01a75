package io.tidewater.log.replica;

import java.util.Collection;
import java.util.Comparator;

/** How much heap a node's producers may take. Owned by the log's thread. */
public final class ProducerBudget {
    /** A snapshot holds those on the heap, and must fit in one message at up to 2,400 bytes for each. */
    private static final int MAX_FOR_ONE_REPLICA = 23_552;

    /** Writing more producer pages than this in one step would show in acknowledgments. */
    private static final int PAGES_PER_STEP = 32;

    private final long maxOnHeap;
    private final long pageBytes;
    private long onHeap;
    private long pages;

    public ProducerBudget(long maxOnHeap, long pageBytes) {
        this.maxOnHeap = maxOnHeap;
        this.pageBytes = pageBytes;
    }

    public long onHeap() {
        return onHeap;
    }

    /**
     * Makes room ahead of need, at the cost of the replica that holds the most. Otherwise producers that are long gone would
     * keep the budget, and the replicas that are being written would spill on every commit.
     */
    public void step(Collection<Replica> replicas) {
        if (isCrowded()) {
            replicas.stream()
                    .max(Comparator.comparingInt(Replica::producersOnHeap))
                    .ifPresent(largest -> {
                        int left = PAGES_PER_STEP;
                        while (left > 0 && isCrowded() && largest.spillSome()) {
                            left--;
                        }
                    });
        }
    }

    boolean isExceeded(int inOneReplica) {
        return onHeap > maxOnHeap || inOneReplica > MAX_FOR_ONE_REPLICA;
    }

    /**
     * Each producer page takes about 150 bytes of heap. So the more there are, the larger they get before they split.
     */
    long maxPageBytes() {
        return pageBytes << Math.min(10, pages / Math.max(1_024, maxOnHeap / 4));
    }

    void count(int moreOnHeap, int morePages) {
        onHeap += moreOnHeap;
        pages += morePages;
    }

    private boolean isCrowded() {
        return onHeap > maxOnHeap - maxOnHeap / 8;
    }
}
