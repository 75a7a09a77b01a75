package io.tidewater.spi.node;

/**
 * Everything that a node keeps in proportion to {@code node.memory}, each with its ceiling. {@link MemoryPlan} sums them. A
 * request that is larger than its share needs the {@link Overdraft}.
 */
public enum MemoryShare {
    HTTP_BODIES(16, Place.NATIVE),
    UNREAD_ANSWERS(24, Place.NATIVE),
    /** Messages to and from other nodes. The rest wait in files. */
    PEER_FRAMES(40, Place.NATIVE),
    WAITING_WRITES(32, Place.HEAP),
    /** Writes that have left the fair queue. */
    WRITE_WINDOW(64, Place.HEAP),
    /** They have the half of {@link #WAITING_WRITES} that floods leave. */
    WRITES_AT_RECOVERIES(64, Place.COUNTED_ELSEWHERE),
    /** All writes come to the log's queue through that window. */
    LOG_QUEUE(32, Place.COUNTED_ELSEWHERE),
    LOG_INDEXES(64, Place.HEAP),
    PRODUCERS(64, Place.HEAP),
    MAPPED_LOG(1, Place.PAGE_CACHE),
    /** The part of the mapped log that one copy of a backlog reads at once. */
    BACKLOG_STRETCH(64, Place.COUNTED_ELSEWHERE),
    FILE_FETCHES(64, Place.HEAP),
    FILE_FOOTERS(64, Place.SOFT),
    /** The parsed manifests that stay with the tables' newest versions. */
    MANIFESTS(128, Place.HEAP),
    /** Other parsed manifests, unless their setting says otherwise. */
    MANIFEST_CACHE(21, Place.SOFT),
    /** The largest saved version that is read back. What is parsed from it goes into that cache. */
    SAVED_VERSION(32, Place.COUNTED_ELSEWHERE),
    /** The thirds of the {@link MemoryPool}, which also lends to spools, to views' reads and to rows that wait for their readers. */
    POOL_FOR_BACKGROUND(32, Place.HEAP),
    POOL_FOR_REQUESTS(32, Place.HEAP),
    POOL_FOR_EITHER(32, Place.HEAP),
    POSTGRES_CONNECTIONS(128, Place.POOL),
    PAUSED_STATEMENTS(256, Place.POOL),
    /** Native clients' waits and status calls. */
    WAITING_CALLS(1024, Place.POOL),
    /** All nodes' waits for a stage, at the partitions' leader. */
    WAITS_AT_LEADER(1024, Place.POOL),
    /** The producers' states in seals that wait for their commit. */
    WAITING_SEALS(512, Place.POOL),
    READS_AT_TOKEN_CHECKS(1024, Place.POOL),
    /** Those for which {@link #WAITING_READS} has no room. */
    CROWDS_OF_READS(512, Place.POOL),
    QUESTIONS_AT_HUB(1024, Place.POOL),
    /** New entries, for nodes that are copying a mirror. */
    MIRROR_COPIES(1024, Place.POOL),
    ROWS_OF_BATCHES(512, Place.POOL),
    /** Those of DELETEs and ERASEs that are running. */
    FOUND_POSITIONS(1024, Place.POOL),
    /** The lists of dead rows that travel with scans, rows that are being tested against DELETEs, and what conversions have found. */
    DEAD_ROWS_OF_SCANS(128, Place.POOL),
    /** A quarter of a third. See {@link RequestMemory}. */
    SMALL_REQUESTS(128, Place.HEAP),
    /** Those that wait for a mirror, a batch or a place. */
    WAITING_READS(128, Place.HEAP),
    HOT_KEYS(64, Place.HEAP),
    MIRRORS(16, Place.HEAP),
    /** Rows that mirrors have found, on their way into answers. */
    MIRRORED_ROWS(192, Place.HEAP),
    KEPT_ROLLUPS(256, Place.SOFT),
    RECENT_COLUMNS(64, Place.SOFT),
    REPEATED_ROLLUPS(512, Place.SOFT),
    UNSAVED_PIECES(10, Place.NATIVE),
    RESOLVERS(16, Place.HEAP),
    DELETION_VECTORS(128, Place.SOFT),
    /** The positions of DELETEs while the disk takes no copy of them. Otherwise they are mapped. */
    DELETED_POSITIONS(32, Place.SOFT),
    /** Tables, partitions, stages and pending ERASEs. They may take up to an eighth, of which {@link #MIRRORS} and {@link #RESOLVERS} give up the rest. */
    DEFINITIONS(64, Place.HEAP);

    enum Place {
        HEAP,
        /** What a {@link HeapBudget} or {@link SpareMemory} has before it borrows. Together they fit {@link #POOL_FOR_EITHER}. */
        POOL,
        /** A cache of soft references, which the collector empties before the heap runs out. So it is left out of the sum. */
        SOFT,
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

    public long of(long nodeBytes) {
        return nodeBytes / divisor;
    }

    /** A cluster whose nodes have lost memory can have more definitions than are allowed, and its shares then shrink no further. */
    long of(long nodeBytes, long definitionBytes) {
        long bytes = of(nodeBytes);
        return this == MIRRORS || this == RESOLVERS
                ? bytes - Math.clamp((definitionBytes - DEFINITIONS.of(nodeBytes)) / 2, 0, bytes / 8 * 7)
                : bytes;
    }

    Place place() {
        return place;
    }
}
