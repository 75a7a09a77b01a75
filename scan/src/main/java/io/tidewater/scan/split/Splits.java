package io.tidewater.scan.split;

import io.tidewater.core.Deadline;
import io.tidewater.core.Rendezvous;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.scan.Scans;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.Engine;
import io.tidewater.scan.engine.EngineStatement;
import io.tidewater.scan.engine.ParameterRow;
import io.tidewater.scan.task.Part;
import io.tidewater.scan.task.TableRead;
import io.tidewater.scan.worker.LocalTables;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.lake.Catalog;
import io.tidewater.spi.node.MemoryPlan;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.node.Setting;
import io.tidewater.spi.objects.FileCache;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs this node's split statements, and other nodes' parts. Any thread may call. */
public final class Splits implements AutoCloseable {
    private static final Setting<Long> PART_BYTES = Setting.bytes(
            "query.part_bytes",
            "0",
            "Memory that one part of a split query is sized for; 0 is two thirds of query.memory_bytes");

    public static final List<Setting<?>> SETTINGS = List.of(PART_BYTES);

    /** Nodes beyond one for each part, for those that are lost or halved. */
    private static final int SPARE_NODES = 2;

    private final NodeContext node;
    private final Engine engine;
    private final Cluster cluster;
    private final LocalTables tables;
    private final PartWorker worker;
    /** By the IDs of the runs of this node's statements. */
    private final Map<Long, SpreadRows> writing = new ConcurrentHashMap<>();

    public Splits(
            NodeContext node,
            Engine engine,
            Cluster cluster,
            Catalog catalog,
            FileCache cache,
            Scans scans,
            PartSink sink) {
        this.node = node;
        this.engine = engine;
        this.cluster = cluster;
        tables = new LocalTables(node, engine, cluster, catalog, cache, scans);
        worker = new PartWorker(node, engine, tables, sink);
        node.peers().serve(PartProtocol.CLAIM, (claim, _) -> {
            SpreadRows spread = writing.get(claim.runId());
            return spread == null ? CompletableFuture.failedFuture(PartProtocol.unwanted()) : spread.claim(claim);
        });
    }

    public LocalTables tables() {
        return tables;
    }

    public long partBytes() {
        long given = node.settings().get(PART_BYTES);
        return given > 0
                ? given
                : MemoryPlan.of(node.memoryBytes(), node.settings()).sqlBytes() / 3 * 2;
    }

    /** Those that can run parts, in the same order on every node. */
    public List<String> nodes() {
        List<String> running = cluster.state().members().values().stream()
                .filter(member -> member.state().isRunning() && member.roles().contains(Member.Role.QUERY))
                .map(Member::id)
                .sorted()
                .toList();
        return running.isEmpty() ? List.of(node.nodeId()) : running;
    }

    /** Runs the statement once for each part. It has no inputs but the tables, and has begun when this returns. */
    public SplitResult run(
            EngineStatement statement,
            Map<String, TableRead> reads,
            List<ResultColumn> columns,
            List<Part> parts,
            Deadline deadline) {
        return start(statement, reads, columns, parts, null, deadline);
    }

    /** The same for parts that may write their rows themselves. It gives only the others. */
    public BatchStream write(
            EngineStatement statement,
            Map<String, TableRead> reads,
            List<ResultColumn> columns,
            List<Part> parts,
            SpreadRows spread,
            Deadline deadline) {
        return spread.gather(
                start(statement, reads, columns, parts, spread, deadline),
                engine,
                () -> writing.values().removeIf(spread::equals));
    }

    /** Whether all nodes know of {@link #write}. */
    public boolean canWrite() {
        return cluster.featureLevel() >= 7;
    }

    private SplitResult start(
            EngineStatement statement,
            Map<String, TableRead> reads,
            List<ResultColumn> columns,
            List<Part> parts,
            @Nullable SpreadRows spread,
            Deadline deadline) {
        long tableId = reads.values().stream()
                .filter(read -> read.splitBy() != null)
                .mapToLong(read -> read.cut().tableId())
                .min()
                .orElse(0);
        // This node is the one that no broken link can take away.
        List<String> nodes = Stream.concat(
                        nodes().stream()
                                .sorted(Rendezvous.orderFor(Long.toString(tableId)))
                                .limit((long) parts.size() + SPARE_NODES)
                                .sorted(),
                        Stream.of(node.nodeId()).filter(nodes()::contains))
                .distinct()
                .toList();
        ColumnBatch parameters = ParameterRow.toRow(statement.parameters());
        SplitResult result = new SplitResult(
                engine,
                columns,
                parts,
                nodes,
                (runner, part) -> {
                    PartProtocol.Task task = new PartProtocol.Task(
                            ThreadLocalRandom.current().nextLong(),
                            statement.sql(),
                            parameters,
                            reads,
                            part,
                            deadline.remainingMillis(),
                            spread == null ? null : true);
                    if (spread != null) {
                        writing.put(task.id(), spread);
                    }
                    return new RemotePart(node.peers(), runner, task, columns, deadline);
                },
                Objects.requireNonNullElseGet(spread, SpreadRows::new),
                deadline);
        nodes.forEach(runner -> Thread.startVirtualThread(() -> result.drive(runner)));
        return result;
    }

    @Override
    public void close() {
        worker.close();
    }
}
