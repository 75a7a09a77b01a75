package io.tidewater.lake;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.wire.Empty;
import io.tidewater.lake.catalog.VersionTracker;
import io.tidewater.lake.commit.Change;
import io.tidewater.lake.commit.Committer;
import io.tidewater.lake.commit.TableWriter;
import io.tidewater.lake.commit.Witnesses;
import io.tidewater.lake.seal.PendingSeals;
import io.tidewater.lake.seal.TableSealer;
import io.tidewater.lake.settings.LakeSettings;
import io.tidewater.lake.upkeep.CommitterTerm;
import io.tidewater.lake.upkeep.Garbage;
import io.tidewater.lake.upkeep.ReadSamples;
import io.tidewater.lake.upkeep.Upkeep;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.node.NodeContext;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/** Starts and stops this node's work for each table as the controller's decisions change. */
final class TableRoles implements AutoCloseable {
    /** Every node follows every table, and seals whichever partitions it leads. */
    private record Attendance(VersionTracker follower, TableSealer sealer) {
        void close() {
            follower.close();
            sealer.close();
        }
    }

    private record Office(long term, Committer committer, Upkeep upkeep) {
        void close() {
            upkeep.close();
            committer.close();
        }
    }

    private final TableSealer.Services services;
    private final NodeContext node;
    private final Map<Long, Attendance> tables = new ConcurrentHashMap<>();
    private final Map<Long, Office> offices = new ConcurrentHashMap<>();
    private boolean closed;

    TableRoles(TableSealer.Services services) {
        this.services = services;
        this.node = services.node();
        node.peers()
                .serve(
                        Committer.APPEND,
                        (proposal, _) -> committer(proposal.tableId()).propose(proposal));
        node.peers().serve(Committer.ANNOUNCE, (proposal, sender) -> {
            committer(proposal.tableId()).announce(proposal, sender);
            return CompletableFuture.completedFuture(Empty.VALUE);
        });
        node.peers().serve(Committer.EXPECT, (intent, sender) -> {
            committer(intent.tableId()).expect(sender);
            return CompletableFuture.completedFuture(Empty.VALUE);
        });
        node.peers()
                .serve(
                        Committer.DEFINE,
                        (request, _) -> committer(request.table().id())
                                .submit(new Change.Define(request.table()), request.incarnation()));
        node.peers().serve(ReadSamples.REPORT, (sample, _) -> {
            Office office = offices.get(sample.tableId());
            if (office != null) {
                office.upkeep().readSamples().add(sample);
            }
            return CompletableFuture.completedFuture(Empty.VALUE);
        });
        PendingSeals.serve(node.peers(), tableId -> {
            Attendance table = tables.get(tableId);
            return table == null ? Long.MAX_VALUE : table.sealer().oldestBasis();
        });
        gauge(
                "lake_compaction_debt_bytes",
                "Bytes in the merges that are due or running, for the tables that this node commits to",
                Upkeep::compactionDebtBytes);
        gauge("lake_garbage_objects", "Objects of those tables that wait to be deleted", Upkeep::garbageObjects);
    }

    void withSealer(long tableId, Consumer<TableSealer> action) {
        Attendance table = tables.get(tableId);
        if (table != null) {
            action.accept(table.sealer());
        }
    }

    void report(ReadSamples.Sample sample) {
        TablePlacement table = services.cluster().state().tables().get(sample.tableId());
        if (table != null) {
            node.peers().send(table.committer(), ReadSamples.REPORT, sample);
        }
    }

    void onVersion(long tableId) {
        withSealer(tableId, TableSealer::wake);
        Office office = offices.get(tableId);
        if (office != null) {
            office.upkeep().onVersion();
        }
    }

    /** What keeps this node's rows of a table from becoming durable, or empty. */
    String sealingError(long tableId) {
        Attendance table = tables.get(tableId);
        return table == null ? "" : table.sealer().error();
    }

    /** Fails unless this node is the table's committer. */
    Upkeep upkeep(long tableId) {
        return office(tableId).upkeep();
    }

    /** See {@link VersionTracker#scrub}. */
    boolean scrubVersions(long tableId, int erasure) throws IOException {
        Attendance table = tables.get(tableId);
        return table != null && table.follower().scrub(erasure);
    }

    boolean hasGap(long tableId) {
        Attendance table = tables.get(tableId);
        return table != null && table.sealer().hasGap();
    }

    synchronized void update(ClusterState state) {
        if (closed) {
            return;
        }
        tables.forEach((tableId, table) -> {
            if (!state.tables().containsKey(tableId)) {
                tables.remove(tableId);
                table.close();
                table.follower().forget();
                services.catalog().forget(tableId);
            }
        });
        offices.forEach((tableId, office) -> {
            TablePlacement placement = state.tables().get(tableId);
            if (placement == null
                    || !placement.committer().equals(node.nodeId())
                    || placement.committerTerm() != office.term()) {
                offices.remove(tableId);
                office.close();
            }
        });
        state.tables().forEach((tableId, placement) -> {
            Attendance table = tables.computeIfAbsent(
                    tableId,
                    _ -> new Attendance(
                            new VersionTracker(tableId, node, services.catalog(), state, services.threads()),
                            new TableSealer(services, tableId, state.incarnation())));
            if (placement.committer().equals(node.nodeId())) {
                offices.computeIfAbsent(tableId, _ -> takeOffice(placement, state.incarnation(), table.follower()))
                        .committer()
                        .update(placement.definition());
            }
            table.follower().update(state);
            table.sealer().wake();
        });
    }

    private Office takeOffice(TablePlacement placement, long incarnation, VersionTracker follower) {
        long tableId = placement.definition().id();
        LakeSettings settings = services.settings();
        Garbage garbage = new Garbage(settings.graceMillis());
        Committer committer = new Committer(
                placement.definition(),
                incarnation,
                new TableWriter(
                        tableId,
                        services.catalog(),
                        settings,
                        incarnation,
                        placement.committerTerm(),
                        new Witnesses(tableId, incarnation, node, services.cluster())),
                result -> {
                    garbage.add(result.retired(), result.version());
                    follower.onCommit();
                },
                node,
                settings,
                services.threads());
        CommitterTerm duty = new CommitterTerm(
                tableId, node, services.cluster(), services.catalog(), committer, settings, services.threads());
        return new Office(placement.committerTerm(), committer, new Upkeep(duty, garbage));
    }

    private Committer committer(long tableId) {
        return office(tableId).committer();
    }

    private Office office(long tableId) {
        Office office = offices.get(tableId);
        if (office == null) {
            throw new TidewaterException(
                    ErrorCode.UNAVAILABLE, "Node %s does not commit to table %d".formatted(node.nodeId(), tableId));
        }
        return office;
    }

    private void gauge(String name, String help, ToLongFunction<Upkeep> value) {
        node.metrics().gauge(name, help, () -> (double)
                offices.values().stream().map(Office::upkeep).mapToLong(value).sum());
    }

    @Override
    public synchronized void close() {
        closed = true;
        offices.values().forEach(Office::close);
        tables.values().forEach(Attendance::close);
    }
}
