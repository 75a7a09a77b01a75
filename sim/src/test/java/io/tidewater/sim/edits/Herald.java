package io.tidewater.sim.edits;

import java.util.concurrent.atomic.LongAdder;

/** Who tells a read of the latest edit. {@code -Dsim.herald} chooses one. */
enum Herald {
    /** The producer's partition, after the commit. */
    LOG,
    /** The committer, from memory. It has no lease. */
    COMMITTER,
    /** The committer, with a lease that costs nothing. A new one must first read the pointer. */
    LEASED_COMMITTER,
    /** A reservation says that an edit is due, and a read that cannot tell its outcome asks the store. */
    DUE;

    static final Herald CHOSEN = valueOf(System.getProperty("sim.herald", "LOG"));
    static final LongAdder READS = new LongAdder();
    static final LongAdder READS_OF_THE_STORE = new LongAdder();
    static final LongAdder READS_IN_OUTAGES = new LongAdder();
    static final LongAdder REFUSED = new LongAdder();
}
