package io.tidewater.lake;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.lake.catalog.CatalogIncarnation;
import io.tidewater.lake.catalog.CommitHighWaterMark;
import io.tidewater.lake.catalog.DefinitionCopies;
import io.tidewater.lake.catalog.DefinitionObjects;
import io.tidewater.lake.catalog.KnownVersion;
import io.tidewater.lake.catalog.NodeCatalog;
import io.tidewater.lake.catalog.PeerCopies;
import io.tidewater.lake.catalog.PeerPlanners;
import io.tidewater.lake.catalog.PinnedVersion;
import io.tidewater.lake.catalog.SavedVersion;
import io.tidewater.lake.catalog.TableStore;
import io.tidewater.lake.catalog.VersionTracker;
import io.tidewater.lake.commit.ReaderLeaseStore;
import io.tidewater.lake.commit.StoreRollbackDetector;
import io.tidewater.lake.commit.StoredTables;
import io.tidewater.lake.commit.Uploader;
import io.tidewater.lake.format.CorruptObjects;
import io.tidewater.lake.format.ManifestRef;
import io.tidewater.lake.format.MetadataJson;
import io.tidewater.lake.format.ObjectKeys;
import io.tidewater.lake.format.PublishedKeys;
import io.tidewater.lake.publish.PublishCalls;
import io.tidewater.lake.publish.Publishers;
import io.tidewater.lake.seal.SealWriter;
import io.tidewater.lake.seal.TableSealer;
import io.tidewater.lake.settings.LakeSettings;
import io.tidewater.lake.upkeep.ClusterClock;
import io.tidewater.lake.upkeep.DroppedTableCleaner;
import io.tidewater.lake.upkeep.ErasingMerge;
import io.tidewater.lake.upkeep.KeyProbe;
import io.tidewater.lake.upkeep.MergeWorker;
import io.tidewater.lake.upkeep.RunningWrites;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.lake.Catalog;
import io.tidewater.spi.lake.DurableTables;
import io.tidewater.spi.lake.ErasedRowFinder;
import io.tidewater.spi.lake.ParquetFiles;
import io.tidewater.spi.lake.PositionDeletes;
import io.tidewater.spi.lake.Scrubbing;
import io.tidewater.spi.log.HotTier;
import io.tidewater.spi.log.SealSource;
import io.tidewater.spi.node.MemoryShare;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.node.Setting;
import io.tidewater.spi.objects.FileCache;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.sql.SystemTable;
import io.tidewater.spi.stage.Cuts;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.task.Background;
import io.tidewater.spi.task.Task;
import io.tidewater.spi.task.Threads;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/** The cold tier on one node: it seals rows into Parquet, commits them to Iceberg, and keeps the tables tidy. */
public final class LakePart implements AutoCloseable {
    public static final List<Setting<?>> SETTINGS = LakeSettings.ALL;

    private static final int MAX_PUBLISH_WAITS = 10_000;
    private static final long METADATA_MILLIS = 10_000;

    /** Iceberg's table metadata, and where it is stored. */
    public record Metadata(String location, String json) {}

    private final Threads threads = Threads.virtual("lake");
    private final NodeContext node;
    private final Cluster cluster;
    private final ObjectStore store;
    private final DefinitionObjects definitionObjects;
    private final Task copying;
    private final NodeCatalog versions;
    private final ReaderLeaseStore leaseStore;
    private final LakeSettings settings;
    private final PublishCalls publishing;
    private final Semaphore publishWaits = new Semaphore(MAX_PUBLISH_WAITS);
    private final SealWriter sealWriter;
    private final MergeWorker mergeWorker;
    private final boolean compacting;
    private final long graceMillis;
    private final KeyProbe probe;
    private final TableRoles roles;
    private final DroppedTableCleaner cleaner;
    private final LakeCatalog catalog;
    private final StoredTables durableTables;
    private final List<SystemTable> systemTables;

    private LakePart(
            NodeContext node,
            Cluster cluster,
            ObjectStore store,
            FileCache cache,
            SealSource source,
            ParquetFiles parquet,
            ErasedRowFinder finder) {
        this.settings =
                LakeSettings.of(node.settings(), cache.capacityBytes(), node.bytesFor(MemoryShare.MANIFEST_CACHE));
        this.compacting = settings.compactionEnabled();
        this.graceMillis = settings.graceMillis();
        Uploader uploader = new Uploader(node.nodeId(), store, cache);
        this.node = node;
        this.cluster = cluster;
        this.store = store;
        DefinitionCopies copies =
                new DefinitionCopies(node.directory(), store, cache, cluster::state, cluster::featureLevel);
        PeerCopies.connect(copies, node, cluster, threads);
        this.definitionObjects =
                new DefinitionObjects(store, copies, node.bytesFor(MemoryShare.DELETED_POSITIONS), threads);
        this.copying = node.background()
                .task("Copying what DELETEs and ERASEs took", Background.NO_TABLE, threads, () -> {
                    definitionObjects.keepCopies();
                    return Task.SLEEP;
                });
        this.versions = new NodeCatalog(
                new TableStore(store),
                cache,
                definitionObjects,
                threads,
                settings.manifestCacheBytes(),
                node.bytesFor(MemoryShare.MANIFESTS),
                new PeerPlanners(node, cluster),
                new CatalogIncarnation(() -> cluster.state().incarnation(), cluster::noteIncarnation));
        copies.followEditsOf(tableId -> {
            KnownVersion newest = versions.newest(tableId);
            return newest == null ? null : newest.root();
        });
        this.publishing = new PublishCalls(node.peers(), cluster, versions);
        this.leaseStore = new ReaderLeaseStore(store, settings.snapshotRetentionMillis());
        this.sealWriter = new SealWriter(node, parquet, cache, uploader);
        ClusterClock.serve(node.peers());
        RunningWrites writes = new RunningWrites();
        this.mergeWorker = new MergeWorker(
                node,
                cache,
                new ErasingMerge(parquet, finder, versions.erasureConditions()),
                uploader,
                settings,
                threads,
                writes,
                sealWriter::isBehind);
        this.probe = new KeyProbe(parquet, cache.at(ObjectStore.Priority.BACKGROUND), writes);
        this.roles = new TableRoles(
                new TableSealer.Services(node, cluster, versions, source, sealWriter, settings, threads), probe);
        this.cleaner = new DroppedTableCleaner(node, cluster, store, settings, threads);
        this.catalog = new LakeCatalog(
                versions,
                roles,
                threads,
                () -> ClusterClock.nowMillis(node.peers(), cluster),
                cluster,
                node,
                new LakeEdits.Writing(parquet, uploader, settings.targetFileBytes()));
        this.durableTables = new StoredTables(cluster, node, versions, settings, cleaner::onDrop);
        this.systemTables = List.of(new FilesTable(cluster, catalog, store));
    }

    public static LakePart start(
            NodeContext node,
            Cluster cluster,
            ObjectStore store,
            FileCache cache,
            SealSource source,
            HotTier hotTier,
            ParquetFiles parquet,
            ErasedRowFinder finder) {
        LakePart part = new LakePart(node, cluster, store, cache, source, parquet, finder);
        VersionTracker.serve(node.peers(), part.versions);
        StoreRollbackDetector.serve(node, part.versions, part.threads);
        PeerPlanners.serve(node, part.versions, part.threads);
        node.peers()
                .fanout()
                .serve(
                        NodeCatalog.PINS,
                        (query, _, _) -> CompletableFuture.completedFuture(part.versions.report(query)));
        part.versions.onVersion(part.roles::onVersion);
        part.versions.onVersion(tableId -> {
            if (part.catalog.edits().known(tableId).count() > 0) {
                part.copying.wake();
            }
        });
        hotTier.onProgress(tableId -> part.roles.withSealer(tableId, TableSealer::onProgress));
        cluster.subscribe(state -> {
            part.roles.update(state);
            part.durableTables.update(state);
            part.copying.wake();
        });
        return part;
    }

    /** Retention in a table with a primary key waits for this, since it must ask the partitions' leaders. */
    public void useCuts(Cuts cuts) {
        roles.useCuts(cuts);
    }

    /** Begins to publish the tables that have dead rows and this node as their committer. The caller closes the result. */
    public AutoCloseable startPublishing(PositionDeletes deletes) {
        return new Publishers(node, cluster, versions, settings, deletes, probe);
    }

    /** Completes once {@link #lease} has a version at hand with every commit made before this call. */
    public CompletableFuture<?> whenPublished(long tableId, Deadline deadline, CompletableFuture<?> abandoned) {
        if (!publishWaits.tryAcquire()) {
            return CompletableFuture.failedFuture(
                    new TidewaterException(ErrorCode.OVERLOADED, "Too many callers wait for the stage published"));
        }
        return threads.supply(() -> {
                    publishing.await(tableId, deadline, abandoned::isDone);
                    return tableId;
                })
                .whenComplete((_, _) -> publishWaits.release());
    }

    public Catalog catalog() {
        return catalog;
    }

    public Scrubbing scrubbing() {
        return new LakeScrubbing(node.directory(), versions, roles, probe.writes());
    }

    /** See {@link StoredTables#requireRewritesOf}. It blocks. */
    public void requireRewritesOf(TableDefinition table) {
        durableTables.requireRewritesOf(table);
    }

    /** See {@link DefinitionObjects#prune}. */
    public void pruneDefinitionCopies() throws IOException {
        definitionObjects.prune();
    }

    /** The setting {@code gc.grace}. */
    public long graceMillis() {
        return graceMillis;
    }

    public DurableTables durableTables() {
        return durableTables;
    }

    public List<SystemTable> systemTables() {
        return systemTables;
    }

    /**
     * Blocks for the metadata of a version with every commit made before this call, whose objects then stay for {@code
     * catalog.snapshot_retention}. Position deletes hide its dead rows.
     */
    public Metadata lease(long tableId, Deadline deadline) {
        // Asked before the version is read, so that a commit in between is not mistaken for a rollback of the store.
        long leastRecords = new StoreRollbackDetector(
                        tableId, versions.incarnation().number(), node, cluster)
                .highestSeenCommit(deadline)
                .records();
        ClusterState before = cluster.state();
        try (PinnedVersion current = versions.pinCurrent(tableId, deadline)) {
            if (CommitHighWaterMark.countIn(current.root()) < leastRecords || catalog.lacksDurableRows(tableId)) {
                throw CorruptObjects.ofOldCopy(store.address());
            }
            String obstacle = publishing.obstacleTo(current.root(), before);
            if (!obstacle.isEmpty()) {
                throw PublishCalls.notPublished(ErrorCode.UNAVAILABLE, current.root(), obstacle);
            }
            if (PublishCalls.needsDeletes(current.known(), deadline)) {
                String key = publishing.lease(current.root());
                // The committer's lease lasts only as long as its own setting says.
                leaseStore.lease(
                        tableId,
                        PublishedKeys.versionOf(key),
                        ClusterClock.firstMajority(node.peers(), cluster),
                        Deadline.afterMillis(METADATA_MILLIS));
                byte[] json = versions.store().read(key, Deadline.afterMillis(METADATA_MILLIS));
                return new Metadata(store.locationOf(key), new String(json, StandardCharsets.UTF_8));
            }
            leaseStore.lease(
                    tableId, current.root().version(), ClusterClock.firstMajority(node.peers(), cluster), deadline);
            String key = ObjectKeys.metadata(tableId, current.root().snapshot().commit());
            return new Metadata(store.locationOf(key), MetadataJson.renderLeased(current.root(), store::locationOf));
        }
    }

    /**
     * How many of a table's files are not split by day or settled yet, by the newest version that this node knows.
     * While compaction keeps up this stays in the dozens for each node that writes, and with compaction off it is 0. It
     * never blocks.
     */
    public int freshFileCount(long tableId) {
        KnownVersion known = versions.newest(tableId);
        return known == null || !compacting
                ? 0
                : known.root().manifests().stream()
                        .filter(ref -> !ref.shelf().byDay() && !ref.shelf().settled())
                        .mapToInt(ManifestRef::files)
                        .sum();
    }

    @Override
    public void close() {
        copying.close();
        cleaner.close();
        roles.close();
        threads.close();
        sealWriter.close();
        mergeWorker.close();
    }

    /** The IDs of the tables of which a node has saved a version in this folder. */
    public static Set<Long> tablesSeenIn(Path nodeFolder, long memoryBytes) {
        return SavedVersion.numbersIn(nodeFolder, MemoryShare.SAVED_VERSION.of(memoryBytes))
                .keySet();
    }
}
