package io.tidewater.server;

import io.tidewater.control.ControlPart;
import io.tidewater.core.Deadline;
import io.tidewater.core.protocol.ClientProtocol;
import io.tidewater.core.wire.ClientBuffers;
import io.tidewater.core.wire.ConnectionLimiter;
import io.tidewater.core.wire.Dispatcher;
import io.tidewater.core.wire.Network;
import io.tidewater.core.wire.PeerBuffers;
import io.tidewater.cuts.StageSources;
import io.tidewater.cuts.Stages;
import io.tidewater.cuts.route.LeaderRouter;
import io.tidewater.cuts.route.TableLookup;
import io.tidewater.lake.LakePart;
import io.tidewater.log.LogPart;
import io.tidewater.objects.ObjectsPart;
import io.tidewater.peers.SocketPeers;
import io.tidewater.query.QueryPart;
import io.tidewater.scan.engine.EnginePart;
import io.tidewater.server.api.IcebergEndpoints;
import io.tidewater.server.api.KeyEndpoints;
import io.tidewater.server.api.OperatorEndpoints;
import io.tidewater.server.api.SqlEndpoint;
import io.tidewater.server.api.StageEndpoints;
import io.tidewater.server.api.StatementTickets;
import io.tidewater.server.api.UsageEndpoint;
import io.tidewater.server.api.WriteEndpoints;
import io.tidewater.server.auth.Authenticator;
import io.tidewater.server.auth.KeyRing;
import io.tidewater.server.binary.NativeEndpoints;
import io.tidewater.server.console.ConsoleActivity;
import io.tidewater.server.console.ConsoleLoad;
import io.tidewater.server.console.ConsoleOverview;
import io.tidewater.server.console.ConsolePages;
import io.tidewater.server.erase.ErasureService;
import io.tidewater.server.erase.NodeParts;
import io.tidewater.server.erase.NodePlace;
import io.tidewater.server.http.HttpRoutes;
import io.tidewater.server.observe.ClusterTables;
import io.tidewater.server.observe.ImpairmentDetector;
import io.tidewater.server.observe.LoadMeter;
import io.tidewater.server.observe.MachineLoad;
import io.tidewater.server.observe.MetricHistory;
import io.tidewater.server.observe.NodeReports;
import io.tidewater.server.observe.ProducersTable;
import io.tidewater.server.observe.Strain;
import io.tidewater.server.observe.Trials;
import io.tidewater.server.observe.UtilizationReporter;
import io.tidewater.server.postgres.PostgresServer;
import io.tidewater.server.service.OpenCalls;
import io.tidewater.server.service.RequestWorkers;
import io.tidewater.server.service.Services;
import io.tidewater.server.service.StallTimeouts;
import io.tidewater.server.write.FairLogs;
import io.tidewater.server.write.WriteGateway;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.lake.DurableTables;
import io.tidewater.spi.log.HotTier;
import io.tidewater.spi.node.MemoryPlan;
import io.tidewater.spi.node.MemoryShare;
import io.tidewater.spi.node.Metrics;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.node.Setting;
import io.tidewater.spi.node.Settings;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.sql.RowWriter;
import io.tidewater.spi.sql.SystemTable;
import io.tidewater.spi.task.Background;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One run of a node, in one incarnation of the cluster: its parts, wired together and put behind its ports. */
public final class Node implements AutoCloseable {
    /** Every setting that a node knows. */
    public static final List<Setting<?>> SETTINGS = Stream.of(
                    NodeSettings.ALL,
                    PostgresServer.SETTINGS,
                    SecuritySettings.ALL,
                    ControlPart.SETTINGS,
                    LogPart.SETTINGS,
                    ObjectsPart.SETTINGS,
                    LakePart.SETTINGS,
                    EnginePart.SETTINGS,
                    QueryPart.SETTINGS)
            .flatMap(List::stream)
            .distinct()
            .toList();

    private static final Logger LOG = LoggerFactory.getLogger(Node.class);
    private static final long HANDOVER_MILLIS = 10_000;
    private static final long OPEN_CALLS_MILLIS = 10_000;

    /** What to close, last started first. */
    private final ArrayDeque<AutoCloseable> started;

    private final OpenCalls calls = new OpenCalls();
    private final ControlPart control;
    private final LogPart log;
    private final OperatorEndpoints operators;

    /** Such a node may be removed next, and no ERASE would reach its folder then. */
    private boolean stopsDrained;

    private Node(Settings settings, Interposer interposer, ArrayDeque<AutoCloseable> started) {
        this.started = started;
        NodeSettings own = new NodeSettings(settings);
        MemoryPlan.of(own.memoryBytes(), settings)
                .checkFits(Runtime.getRuntime().maxMemory());
        SecuritySettings security = new SecuritySettings(settings, own.isOnLoopback());
        Member self = own.member(new SecureRandom().nextLong(1, Long.MAX_VALUE));
        Path directory = own(NodeFolder.claim(
                        Path.of(settings.get(NodeSettings.DIRECTORY)), self.id(), own.memoryBytes()))
                .path();

        // This runs once the parts have closed their files, while the folder is still locked.
        started.push(() -> {
            if (stopsDrained) {
                NodePlace.deleteRowsIn(directory);
                LOG.info("Node {} is drained, and has deleted its copies of rows", self.id());
            }
        });

        Authenticator authenticator = security.newAuthenticator(interposer.isAudited());

        // Clients' sockets have threads of their own, so that thousands of them cannot delay replies between nodes.
        Network inbound = own(Network.paced("native", Math.ceilDiv(own.cores(), 4)));
        Network outbound = own(new Network("peers", 1, security.callingTls()));
        Network web = own(new Network("http", Math.ceilDiv(own.cores(), 8)));
        Dispatcher<SocketPeers.Caller> dispatcher = new Dispatcher<>(authenticator::admit);
        PeerBuffers frames = new PeerBuffers(MemoryShare.PEER_FRAMES.of(own.memoryBytes()), directory);
        SocketPeers peers = own(new SocketPeers(self.id(), security.clusterSecret(), outbound, dispatcher, frames));
        NodeContext context = new NodeContext(
                self.id(), self.runId(), directory, own.cores(), own.memoryBytes(), settings, new Metrics(), peers);
        HttpRoutes routes = new HttpRoutes(authenticator, calls);
        ClientBuffers buffers = new ClientBuffers(
                context.bytesFor(MemoryShare.HTTP_BODIES),
                context.bytesFor(MemoryShare.UNREAD_ANSWERS),
                settings.get(StallTimeouts.TIMEOUT));
        context.metrics()
                .gauge(
                        "client_buffer_bytes",
                        "Requests that are arriving, and answers that wait for slow clients",
                        buffers::heldBytes);
        context.metrics().gauge("peer_buffer_bytes", "Memory of messages to and from other nodes", frames::heldBytes);
        context.metrics()
                .gauge(
                        "peer_spilled_bytes_total",
                        "Files for such messages that found no memory",
                        frames::spilledBytes);
        ConnectionLimiter nativeLimiter = security.newLimiter();
        inbound.listen(own.nativeAddress(), channel -> {
            nativeLimiter.enter(channel);
            dispatcher.attach(channel, buffers);
        });
        routes.listen(web, own.httpAddress(), security.newLimiter(), buffers, context.memory());

        // The parts need one another in a circle, which these close once the later ones exist.
        CompletableFuture<DurableTables> durableTables = new CompletableFuture<>();
        CompletableFuture<HotTier> laterHotTier = new CompletableFuture<>();
        CompletableFuture<Stages> laterStages = new CompletableFuture<>();
        CompletableFuture<WriteGateway> laterWrites = new CompletableFuture<>();

        ObjectsPart objects = own(ObjectsPart.start(context));
        ObjectStore store = objects.store();
        control = own(ControlPart.start(
                context,
                self,
                own.nativeAddress(),
                store,
                durableTables::join,
                new ControlPart.LocalLogs(
                        () -> LogPart.incarnationOnDisk(context),
                        () -> laterHotTier.isDone() ? laterHotTier.join().replayedEnds() : null)));
        Cluster cluster = control.cluster();
        objects.join(cluster, context.nodeId());
        context.background()
                .nameTablesBy(id -> Optional.ofNullable(cluster.state().tables().get(id))
                        .map(table -> table.definition().name())
                        .orElse(Long.toString(id)));
        cluster.subscribe(state -> peers.fanout().arrange(state, settings.get(NodeSettings.DIRECT_NODES)));
        peers.publishTo(context.metrics()::gauge);
        log = own(LogPart.start(context, cluster, durableTables::join, store::isKnownDown));
        laterHotTier.complete(log.hotTier());
        inbound.keepStepWith(log::rounds);
        EnginePart engine = own(interposer.startEngine(context, objects.cache()));
        LakePart lake = own(LakePart.start(
                context,
                cluster,
                store,
                objects.cache(),
                log.sealSource(),
                log.hotTier(),
                engine.parquetFiles(),
                engine.erasedRowFinder()));
        durableTables.complete(lake.durableTables());
        context.background().pacer().watchSyncs(log.logs()::diskDelayNanos);
        log.watchCompaction(lake::freshFileCount);

        NodeReports reports = new NodeReports(context, cluster);
        List<SystemTable> systemTables = new ArrayList<>(new ClusterTables(cluster, reports, laterStages::join).all());
        ProducersTable producers = new ProducersTable(context, cluster);
        systemTables.add(producers);
        systemTables.addAll(lake.systemTables());
        RowWriter inserts =
                (table, batch, level, deadline) -> laterWrites.join().write(table, batch, level, deadline);
        QueryPart query = own(QueryPart.start(
                context,
                engine,
                interposer.clusterForEdits(cluster),
                log.logs(),
                interposer.hotTierForQueries(log.hotTier()),
                interposer.catalogForQueries(lake.catalog()),
                store,
                objects.cache(),
                objects.external(),
                laterStages::join,
                inserts,
                systemTables));

        ScheduledThreadPoolExecutor timer = new ScheduledThreadPoolExecutor(
                1, Thread.ofPlatform().name("stages").daemon().factory(), (_, _) -> {});
        timer.setRemoveOnCancelPolicy(true);
        started.push(timer::shutdownNow);
        Background background = context.background();
        background.repeat(
                "Measuring the load",
                timer,
                LoadMeter.PERIOD_MILLIS,
                new LoadMeter(cluster, log.hotTier(), control::reportLoad));
        background.repeat(
                "Watching the disk and the store",
                timer,
                ImpairmentDetector.PERIOD_MILLIS,
                new ImpairmentDetector(
                        () -> store.isKnownDown() || control.hasWrongStore(),
                        () -> control.isCutFromStore() || control.hasWrongStore(),
                        log::isDiskFullOrHung,
                        control::reportImpaired));
        background.repeat(
                "Watching the CPU and the backlog",
                timer,
                UtilizationReporter.PERIOD_MILLIS,
                new UtilizationReporter(
                        UtilizationReporter.cpuShare(
                                own.cores(), new Strain(context.metrics()).andThen(background.pacer()::noteCpu), () -> {
                                    List<String> readers =
                                            cluster.state().reads().readers();
                                    return !readers.isEmpty() && !readers.contains(self.id());
                                }),
                        log::fill,
                        control::reportPressure));
        background.repeat(
                "Watching the machine",
                timer,
                MachineLoad.PERIOD_MILLIS,
                new MachineLoad(Path.of("/proc"), control::reportCpu));
        own(new Trials(context, cluster, store, timer, control));

        KeyRing keys = new KeyRing(control);
        authenticator.consult(keys);
        TableLookup tables = new TableLookup(interposer.clusterForTables(cluster));
        LeaderRouter router = new LeaderRouter(cluster, timer);
        StageSources sources = new StageSources(
                interposer.logsForStages(log.logs()),
                log.hotTier(),
                lake.catalog(),
                query.derivedStages(),
                store::isKnownDown);
        Stages stages = new Stages(context, interposer.clusterForEdits(cluster), tables, router, sources, timer);
        laterStages.complete(stages);
        log.watchStages(query.derivedStages()::fill);
        lake.useCuts(stages);
        FairLogs fairLogs = own(new FairLogs(context, log.logs(), producers.start(background, timer)));
        WriteGateway writes =
                new WriteGateway(context, cluster, fairLogs, lake.catalog(), router, stages, stages.writeGate());
        laterWrites.complete(writes);

        own(lake.startPublishing(query.positionDeletes()));
        Services services = new Services(
                cluster,
                tables,
                writes,
                stages,
                query.sql(),
                stages.forClients(query.shortReads()),
                own(new RequestWorkers(own.cores())),
                own(new ErasureService(new NodeParts(context, control, log, objects, lake, query))),
                lake,
                calls);
        new NativeEndpoints(services, keys, context, reports, dispatcher);
        dispatcher.checkSizes(ClientProtocol.WRITE, fairLogs::requireRoom);
        dispatcher.checkSizes(WriteGateway.FORWARD, fairLogs::requireRoom);
        new WriteEndpoints(services, routes);
        new UsageEndpoint(services, routes);
        new SqlEndpoint(services, new StatementTickets(context, routes), routes);
        new StageEndpoints(services, routes);
        new IcebergEndpoints(services, lake, routes);
        operators = new OperatorEndpoints(self, control, context.metrics(), routes);
        new KeyEndpoints(services, authenticator, keys, routes);
        new ConsoleOverview(services, systemTables, context.nodeId(), routes);
        new ConsoleLoad(producers, systemTables, routes);
        new ConsoleActivity(new MetricHistory(context, cluster, timer), query.queries(), routes);
        ConsolePages.addTo(routes);

        own(new PostgresServer(context, own.postgresAddress(), services, authenticator, security::servingTls));
        routes.markComplete();
        LOG.info(
                "Node {} listens on {}://{} and, for native clients, on {}",
                self.id(),
                security.servingTls().isEmpty() ? "http" : "https",
                self.httpAddress(),
                self.nativeAddress());
        if (self.cold()) {
            own(WarmUp.start(context, cluster, reports, engine, control::reportWarm));
        }
    }

    /** Starts a node without waiting for any other. An IllegalArgumentException names a bad setting. */
    public static Node start(Map<String, String> values) {
        return start(values, Interposer.NONE);
    }

    static Node start(Map<String, String> values, Interposer interposer) {
        Settings settings = new Settings(values);
        settings.verify(SETTINGS);
        ArrayDeque<AutoCloseable> started = new ArrayDeque<>();
        try {
            return new Node(settings, interposer, started);
        } catch (RuntimeException e) {
            closeAll(started);
            throw e;
        }
    }

    /** Completes if the node can no longer be trusted with rows, as after a failed fsync. The process should then end. */
    public CompletableFuture<Throwable> whenFailed() {
        return log.whenFailed();
    }

    /** Completes when a restore has replaced this run's incarnation. Then {@link #abandon} it, and start another. */
    CompletableFuture<Void> whenReplaced() {
        return control.whenReplaced().thenCompose(_ -> operators.whenAnswered());
    }

    /** Stops without a handover, since nobody will go on with its logs. */
    void abandon() {
        closeAll(started);
    }

    /** Hands its partitions over, and lets clients finish and move to other nodes, if any stay. {@link #close} follows. */
    void seeClientsOff() {
        control.leave(Deadline.afterMillis(HANDOVER_MILLIS));
        if (control.cluster().state().members().values().stream()
                        .filter(Member::isOnDuty)
                        .count()
                > 1) {
            calls.finish(Deadline.afterMillis(OPEN_CALLS_MILLIS));
        }
    }

    /** A planned stop: it hands its partitions over and replicates what it has accepted. */
    @Override
    public void close() {
        control.leave(Deadline.afterMillis(HANDOVER_MILLIS));
        if (!log.drain(Deadline.afterMillis(HANDOVER_MILLIS))) {
            LOG.warn("Stopping with accepted rows that no other node has confirmed");
        }
        stopsDrained = control.isDrained();
        closeAll(started);
    }

    private <T extends AutoCloseable> T own(T part) {
        started.push(part);
        return part;
    }

    private static void closeAll(ArrayDeque<AutoCloseable> started) {
        for (AutoCloseable part = started.poll(); part != null; part = started.poll()) {
            try {
                part.close();
            } catch (Exception e) {
                LOG.warn("A part of the node did not stop cleanly", e);
            }
        }
    }
}
