package io.tidewater.sim.edits;

import java.util.List;

/**
 * One attempt's result, ready to be committed.
 *
 * @param basis the cut that it read. Its rows' positions follow that cut's position among the edits
 * @param removals how many ERASEs and retention floors it read under
 * @param file stands for its Parquet files and its list of marked positions
 */
record Edit(Reservation reservation, Cut basis, int removals, List<Row> added, List<Row> marked, File file) {
    record File(Reservation reservation, long nonce) {}

    /** One position beyond its rows is its own, so that an edit which adds none moves the cut too. */
    long end() {
        return basis.edits() + added.size() + 1;
    }
}
