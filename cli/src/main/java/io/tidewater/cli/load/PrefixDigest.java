package io.tidewater.cli.load;

import io.tidewater.core.batch.BatchIdentity;
import io.tidewater.core.batch.ColumnBatch;
import org.apache.commons.codec.digest.DigestUtils;

/** A digest of a file's first batches. Each batch carries that of all up to itself as its bookmark. */
record PrefixDigest(long batches, String digest) {
    static final PrefixDigest EMPTY = new PrefixDigest(0, "");

    /** Releases before 0.4.0 left none. */
    static PrefixDigest parse(String bookmark) {
        String[] parts = bookmark.split("-", -1);
        return bookmark.matches("load-\\d{1,18}-\\w+") ? new PrefixDigest(Long.parseLong(parts[1]), parts[2]) : EMPTY;
    }

    PrefixDigest followedBy(ColumnBatch batch) {
        BatchIdentity sent = BatchIdentity.of(batch);
        String all = digest + "-" + sent.rows() + "-" + sent.checksum();
        return new PrefixDigest(batches + 1, DigestUtils.sha256Hex(all).substring(0, 16));
    }

    String bookmark() {
        return "load-" + batches + "-" + digest;
    }
}
