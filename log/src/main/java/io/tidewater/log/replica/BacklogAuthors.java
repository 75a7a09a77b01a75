package io.tidewater.log.replica;

import java.util.HashSet;
import java.util.Set;

/** Who wrote a replica's committed backlog, judged by a few records at even distances in its bytes. */
public final class BacklogAuthors {
    private static final int MAX_SAMPLES = 64;

    private final Replica replica;
    private final Set<String> seen = new HashSet<>();
    private final double strideBytes;
    private double heaviestBytes;
    private double unnamedBytes;

    /** It reads a record for every {@code resolutionBytes} of the backlog, and at least one. */
    public BacklogAuthors(Replica replica, long resolutionBytes) {
        this.replica = replica;
        long bytes = replica.index.sizeBytes(replica.durable, replica.committed);
        this.strideBytes = (double) bytes / Math.clamp(bytes / resolutionBytes, 1, MAX_SAMPLES);
        if (bytes > 0) {
            sample(replica.durable, replica.committed, 0, bytes);
        }
    }

    /** About how much the heaviest producer with a name wrote. */
    public double heaviestBytes() {
        return heaviestBytes;
    }

    /** About how much was written without a name. */
    public double unnamedBytes() {
        return unnamedBytes;
    }

    /** The records in {@code (after, through]} lie between these offsets of the backlog. */
    private void sample(long after, long through, long fromOffset, long toOffset) {
        long hits = Math.round(toOffset / strideBytes) - Math.round(fromOffset / strideBytes);
        if (hits == 0) {
            return;
        }
        if (through - after == 1) {
            count(replica.read(through), hits);
            return;
        }
        long middle = (after + through) >>> 1;
        long middleOffset = fromOffset + replica.index.sizeBytes(after, middle);
        sample(after, middle, fromOffset, middleOffset);
        sample(middle, through, middleOffset, toOffset);
    }

    private void count(LogRecord record, long hits) {
        if (record.kind() != LogRecord.Kind.ROWS) {
            return;
        }
        String name = record.origin().producer();
        if (name.isEmpty()) {
            unnamedBytes += hits * strideBytes;
        } else if (seen.add(name)) {
            heaviestBytes = Math.max(heaviestBytes, replica.backlogBytesOf(replica.copyOfProducer(name)));
        }
    }
}
