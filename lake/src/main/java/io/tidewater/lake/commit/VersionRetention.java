package io.tidewater.lake.commit;

import io.tidewater.lake.format.CommitId;
import io.tidewater.lake.format.IcebergSnapshot;
import io.tidewater.lake.format.Root;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which earlier versions a table keeps: long-lived snapshots for outside readers, and <em>landmarks</em>, whose
 * roots are kept for their boundaries. Both lists stay short however many commits there are.
 */
public final class VersionRetention {
    private static final int SNAPSHOTS_PER_RETENTION = 4;
    private static final long LANDMARK_STEP = 8;

    private VersionRetention() {}

    /** Whether this rotation would change the long-lived snapshots. */
    public static boolean isDue(TableUpdate.RotateSnapshots rotation, Root root, long retentionMillis) {
        List<IcebergSnapshot> kept = root.kept();
        return isStale(kept.getLast(), root.snapshot(), rotation.notPassedMillis(), retentionMillis)
                || hasExpired(kept, rotation.reachedMillis(), retentionMillis);
    }

    /**
     * A long-lived snapshot stays for the retention time after the next one was made. Only a rotation goes by the time, since any other
     * commit has that of one clock.
     */
    static List<IcebergSnapshot> keep(
            List<IcebergSnapshot> before,
            IcebergSnapshot current,
            TableUpdate.@Nullable RotateSnapshots rotation,
            long retentionMillis) {
        List<IcebergSnapshot> kept = new ArrayList<>(before);
        if (kept.isEmpty()
                || (kept.getLast().totalRows() == 0 && current.totalRows() > 0)
                || (rotation != null
                        && isStale(kept.getLast(), current, rotation.notPassedMillis(), retentionMillis))) {
            kept.add(current);
        }
        while (rotation != null && hasExpired(kept, rotation.reachedMillis(), retentionMillis)) {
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

    /**
     * Whether the first has been followed by another for the retention time. Some have the time of one clock, which
     * may have been wrong, so a later one with an earlier time does not count unless the first one's lies in the future.
     */
    private static boolean hasExpired(List<IcebergSnapshot> kept, long nowMillis, long retentionMillis) {
        long firstMillis = kept.getFirst().timestampMillis();
        return kept.stream()
                .skip(1)
                .mapToLong(IcebergSnapshot::timestampMillis)
                .anyMatch(millis ->
                        millis + retentionMillis <= nowMillis && (millis >= firstMillis || firstMillis > nowMillis));
    }

    /** A clock that has jumped, either way, moves the tag too, or it would stand still until the clock had caught up. */
    private static boolean isStale(
            IcebergSnapshot kept, IcebergSnapshot current, long nowMillis, long retentionMillis) {
        return current.filesVersion() > kept.version()
                && Math.abs(nowMillis - kept.timestampMillis()) >= retentionMillis / SNAPSHOTS_PER_RETENTION;
    }
}
