package io.tidewater.lake.upkeep;

import io.tidewater.lake.format.FileEntry;
import io.tidewater.spi.node.Halving;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/**
 * Backs off from merges that fail. It remembers the failures by file, so that a merge which crashes its worker is not
 * handed to one node after another for ever. Such files are <em>parked</em>: left out of merges for a time. It does no
 * I/O and reads no clock. One thread owns it.
 */
final class MergeBackoff {
    /** One node that dies during a merge is an ordinary fault, and two may be. */
    private static final int LOSSES_TO_PARK = 3;

    /** A merge that keeps failing may fetch its inputs each time, so it pauses long enough to hold that to this rate. */
    private static final long RETRY_BYTES_PER_MILLI = 4 << 10;

    private static final int FAILURES_TO_PAUSE = 3;
    private static final long FIRST_PARK_MILLIS = 30_000;
    private static final int MAX_DOUBLINGS = 9;
    private static final long FORGET_MILLIS = 3_600_000;

    /** One run of one node. */
    record Worker(String nodeId, long runId) {}

    private static final class Past {
        final Set<Worker> lost = new HashSet<>();
        final Halving inputs = new Halving(2, Integer.MAX_VALUE);
        int timeouts;
        int failures;
        long pausedUntilMillis = Long.MIN_VALUE;

        /** The end of its pause if it is parked, and no earlier than its last failure. */
        long untilMillis = Long.MIN_VALUE;

        boolean isParked(long nowMillis) {
            return lost.size() >= LOSSES_TO_PARK && nowMillis < untilMillis;
        }
    }

    private final Map<String, Past> byKey = new HashMap<>();

    /** These files are to be merged in halves, down to pairs. */
    void tooLarge(FileMergePolicy.Job job, long nowMillis) {
        pasts(job, nowMillis).forEach(past -> past.inputs.halve(job.inputs().size()));
    }

    /** A worker that is called again before the controller knows it to be down counts once. */
    void lost(FileMergePolicy.Job job, Worker worker, long nowMillis) {
        for (Past past : pasts(job, nowMillis)) {
            if (past.lost.add(worker)) {
                past.inputs.halve(job.inputs().size());
                int doublings = Math.clamp(past.lost.size() - LOSSES_TO_PARK, 0, MAX_DOUBLINGS);
                past.untilMillis = nowMillis + (FIRST_PARK_MILLIS << doublings);
            }
        }
    }

    void timedOut(FileMergePolicy.Job job, long nowMillis) {
        pasts(job, nowMillis).forEach(past -> past.timeouts++);
    }

    /** The worker has said why it could not do the merge. */
    void failed(FileMergePolicy.Job job, long nowMillis) {
        for (Past past : pasts(job, nowMillis)) {
            if (++past.failures >= FAILURES_TO_PAUSE) {
                past.pausedUntilMillis = nowMillis + job.bytes() / RETRY_BYTES_PER_MILLI;
            }
        }
    }

    boolean isPaused(FileMergePolicy.Job job, long nowMillis) {
        return known(job).stream().anyMatch(past -> nowMillis < past.pausedUntilMillis);
    }

    boolean hasFailed(FileMergePolicy.Job job) {
        return known(job).stream().anyMatch(past -> past.failures > 0);
    }

    void succeeded(FileMergePolicy.Job job) {
        job.inputs().forEach(input -> byKey.remove(input.key()));
    }

    /** The keys of the files that are not to be merged now, in order. */
    Set<String> parked(long nowMillis) {
        byKey.values().removeIf(past -> nowMillis - past.untilMillis > FORGET_MILLIS);
        Set<String> keys = new TreeSet<>();
        byKey.forEach((key, past) -> {
            if (past.isParked(nowMillis)) {
                keys.add(key);
            }
        });
        return keys;
    }

    /** The inputs of the merges to run in place of this one. An odd file out waits for a later merge. */
    List<List<FileEntry>> parts(FileMergePolicy.Job job) {
        List<FileEntry> inputs = job.inputs();
        int size =
                known(job).stream().mapToInt(past -> (int) past.inputs.size()).reduce(inputs.size(), Math::min);
        List<List<FileEntry>> parts = new ArrayList<>();
        for (int from = 0; from == 0 || from + 1 < inputs.size(); from += size) {
            parts.add(List.copyOf(inputs.subList(from, Math.min(inputs.size(), from + size))));
        }
        return parts;
    }

    /** Rows that compress well take far longer than their bytes suggest, so each try gets twice the time of the last. */
    long timeoutMillis(FileMergePolicy.Job job, long firstMillis) {
        int timeouts = known(job).stream().mapToInt(past -> past.timeouts).reduce(0, Math::max);
        return firstMillis << Math.min(timeouts, MAX_DOUBLINGS);
    }

    /** How many files a merge with this one may have. */
    int maxInputs(FileEntry file) {
        Past past = byKey.get(file.key());
        return past == null ? Integer.MAX_VALUE : (int) past.inputs.size();
    }

    boolean hasLostWorker(FileMergePolicy.Job job) {
        return known(job).stream().anyMatch(past -> !past.lost.isEmpty());
    }

    private List<Past> known(FileMergePolicy.Job job) {
        return job.inputs().stream()
                .map(input -> byKey.get(input.key()))
                .filter(Objects::nonNull)
                .toList();
    }

    private List<Past> pasts(FileMergePolicy.Job job, long nowMillis) {
        List<Past> pasts = new ArrayList<>();
        for (FileEntry input : job.inputs()) {
            Past past = byKey.computeIfAbsent(input.key(), _ -> new Past());
            past.untilMillis = Math.max(past.untilMillis, nowMillis);
            pasts.add(past);
        }
        return pasts;
    }
}
