package io.tidewater.sim.edits;

/** Each touches one key. */
sealed interface Statement {
    int key();

    record Delete(int key) implements Statement {}

    /** An UPDATE that adds one to the amount, so that a lost or repeated one shows. */
    record Increment(int key) implements Statement {}

    record Replace(int key, Values values) implements Statement {}

    /** Any attempt may go as a batch or as an edit. */
    record Insert(int key, Values values) implements Statement {}
}
