package io.tidewater.query;

import io.tidewater.core.Deadline;
import io.tidewater.core.Level;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.protocol.QueryPage;
import io.tidewater.core.protocol.QueryRequest;
import io.tidewater.derived.node.StageDependencies;
import io.tidewater.reads.MirroredReads;
import io.tidewater.reads.mirror.MirrorDependencies;
import io.tidewater.scan.ReadAdmission;
import io.tidewater.scan.batch.BatchScheduler;
import io.tidewater.scan.batch.BatchWorker;
import io.tidewater.scan.coordinator.RepeatedRollups;
import io.tidewater.scan.coordinator.ScanService;
import io.tidewater.scan.coordinator.ScanSource;
import io.tidewater.scan.engine.Engine;
import io.tidewater.scan.engine.EnginePart;
import io.tidewater.scan.split.Splits;
import io.tidewater.scan.worker.ScanWorker;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.lake.Catalog;
import io.tidewater.spi.lake.PositionDeletes;
import io.tidewater.spi.log.HotTier;
import io.tidewater.spi.log.PartitionLogs;
import io.tidewater.spi.node.MemoryShare;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.node.Setting;
import io.tidewater.spi.objects.ExternalStore;
import io.tidewater.spi.objects.FileCache;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.sql.Access;
import io.tidewater.spi.sql.Conversions;
import io.tidewater.spi.sql.QueryQuota;
import io.tidewater.spi.sql.RowWriter;
import io.tidewater.spi.sql.ShortReads;
import io.tidewater.spi.sql.SqlService;
import io.tidewater.spi.sql.SystemTable;
import io.tidewater.spi.stage.Cuts;
import io.tidewater.spi.stage.DerivedStages;
import io.tidewater.spi.table.Erasure;
import io.tidewater.spi.table.Erasures;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.sql.bulk.BulkServices;
import io.tidewater.sql.bulk.PartWriter;
import io.tidewater.sql.plan.ViewCompiler;
import io.tidewater.sql.run.BatchedReads;
import io.tidewater.sql.run.ConditionConverter;
import io.tidewater.sql.run.Coordinator;
import io.tidewater.sql.run.Finishers;
import io.tidewater.sql.run.QueryReaders;
import io.tidewater.sql.run.RewriteCheck;
import io.tidewater.sql.run.ShortReadRouter;
import io.tidewater.sql.statement.SqlTokenizer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** SQL, scans, materialized views and search on one node. */
public final class QueryPart implements AutoCloseable {
    public static final List<Setting<?>> SETTINGS = Stream.of(
                    Coordinator.SETTINGS, DerivedPart.SETTINGS, Splits.SETTINGS)
            .flatMap(List::stream)
            .toList();

    private final ScanWorker worker;
    private final Finishers finishers;
    private final ScanService scans;
    private final Splits splits;
    private final DerivedPart derived;
    private final Coordinator coordinator;
    private final Engine engine;
    private final QueryReaders readers;
    private final MirroredReads mirrored;
    private final ShortReads shortReads;
    private final BatchScheduler batches;
    private final List<BatchWorker<?, ?>> batchWorkers;

    private QueryPart(
            ScanWorker worker,
            Finishers finishers,
            ScanService scans,
            Splits splits,
            DerivedPart derived,
            Coordinator coordinator,
            Engine engine,
            QueryReaders readers,
            MirroredReads mirrored,
            ShortReadRouter router,
            BatchScheduler batches,
            List<BatchWorker<?, ?>> batchWorkers) {
        this.shortReads = ((ShortReads) QueryPart::countAgainstQuota).orElse(router);
        this.batchWorkers = batchWorkers;
        this.mirrored = mirrored;
        this.batches = batches;
        this.worker = worker;
        this.finishers = finishers;
        this.scans = scans;
        this.splits = splits;
        this.derived = derived;
        this.coordinator = coordinator;
        this.engine = engine;
        this.readers = readers;
    }

    /** It does not wait for other nodes. */
    public static QueryPart start(
            NodeContext node,
            EnginePart enginePart,
            Cluster cluster,
            PartitionLogs logs,
            HotTier hotTier,
            Catalog catalog,
            ObjectStore store,
            FileCache cache,
            ExternalStore external,
            Supplier<Cuts> cuts,
            RowWriter writer,
            List<SystemTable> systemTables) {
        Engine engine = enginePart.engine();
        Catalog forScans = catalog;
        ScanWorker worker = new ScanWorker(node, engine, cluster, hotTier, forScans, cache);
        ScanService scans = new ScanService(node, engine, cluster, forScans, cache, worker);
        ViewCompiler views = new ViewCompiler(engine);
        DerivedPart derived = DerivedPart.start(
                new StageDependencies(
                        node,
                        cluster,
                        logs,
                        new UnerasedHotTier(hotTier, cluster),
                        catalog,
                        store,
                        cache,
                        engine,
                        scans),
                views,
                cuts);
        RepeatedRollups remembering = new RepeatedRollups(
                scans,
                cluster,
                (token, deadline) -> cuts.get().await(List.of(token), Level.REPLICATED.label(), Access.ALL, deadline),
                node.bytesFor(MemoryShare.REPEATED_ROLLUPS),
                Deadline::nowMillis);
        BulkServices bulk = new BulkServices(node, engine, catalog, cache, external);
        Splits splits = new Splits(node, engine, cluster, catalog, cache, scans, new PartWriter(bulk));
        QueryReaders readers = new QueryReaders(
                cuts, catalog, remembering, derived.views(), derived.searches(), splits, derived.deadLists());
        Coordinator coordinator = new Coordinator(node, engine, cluster, readers, writer, systemTables, bulk);
        ScanSource scanSource = new ScanSource(node.nodeId(), cluster, catalog, remembering, worker);
        ReadAdmission admission = coordinator.readAdmission();
        BatchScheduler batches = new BatchScheduler(node, cluster, cuts, admission);
        Finishers finishers = new Finishers(node, engine);
        MirroredReads mirrored = new MirroredReads(
                new MirrorDependencies(node, cluster, logs, hotTier, readers, views), admission, finishers);
        BatchedReads batched = new BatchedReads(node.metrics(), readers, scanSource, batches, finishers);
        return new QueryPart(
                worker,
                finishers,
                scans,
                splits,
                derived,
                coordinator,
                engine,
                readers,
                mirrored,
                new ShortReadRouter(coordinator, cluster, cuts, List.of(mirrored, batched)),
                batches,
                List.of(
                        new BatchWorker<>(node, cluster, logs, scanSource),
                        new BatchWorker<>(node, cluster, logs, derived.route())));
    }

    /** Every port offers its statements to the short reads first, so they are counted here, whichever path answers. */
    private static CompletableFuture<Optional<QueryPage>> countAgainstQuota(QueryRequest request, Access access) {
        QueryQuota quota = access.quota();
        try {
            if (quota.limitsRate() && !SqlTokenizer.firstKeyword(request.sql()).equals("INSERT")) {
                quota.count(System.nanoTime());
            }
            return CompletableFuture.completedFuture(Optional.empty());
        } catch (TidewaterException refusal) {
            return CompletableFuture.failedFuture(refusal);
        }
    }

    public SqlService sql() {
        return coordinator;
    }

    public SystemTable queries() {
        return coordinator.queries();
    }

    /** See {@link Coordinator#statementsOn}. */
    public List<String> statementsOn(Predicate<TableDefinition> test) {
        return coordinator.statementsOn(test);
    }

    /** See {@link ScanWorker#dropSortedCopies}. */
    public boolean dropSortedCopies() {
        return worker.dropSortedCopies();
    }

    /** See {@link Engine#retireSpillFiles}. */
    public void retireSpillFiles() {
        engine.retireSpillFiles();
    }

    /** See {@link Coordinator#forgetStatements}. */
    public void forgetStatements(long tableId) {
        coordinator.forgetStatements(tableId);
    }

    /** See {@link Coordinator#fenceAfter}. */
    public CompletableFuture<Erasures.Fence> fenceAfter(long tableId, int erasure, Deadline deadline) {
        return coordinator.fenceAfter(tableId, erasure, deadline);
    }

    public Conversions conversions() {
        return new ConditionConverter(engine, readers);
    }

    /** See {@link RewriteCheck}. */
    public long countRowsLeft(TableDefinition table, Erasure erasure, Deadline deadline) {
        return new RewriteCheck(engine, readers).countRowsLeft(table, erasure, deadline);
    }

    public ShortReads shortReads() {
        return shortReads;
    }

    public PositionDeletes positionDeletes() {
        return derived.positionDeletes();
    }

    public DerivedStages derivedStages() {
        return derived.stages();
    }

    @Override
    public void close() {
        finishers.close();
        mirrored.close();
        batches.close();
        batchWorkers.forEach(BatchWorker::close);
        coordinator.close();
        derived.close();
        splits.close();
        scans.close();
    }
}
