package io.tidewater.log.replica;

import io.tidewater.core.Prefetch;
import io.tidewater.log.replica.PinnedRows.Pinned;
import java.util.List;

/** A partition's records lie far apart in the log. This {@linkplain Prefetch prefetches} them for a reader that visits each in turn. */
final class ReadAhead {
    private static final int RECORDS = 16;

    private final List<Pinned> records;
    private int next;

    ReadAhead(List<Pinned> records) {
        this.records = records;
    }

    /** Call it before each record. */
    void step() {
        if (next % RECORDS == 0) {
            long sum = 0;
            for (int at = next; at < Math.min(records.size(), next + RECORDS); at++) {
                Pinned record = records.get(at);
                sum += record.segment().prefetch(record.location(), record.sizeBytes());
            }
            Prefetch.keep(sum);
        }
        next++;
    }
}
