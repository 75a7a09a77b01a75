package io.tidewater.lake;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.wire.Empty;
import io.tidewater.lake.catalog.VersionTracker;
import io.tidewater.lake.commit.Committer;
import io.tidewater.lake.commit.EditTurns;
import io.tidewater.lake.commit.StoreRollbackDetector;
import io.tidewater.lake.commit.TableUpdate;
import io.tidewater.lake.commit.TableWriter;
import io.tidewater.lake.seal.PendingSeals;
import io.tidewater.lake.seal.TableSealer;
import io.tidewater.lake.settings.LakeSettings;
import io.tidewater.lake.upkeep.CommitterTerm;
import io.tidewater.lake.upkeep.Garbage;
import io.tidewater.lake.upkeep.KeyProbe;
import io.tidewater.lake.upkeep.ReadSamples;
import io.tidewater.lake.upkeep.TableMaintenance;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.lake.EditStore;
import io.tidewater.spi.node.HeapBudget;
import io.tidewater.spi.node.MemoryShare;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.stage.Cuts;
import io.tidewater.spi.task.Threads;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/** Starts and stops this node's work for each table as the controller's decisions change. */
final class TableRoles implements AutoCloseable {
    /** What every node runs for a table: it tracks the table's versions, and seals whichever partitions it leads. */
    private record FollowerRole(VersionTracker follower, TableSealer sealer) {
        void close() {
            follower.close();
            sealer.close();
        }
    }

    private record CommitterRole(long term, Committer committer, TableMaintenance maintenance) {
        void close() {
            maintenance.close();
            committer.close();
        }
    }

    private static final long VOUCH_MILLIS = 2_000;

    private final TableSealer.Services services;
    private final NodeContext node;
    private final KeyProbe keys;
    private final HeapBudget waitingSeals;
    private final Map<Long, FollowerRole> tables = new ConcurrentHashMap<>();
    private final Map<Long, CommitterRole> committerRoles = new ConcurrentHashMap<>();

    /** This node's statements' turns, with their tables' IDs. A new committer cannot know at which versions they began. */
    private final Map<EditStore.Turn, Long> turns = new ConcurrentHashMap<>();

    private final CompletableFuture<Cuts> cuts = new CompletableFuture<>();
    private boolean closed;

    TableRoles(TableSealer.Services services, KeyProbe keys) {
        this.keys = keys;
        this.services = services;
        this.node = services.node();
        this.waitingSeals = node.memory().newBudget(node.bytesFor(MemoryShare.WAITING_SEALS));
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
                                .submit(new TableUpdate.Define(request.table()), request.incarnation()));
        node.peers()
                .serve(
                        Committer.EDIT,
                        (edit, _) -> committer(edit.tableId()).submit(edit.update(), edit.incarnation()));
        node.peers()
                .serve(
                        EditTurns.ASK,
                        (ask, _) -> maintenance(ask.tableId())
                                .editTurns(ask.queue())
                                .ask(ask, Threads.nowMillis())
                                .completeOnTimeout(EditTurns.NOT_YET, LakeEdits.ASK_MILLIS, TimeUnit.MILLISECONDS));
        node.peers().serve(Committer.VOUCH, (tableId, _) -> committer(tableId).vouch());
        node.peers().serve(ReadSamples.REPORT, (sample, _) -> {
            CommitterRole committerRole = committerRoles.get(sample.tableId());
            if (committerRole != null) {
                committerRole.maintenance().readSamples().add(sample);
            }
            return CompletableFuture.completedFuture(Empty.VALUE);
        });
        PendingSeals.serve(node.peers(), tableId -> {
            FollowerRole table = tables.get(tableId);
            return turns.entrySet().stream()
                    .filter(turn -> turn.getValue().equals(tableId))
                    .map(turn -> turn.getKey().start())
                    .filter(start -> start.state() == Future.State.SUCCESS)
                    .mapToLong(CompletableFuture::resultNow)
                    .reduce(table == null ? Long.MAX_VALUE : table.sealer().oldestBasis(), Math::min);
        });
        gauge(
                "lake_compaction_debt_bytes",
                "Bytes in the merges that are due or running, for the tables that this node commits to",
                TableMaintenance::compactionDebtBytes);
        gauge(
                "lake_garbage_objects",
                "Objects of those tables that wait to be deleted",
                TableMaintenance::garbageObjects);
    }

    /** Keeps the objects of a turn from being condemned, until it has ended. */
    void protect(long tableId, EditStore.Turn turn, CompletableFuture<?> ended) {
        turns.put(turn, tableId);
        var _ = ended.thenRun(() -> turns.remove(turn));
    }

    void useCuts(Cuts given) {
        cuts.complete(given);
    }

    void withSealer(long tableId, Consumer<TableSealer> action) {
        FollowerRole table = tables.get(tableId);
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
        CommitterRole committerRole = committerRoles.get(tableId);
        if (committerRole != null) {
            committerRole.maintenance().onVersion();
        }
    }

    /** What keeps this node's rows of a table from becoming durable, or empty. */
    String sealingError(long tableId) {
        FollowerRole table = tables.get(tableId);
        return table == null ? "" : table.sealer().error();
    }

    /** Fails unless this node is the table's committer. */
    TableMaintenance maintenance(long tableId) {
        return committerRole(tableId).maintenance();
    }

    /** See {@link VersionTracker#scrub}. */
    boolean scrubVersions(long tableId, int erasure) throws IOException {
        FollowerRole table = tables.get(tableId);
        return table != null && table.follower().scrub(erasure);
    }

    /** Blocks until this node knows the newest version from its committer. */
    void learnFrom(String nodeId, long tableId, Deadline deadline) {
        if (services.cluster().featureLevel() >= 6) {
            deadline.await(node.peers()
                    .call(
                            nodeId,
                            Committer.VOUCH,
                            tableId,
                            deadline.atMostMillis(VOUCH_MILLIS).remainingMillis()));
        }
        FollowerRole table = tables.get(tableId);
        if (table == null || !table.follower().learnFrom(nodeId, deadline)) {
            throw new TidewaterException(
                    ErrorCode.UNAVAILABLE, "Node %s does not tell the table's version".formatted(nodeId));
        }
    }

    boolean hasGap(long tableId) {
        FollowerRole table = tables.get(tableId);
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
        committerRoles.forEach((tableId, committerRole) -> {
            TablePlacement placement = state.tables().get(tableId);
            if (placement == null
                    || !placement.committer().equals(node.nodeId())
                    || placement.committerTerm() != committerRole.term()) {
                committerRoles.remove(tableId);
                committerRole.close();
            }
        });
        state.tables().forEach((tableId, placement) -> {
            FollowerRole table = tables.computeIfAbsent(
                    tableId,
                    _ -> new FollowerRole(
                            new VersionTracker(tableId, node, services.catalog(), state, services.threads()),
                            new TableSealer(services, tableId, state.incarnation())));
            if (placement.committer().equals(node.nodeId())) {
                Committer committer = committerRoles
                        .computeIfAbsent(
                                tableId, _ -> becomeCommitter(placement, state.incarnation(), table.follower()))
                        .committer();
                committer.update(placement.definition());
                if (services.cluster().featureLevel() >= 6) {
                    committer.prepareToVouch();
                }
            }
            table.follower().update(state);
            table.sealer().wake();
        });
    }

    private CommitterRole becomeCommitter(TablePlacement placement, long incarnation, VersionTracker follower) {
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
                        new StoreRollbackDetector(tableId, incarnation, node, services.cluster())),
                result -> {
                    garbage.add(result.retired(), result.version());
                    follower.onCommit();
                },
                node,
                waitingSeals,
                settings,
                services.threads());
        CommitterTerm duty = new CommitterTerm(
                tableId,
                placement.committerTerm(),
                node,
                services.cluster(),
                services.catalog(),
                cuts,
                committer,
                keys,
                settings,
                services.threads());
        return new CommitterRole(placement.committerTerm(), committer, new TableMaintenance(duty, garbage));
    }

    private Committer committer(long tableId) {
        return committerRole(tableId).committer();
    }

    private CommitterRole committerRole(long tableId) {
        CommitterRole committerRole = committerRoles.get(tableId);
        if (committerRole == null) {
            throw new TidewaterException(
                    ErrorCode.UNAVAILABLE, "Node %s does not commit to table %s".formatted(node.nodeId(), tableId));
        }
        return committerRole;
    }

    private void gauge(String name, String help, ToLongFunction<TableMaintenance> value) {
        node.metrics().gauge(name, help, () -> (double) committerRoles.values().stream()
                .map(CommitterRole::maintenance)
                .mapToLong(value)
                .sum());
    }

    @Override
    public synchronized void close() {
        closed = true;
        committerRoles.values().forEach(CommitterRole::close);
        tables.values().forEach(FollowerRole::close);
    }
}
