package io.tidewater.sim.edits;

/** @param after for an edit's row, how far the edit had read the first partition */
record Row(int partition, long position, long after, Values values) {
    /** The partition of edits' rows. It has no log, and ranks above the others. */
    static final int EDITS = Integer.MAX_VALUE;

    int key() {
        return values.key();
    }
}
