package io.tidewater.sim.edits;

/** What a client sees of a row. */
record Values(int key, int version, long amount) {
    Values incremented() {
        return new Values(key, version, amount + 1);
    }
}
