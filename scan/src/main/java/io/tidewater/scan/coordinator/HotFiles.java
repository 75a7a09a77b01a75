package io.tidewater.scan.coordinator;

import io.tidewater.spi.lake.DataFile;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Lets a coordinator of many lookups take file reads off the node that they wait for. Each file has one reader, and every lookup of
 * recent rows reads the same few files, so their reader saturates while others idle. See journal/cold-nodes.md. Any thread may call.
 */
final class HotFiles {
    private static final long PERIOD_MILLIS = 10_000;

    /** A file is copied once it has had this many lookups in a period, and one more for so many of its bytes. */
    private static final int LEAST_LOOKUPS = 1_000;

    private static final int BYTES_PER_LOOKUP = 64 << 10;
    private static final int MAX_FILES = 1_024;
    private static final double STEP = 0.01;

    private static final class Heat {
        long lookups;

        @Nullable
        CompletableFuture<?> copy;
    }

    private final String self;
    private final Function<DataFile, CompletableFuture<?>> copier;
    private final Map<String, Heat> files = new HashMap<>();
    /** By node, the share of its reads of copied files that are done here. */
    private final Map<String, Double> shares = new HashMap<>();

    private long periodMillis;

    /** @param copier brings a file into this node's cache, and does not block */
    HotFiles(String self, Function<DataFile, CompletableFuture<?>> copier, long nowMillis) {
        this.self = self;
        this.copier = copier;
        this.periodMillis = nowMillis;
    }

    /** Counts one lookup. */
    synchronized void noteLookup(List<DataFile> read, long nowMillis) {
        if (nowMillis - periodMillis >= PERIOD_MILLIS) {
            periodMillis = nowMillis;
            files.values()
                    .removeIf(heat -> heat.lookups < LEAST_LOOKUPS / 10
                            || heat.copy == null
                            || heat.copy.isCompletedExceptionally());
            files.values().forEach(heat -> heat.lookups = 0);
        }
        for (DataFile file : read) {
            Heat heat = files.size() < MAX_FILES
                    ? files.computeIfAbsent(file.key(), _ -> new Heat())
                    : files.get(file.key());
            if (heat != null
                    && ++heat.lookups >= LEAST_LOOKUPS + file.sizeBytes() / BYTES_PER_LOOKUP
                    && heat.copy == null) {
                heat.copy = copier.apply(file);
            }
        }
    }

    /** A batch's round has waited longest for this node. */
    synchronized void noteSlowest(String node) {
        if (node.equals(self)) {
            shares.replaceAll((_, share) -> share - STEP);
            shares.values().removeIf(share -> share <= 0);
        } else {
            shares.merge(node, STEP, (share, _) -> Math.min(1, share + STEP));
        }
    }

    /** @param draw from 0 to below 1 */
    synchronized String readerOf(DataFile file, String usual, double draw) {
        Heat heat = files.get(file.key());
        boolean isHere = heat != null && heat.copy != null && heat.copy.state() == Future.State.SUCCESS;
        return isHere && draw < shares.getOrDefault(usual, 0.0) ? self : usual;
    }
}
