package io.tidewater.cli.load;

import io.tidewater.core.batch.ColumnBatch;
import org.apache.commons.codec.digest.DigestUtils;

/** A digest of a file's first batches. Each batch carries that of all up to itself as its bookmark. */
record Trail(long batches, String digest) {
    static final Trail EMPTY = new Trail(0, "");

    /** Releases before 0.4.0 left none. */
    static Trail parse(String bookmark) {
        String[] parts = bookmark.split("-", -1);
        return bookmark.matches("load-\\d{1,18}-\\w+") ? new Trail(Long.parseLong(parts[1]), parts[2]) : EMPTY;
    }

    Trail followedBy(ColumnBatch batch) {
        String all = digest + "-" + batch.rowCount() + "-" + batch.checksum();
        return new Trail(batches + 1, DigestUtils.sha256Hex(all).substring(0, 16));
    }

    String bookmark() {
        return "load-" + batches + "-" + digest;
    }
}
