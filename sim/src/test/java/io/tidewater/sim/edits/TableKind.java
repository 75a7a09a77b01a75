package io.tidewater.sim.edits;

enum TableKind {
    /** It has no primary key. */
    PLAIN,
    /** It has a primary key and a version column. */
    VERSIONED,
    /** It has a primary key and one partition, in which the later row wins. */
    ORDERED
}
