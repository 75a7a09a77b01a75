package io.tidewater.lake.commit;

import io.tidewater.lake.format.CommitId;
import io.tidewater.lake.format.Root;
import io.tidewater.lake.format.Snapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Decides which earlier versions a table keeps. Both lists stay short however many commits there are. */
public final class History {
    private static final int SNAPSHOTS_PER_RETENTION = 4;
    private static final long LANDMARK_STEP = 8;

    private History() {}

    /** Whether a commit now would change the long-lived snapshots. */
    public static boolean isRotationDue(Root root, long nowMillis, long retentionMillis) {
        List<Snapshot> kept = root.kept();
        return isStale(kept.getLast(), root.snapshot(), nowMillis, retentionMillis)
                || (kept.size() > 1 && kept.get(1).timestampMillis() + retentionMillis <= nowMillis);
    }

    /** A long-lived snapshot stays for the retention time after the next one was made. */
    static List<Snapshot> keep(List<Snapshot> before, Snapshot current, long retentionMillis) {
        long nowMillis = current.timestampMillis();
        List<Snapshot> kept = new ArrayList<>(before);
        if (kept.isEmpty() || isStale(kept.getLast(), current, nowMillis, retentionMillis)) {
            kept.add(current);
        }
        while (kept.size() > 1 && kept.get(1).timestampMillis() + retentionMillis <= nowMillis) {
            kept.removeFirst();
        }
        return kept;
    }

    /**
     * Landmarks thin out with age: a multiple of 2^k stays for 2 * 2^k versions. So for any version there is one that
     * is at most about twice as old, or the table is not twice as old.
     */
    static List<CommitId> landmarks(List<CommitId> before, CommitId current) {
        return Stream.concat(before.stream(), Stream.of(current))
                .filter(commit -> commit.version() % LANDMARK_STEP == 0
                        && current.version() - commit.version() < 2 * Long.lowestOneBit(commit.version()))
                .toList();
    }

    private static boolean isStale(Snapshot kept, Snapshot current, long nowMillis, long retentionMillis) {
        boolean gainsFirstRows = kept.totalRows() == 0 && current.totalRows() > 0;
        return current.filesVersion() > kept.version()
                && (gainsFirstRows || nowMillis - kept.timestampMillis() >= retentionMillis / SNAPSHOTS_PER_RETENTION);
    }
}
