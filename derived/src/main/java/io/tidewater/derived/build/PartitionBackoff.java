package io.tidewater.derived.build;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The partitions on whose rows a view or index has failed, and when each is tried again. Running out of memory ends the
 * engine's process, and with it other statements, so that is tried less and less often. It reads no clock. Any thread
 * may call.
 */
final class PartitionBackoff {
    static final long RETRY_MILLIS = 15_000;
    private static final int MAX_DOUBLINGS = 6;

    private record Failure(String message, long retryAtMillis) {}

    private final SortedMap<Integer, Failure> partitions = new TreeMap<>();
    private @Nullable Failure everywhere;

    /** How many single rows have been too large since the last step that was not. */
    private int tooLarge;

    /** If two consecutive rows are too large, the view is at fault and not the rows, so all its partitions wait. */
    synchronized void add(int partition, TidewaterException cause, long nowMillis) {
        tooLarge = cause.code() == ErrorCode.TOO_LARGE ? tooLarge + 1 : 0;
        // Further lines quote the stage's own statement, which the user never wrote.
        String message = String.valueOf(cause.getMessage()).lines().findFirst().orElse("");
        Failure failure = new Failure(message, nowMillis + (RETRY_MILLIS << Math.min(tooLarge, MAX_DOUBLINGS)));
        partitions.put(partition, failure);
        everywhere = tooLarge > 1 ? failure : null;
    }

    /** A step has succeeded, and was the last that these partitions needed. */
    synchronized void succeeded(Set<Integer> finished) {
        tooLarge = 0;
        everywhere = null;
        partitions.keySet().removeAll(finished);
    }

    /** Forgets the others, which have moved or been saved by another node. */
    synchronized void keepOnly(Set<Integer> withGaps) {
        partitions.keySet().retainAll(withGaps);
        everywhere = partitions.isEmpty() ? null : everywhere;
    }

    synchronized boolean has(int partition) {
        return everywhere != null || partitions.containsKey(partition);
    }

    synchronized boolean isDue(int partition, long nowMillis) {
        Failure failure = everywhere != null ? everywhere : partitions.get(partition);
        return failure == null || failure.retryAtMillis <= nowMillis;
    }

    /** Empty if nothing fails. */
    synchronized String reason() {
        if (everywhere != null) {
            return "Needs too much memory even for one row, and is tried only every few minutes: " + everywhere.message;
        }
        return partitions.isEmpty()
                ? ""
                : "Fails on partition %s%s: %s"
                        .formatted(
                                partitions.firstKey(),
                                partitions.size() > 1 ? " and %s more".formatted(partitions.size() - 1) : "",
                                partitions.firstEntry().getValue().message);
    }
}
