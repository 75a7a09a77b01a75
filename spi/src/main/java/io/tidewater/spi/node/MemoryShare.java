package io.tidewater.spi.node;

/**
 * Everything that a node keeps in proportion to {@code node.memory}, each with its ceiling. {@link MemoryPlan} sums them. A
 * share for requests still lets one of the largest size through when it is smaller than that.
 */
public enum MemoryShare {
    HTTP_BODIES(16, Place.NATIVE),
    POSTGRES_MESSAGES(24, Place.NATIVE),
    WAITING_WRITES(32, Place.HEAP),
    LOG_QUEUE(32, Place.HEAP),
    /** Writes that have left the fair queue, and so are in the log's. */
    WRITE_WINDOW(64, Place.COUNTED_ELSEWHERE),
    LOG_INDEXES(20, Place.HEAP),
    PRODUCERS(32, Place.HEAP),
    MAPPED_LOG(1, Place.PAGE_CACHE),
    /** The part of the mapped log that one copy of a backlog reads at once. */
    BACKLOG_STRETCH(64, Place.COUNTED_ELSEWHERE),
    FILE_FETCHES(48, Place.HEAP),
    FILE_FOOTERS(64, Place.HEAP),
    /** The thirds of the {@link MemoryPool}, which also lends to spools and to rows that wait for their readers. */
    POOL_FOR_BACKGROUND(32, Place.HEAP),
    POOL_FOR_REQUESTS(32, Place.HEAP),
    POOL_FOR_EITHER(32, Place.HEAP),
    HOT_KEYS(32, Place.HEAP),
    MIRRORS(16, Place.HEAP),
    KEPT_ROLLUPS(256, Place.HEAP),
    REPEATED_ROLLUPS(512, Place.HEAP),
    UNSAVED_PIECES(8, Place.NATIVE),
    /** On the heap, and only on a node that resolves a table's primary key. Its unsaved pieces then get that much less. */
    RESOLVERS(16, Place.COUNTED_ELSEWHERE),
    /** Likewise, on every node of a cluster that has a primary key or a DELETE. */
    DELETION_VECTORS(128, Place.COUNTED_ELSEWHERE);

    enum Place {
        HEAP,
        /** Network buffers and arenas. */
        NATIVE,
        /** The system takes it back when it needs to, so it is left out of the sum. */
        PAGE_CACHE,
        COUNTED_ELSEWHERE
    }

    private final int divisor;
    private final Place place;

    MemoryShare(int divisor, Place place) {
        this.divisor = divisor;
        this.place = place;
    }

    long of(long nodeBytes) {
        return nodeBytes / divisor;
    }

    Place place() {
        return place;
    }
}
