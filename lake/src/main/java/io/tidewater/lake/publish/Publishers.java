package io.tidewater.lake.publish;

import io.tidewater.core.Deadline;
import io.tidewater.lake.catalog.NodeCatalog;
import io.tidewater.lake.settings.LakeSettings;
import io.tidewater.lake.upkeep.KeyProbe;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.lake.PositionDeletes;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.task.Threads;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;

/** Runs a {@link Publisher} for each table that can have dead, expired or erased rows and has this node as its committer. */
public final class Publishers implements AutoCloseable {
    static final long REQUEST_MILLIS = 30_000;

    /** @param readers {@code readerCount} threads that decode data files, for all tables together */
    record Shared(
            NodeContext node,
            Cluster cluster,
            NodeCatalog catalog,
            LakeSettings settings,
            PositionDeletes deletes,
            KeyProbe probe,
            Threads threads,
            Threads readers,
            int readerCount,
            LongAdder filesRead) {
        /** Seals and commits go first. */
        ObjectStore store() {
            return catalog.store().objects().at(ObjectStore.Priority.BACKGROUND);
        }
    }

    private final Shared shared;
    private final Map<Long, Publisher> publishers = new ConcurrentHashMap<>();
    private boolean closed;

    public Publishers(
            NodeContext node,
            Cluster cluster,
            NodeCatalog catalog,
            LakeSettings settings,
            PositionDeletes deletes,
            KeyProbe probe) {
        int readerCount = Math.max(2, node.cores() / 4);
        this.shared = new Shared(
                node,
                cluster,
                catalog,
                settings,
                deletes,
                probe,
                Threads.virtual("publish"),
                Threads.platform("publish-read", readerCount),
                readerCount,
                node.metrics()
                        .counter(
                                "lake_published_files_read_total",
                                "Data files that were read to make position deletes"));
        node.peers().serve(PublishCalls.PUBLISH, (request, _) -> {
            Publisher publisher = publishers.get(request.tableId());
            return publisher == null
                    ? CompletableFuture.completedFuture(new PublishCalls.Answer("", "its committer is changing"))
                    : publisher.ask(request);
        });
        cluster.subscribe(this::update);
    }

    static Deadline soon() {
        return Deadline.afterMillis(REQUEST_MILLIS);
    }

    private synchronized void update(ClusterState state) {
        Set<Long> own = state.liveTables()
                .filter(table ->
                        !closed && table.committer().equals(shared.node().nodeId()))
                .map(TablePlacement::definition)
                .filter(PublishCalls::mayNeedDeletes)
                .map(TableDefinition::id)
                .collect(Collectors.toSet());
        publishers.forEach((tableId, publisher) -> {
            if (!own.contains(tableId)) {
                publishers.remove(tableId);
                publisher.close();
            }
        });
        own.forEach(tableId -> publishers.computeIfAbsent(tableId, _ -> new Publisher(shared, tableId)));
    }

    @Override
    public void close() {
        synchronized (this) {
            closed = true;
            update(ClusterState.UNKNOWN);
        }
        shared.threads().close();
        shared.readers().close();
    }
}
