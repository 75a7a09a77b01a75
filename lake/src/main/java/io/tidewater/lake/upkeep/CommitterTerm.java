package io.tidewater.lake.upkeep;

import io.tidewater.lake.catalog.KnownVersion;
import io.tidewater.lake.catalog.NodeCatalog;
import io.tidewater.lake.catalog.PinnedVersion;
import io.tidewater.lake.commit.Committer;
import io.tidewater.lake.settings.LakeSettings;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.stage.Cuts;
import io.tidewater.spi.task.Task;
import io.tidewater.spi.task.Threads;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;

/** What the upkeep of one table works with, during one term as its committer. */
public record CommitterTerm(
        long tableId,
        long term,
        NodeContext node,
        Cluster cluster,
        NodeCatalog catalog,
        CompletableFuture<Cuts> cuts,
        Committer committer,
        KeyProbe keys,
        LakeSettings settings,
        Threads threads) {
    /** For a request of background work to the store. */
    static final long STORE_TIMEOUT_MILLIS = 60_000;

    /** A task of this table, which sleeps until it is woken. */
    Task task(String work, Task.Step step) {
        return node.background().task(work, tableId, threads, step);
    }

    /** A step that works on the newest version, once there is one. */
    Task.Step pinned(ToLongFunction<KnownVersion> step) {
        return () -> {
            try (PinnedVersion version = catalog.pinKnown(tableId)) {
                return version == null ? 100 : step.applyAsLong(version.known());
            }
        };
    }

    ObjectStore backgroundStore() {
        return catalog.store().objects().at(ObjectStore.Priority.BACKGROUND);
    }
}
