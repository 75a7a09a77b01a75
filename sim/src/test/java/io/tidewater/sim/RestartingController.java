package io.tidewater.sim;

import io.tidewater.control.FakeCatalog;
import io.tidewater.control.leader.Controller;
import io.tidewater.control.protocol.ControlProtocol;
import io.tidewater.control.state.ClusterIdentity;
import io.tidewater.control.state.ControlState;
import io.tidewater.control.state.Placement;
import io.tidewater.control.store.ClusterRecord;
import io.tidewater.control.store.RecordKeeper;
import io.tidewater.control.store.RecordStore;
import io.tidewater.core.Build;
import io.tidewater.core.Problem;
import io.tidewater.log.sim.Promises.Invariant;
import io.tidewater.log.sim.Scheduler;
import io.tidewater.log.sim.SimNode;
import io.tidewater.log.sim.World;
import io.tidewater.spi.cluster.Assignment;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.testing.MemoryObjectStore;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * A controller whose voters can restart on old disks. Each leader has a production {@link RecordKeeper}, and each node saves the
 * placements that it hears, as late as a slow disk would.
 */
final class RestartingController extends LinkedController {
    /** Credentials whose removal has been acknowledged. */
    final Set<String> revoked = new HashSet<>();

    /** The last state that has committed, whatever the voters' disks hold now. */
    ControlState latest = ControlState.EMPTY;

    private final World world;
    private final Scheduler scheduler;
    private final MemoryObjectStore store = new MemoryObjectStore();
    private final FakeCatalog catalog = new FakeCatalog();
    private final Map<String, Placement> heard = new HashMap<>();
    private final Map<String, Placement> saved = new HashMap<>();
    private final int maxSaveMillis;
    private Term term;

    RestartingController(World world) {
        super(world);
        this.world = world;
        this.scheduler = world.scheduler;
        maxSaveMillis = scheduler.oneOf(List.of(5, 500, 20_000));
        scheduler.every(10, scheduler.oneOf(List.of(30, 400)), this::keepRecord);
    }

    @Override
    public boolean keepsRecord() {
        return true;
    }

    @Override
    public boolean isStoreDown() {
        return world.lake.isDown();
    }

    @Override
    void heard(SimNode node, ControlState state) {
        Placement placement = Placement.of(state);
        heard.put(node.id(), placement);
        long runId = node.runId();
        scheduler.after(scheduler.between(maxSaveMillis / 2, maxSaveMillis), () -> {
            if (node.runId() == runId) {
                saved.merge(node.id(), placement, (one, other) -> one.version() > other.version() ? one : other);
            }
        });
    }

    @Override
    public void register(SimNode node) {
        heard.remove(node.id());
        super.register(node);
    }

    @Override
    ControlProtocol.Registration registrationOf(SimNode node, Member run, long shownInVersion) {
        if (latest.incarnation() == 0) {
            return super.registrationOf(node, run, shownInVersion);
        }
        boolean isNew = shownInVersion == 0;
        Placement own = isNew ? saved.get(node.id()) : null;
        return new ControlProtocol.Registration(
                run,
                1,
                new ClusterIdentity(0, 1, isNew ? 0 : 1),
                shownInVersion,
                ControlProtocol.Claim.NEW,
                own == null ? null : new ControlProtocol.Known(own.metadata().clusterId(), 1, own.version()),
                isNew ? ControlProtocol.Logs.endingAt(node.log().replayedEnds()) : null);
    }

    /** Rows would be lost only if more faults followed, so the rules themselves are checked too. */
    @Override
    public void check(ControlState before, ControlState after) {
        if (after.version() == before.version()) {
            return;
        }
        Invariant.ACKNOWLEDGED_ROWS_ARE_KEPT.require(
                after.version() > latest.version(), () -> "Version %d is used again".formatted(after.version()));
        Invariant.ACKNOWLEDGED_ROWS_ARE_KEPT.require(
                after.credentials().keySet().stream().noneMatch(revoked::contains), () -> "A revoked key is back");
        if (after.version() == before.version() + 1) {
            super.check(before, after);
            Set<String> gained = after.holders();
            gained.removeAll(before.holders());
            Invariant.ACKNOWLEDGED_ROWS_ARE_KEPT.require(
                    gained.isEmpty() || listedNodes().containsAll(gained), () -> "The record does not list " + gained);
        } else {
            Invariant.TOKENS_NAME_THEIR_ROWS.require(
                    after.tables().values().stream()
                            .flatMap(table -> table.assignments().stream())
                            .mapToInt(Assignment::epoch)
                            .allMatch(epoch -> epoch > latest.highestEpoch()),
                    () -> "A leap issues an epoch again");
            checkReplicasAreKept(after);
        }
        latest = after;
    }

    /** The last start record is on two of the active replicas, and so may be rows that no other node has. */
    private void checkReplicasAreKept(ControlState leap) {
        latest.tables().forEach((id, table) -> {
            for (int partition = 0; partition < table.assignments().size(); partition++) {
                List<String> active = table.assignments().get(partition).activeReplicas();
                Assignment next = leap.tables().get(id).assignments().get(partition);
                long dropped = active.stream()
                        .filter(nodeId -> !next.replicas().contains(nodeId)
                                && !next.activeReplicas().contains(nodeId))
                        .count();
                Invariant.ACKNOWLEDGED_ROWS_ARE_KEPT.require(
                        dropped < 2, () -> "A leap goes from %s to %s".formatted(active, next));
            }
        });
    }

    private void keepRecord() {
        if (!controller.hasLeader() || latest.incarnation() == 0 || isStoreDown()) {
            return;
        }
        if (term == null || term.leader != controller.leader()) {
            term = new Term(controller.leader());
        }
        if (term.adopted.isDone()) {
            term.keeper.step();
            List<String> spares = latest.metadata().listedSpares();
            Invariant.ACKNOWLEDGED_ROWS_ARE_KEPT.require(
                    spares.isEmpty() || listedNodes().containsAll(spares),
                    () -> "The record does not list the spares " + spares);
        }
    }

    private List<String> listedNodes() {
        return new RecordStore(store).find().orElseThrow().ingestNodes();
    }

    /** One leadership, as its keeper sees it. Where that would block, its next step waits instead. */
    private final class Term implements RecordKeeper.Leader {
        final Controller leader;
        final RecordKeeper keeper = new RecordKeeper(new RecordKeeper.Dependencies(
                store,
                () -> catalog,
                this,
                Map.of(),
                Build.STABLE_LEVEL,
                RestoreSimulation.TIMES,
                null,
                null,
                scheduler::now,
                () -> Site.wallClock(scheduler),
                scheduler.random()));
        CompletableFuture<?> adopted = CompletableFuture.completedFuture(null);

        Term(Controller leader) {
            this.leader = leader;
        }

        @Override
        public ControlState state() {
            return leader.state();
        }

        @Override
        public ControlState confirm() {
            return leader.state();
        }

        @Override
        public boolean isInDoubt() {
            return leader.isInDoubt();
        }

        @Override
        public boolean prepareLeap(ClusterRecord record) {
            boolean isSettled = leader.prepareLeap(record);
            for (Member member : isSettled ? List.<Member>of() : leader.survey().toAsk()) {
                SimNode node = world.node(member.id());
                if (node.isUp()) {
                    Placement placement = heard.getOrDefault(node.id(), saved.get(node.id()));
                    carry(
                            node,
                            () -> controller.handle(current -> current.survey().hear(node.id(), placement)));
                }
            }
            return isSettled;
        }

        @Override
        public void adopt(ClusterRecord record, int epochFloor) {
            scheduler.trace("leap", record);
            controller.handle(current -> adopted = current.adopt(record, epochFloor));
        }

        @Override
        public long listingVersion() {
            return leader.listingVersion();
        }

        @Override
        public void recordStored(ClusterRecord record) {
            controller.handle(current -> current.recordStored(record));
        }

        @Override
        public void editStored(long requestId, Problem refusal) {
            controller.handle(current -> current.editStored(requestId, refusal));
        }

        @Override
        public void notReplacedAt(long millis) {
            controller.handle(current -> current.noteReplaced(false));
        }

        @Override
        public Map<String, String> places() {
            return Map.of();
        }

        @Override
        public boolean hasLeftPlaces(ControlState state) {
            return false;
        }

        @Override
        public void placesForgotten(Map<String, String> places) {
            throw new AssertionError("No voter moves");
        }

        @Override
        public long prepareBootstrap(ClusterRecord stored, String objection) {
            throw new AssertionError("Voters that have a state need no restore");
        }

        @Override
        public void foundSuccessor() {
            throw new AssertionError("The store holds no other cluster");
        }
    }
}
