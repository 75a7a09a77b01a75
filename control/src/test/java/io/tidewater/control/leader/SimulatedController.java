package io.tidewater.control.leader;

import io.tidewater.control.link.NodeView;
import io.tidewater.control.protocol.ControlProtocol;
import io.tidewater.control.state.ControlState;
import io.tidewater.control.state.ControllerMetadata;
import io.tidewater.control.state.StateDelta;
import io.tidewater.control.store.ClusterRecord;
import io.tidewater.spi.cluster.Member;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * One production {@link Controller} after another, with the {@link Invariants} checked after every change. Raft is reduced
 * to what it guarantees: a proposal commits a little later, or may or may not if its leader is deposed. The store takes
 * every edit at once, unless the world has a store of its own.
 */
public final class SimulatedController {
    /** Runs an event on one leadership, unless that is over. */
    public interface Leader {
        void handle(Consumer<Controller> event);
    }

    /** The clock and the network. */
    public interface Dependencies {
        long nowMillis();

        void after(long millis, Runnable action);

        /** It must end in {@link Controller#answered} or {@link Controller#failed} on the sender. */
        void sync(Member member, ControlProtocol.Sync sync, long timeoutMillis, Leader sender);

        /** Sees every change before it takes effect. */
        default void check(ControlState before, ControlState after) {}

        /** Whether something else keeps the record, and tells the leader of it. */
        default boolean keepsRecord() {
            return false;
        }

        default boolean isStoreDown() {
            return false;
        }
    }

    private final RandomGenerator random;
    private final ControllerTimeouts timeouts;
    private final Dependencies world;
    private final IdentityHashMap<byte[], StateDelta> decoded = new IdentityHashMap<>();
    private final Invariants invariants = new Invariants();
    private ControlState state = ControlState.EMPTY;
    private long changes;
    private long proposals;
    private long busyNanos;
    private Controller controller;
    private boolean inDoubt;
    private long restarts;

    /** It counts from the next election. */
    int logNodes = Integer.MAX_VALUE;

    /** What a slow disk adds to each commit. */
    long syncMillis;

    public SimulatedController(RandomGenerator random, ControllerTimeouts timeouts, Dependencies world) {
        this.random = random;
        this.timeouts = timeouts;
        this.world = world;
    }

    /** What has been committed. */
    public ControlState state() {
        return state;
    }

    public long changes() {
        return changes;
    }

    /** The changes, and the empty ones that only prove the quorum. */
    long proposals() {
        return proposals;
    }

    /** Real time spent in the controller's logic. It is only reported, and decides nothing. */
    long busyMillis() {
        return busyNanos / 1_000_000;
    }

    public boolean hasLeader() {
        return controller != null;
    }

    /** Deposes the leader. The next has only the replicated state. */
    public void elect(long afterMillis) {
        depose();
        world.after(afterMillis, () -> {
            depose();
            Effects effects = new Effects();
            controller = new Controller(
                    state, List.of("n0", "n1", "n2"), timeouts, logNodes, inDoubt, effects, world.nowMillis());
            effects.owner = controller;
        });
    }

    /** Most voters restart, on disks that have this state. They are in doubt until it changes. */
    public void restartVoters(ControlState onDisks) {
        depose();
        state = onDisks;
        inDoubt = true;
        restarts++;
    }

    /** The present leader, to be asked. Events go through {@link #handle}. */
    public Controller leader() {
        return controller;
    }

    public void depose() {
        if (controller != null) {
            controller.abandon();
            controller = null;
        }
    }

    /** Starts the first incarnation if the nodes allow that by now, and says whether they did. */
    public boolean tryBootstrap() {
        boolean allowed = controller != null && controller.prepareBootstrap(ClusterRecord.NONE, null) == 1;
        if (allowed) {
            handle(leader -> leader.adopt(ClusterRecord.NONE.leap(1), 0));
        }
        return allowed;
    }

    /** Runs an event on the present leader. Without one, it is lost. */
    public void handle(Consumer<Controller> event) {
        handle(controller, event);
    }

    /** Gives a node's link the news in a sync. */
    public void apply(ControlProtocol.Sync sync, NodeView link) {
        link.noteAddressee(sync.runId());
        ControlState state = link.state();
        for (byte[] change : sync.changes()) {
            state = decode(change).advance(state);
        }
        link.setState(state);
        link.renew(sync.runId(), sync.grant());
    }

    private void handle(Controller target, Consumer<Controller> event) {
        if (target != null && target == controller) {
            long startNanos = System.nanoTime();
            target.advanceTo(world.nowMillis());
            event.accept(target);
            target.act();
            busyNanos += System.nanoTime() - startNanos;
        }
    }

    StateDelta decode(byte[] encoded) {
        return decoded.computeIfAbsent(encoded, StateDelta::decode);
    }

    private final class Effects implements Controller.Effects {
        final long restartsBefore = restarts;
        Controller owner;

        @Override
        public void propose(byte[] encoded) {
            world.after(syncMillis + random.nextLong(2, 8), () -> {
                if (owner != controller
                        && (controller != null
                                || restarts != restartsBefore
                                || random.nextBoolean()
                                || decode(encoded).baseVersion() != state.version())) {
                    return;
                }
                ControlState next = decode(encoded).applyTo(state);
                // A leap may take up a later placement.
                if (next.version() <= state.version() + 1) {
                    invariants.check(state, next);
                }
                inDoubt &= next.version() == state.version();
                world.check(state, next);
                changes += next.version() == state.version() ? 0 : 1;
                proposals++;
                state = next;
                handle(owner, Controller::committed);
                if (world.keepsRecord()) {
                    return;
                }
                handle(owner, leader -> {
                    if (leader.listingVersion() != 0) {
                        leader.recordStored(ClusterRecord.of(state)
                                .renumber(state.version(), state.metadata().epochCeiling()));
                    }
                });
                ControllerMetadata.Pending pending = state.metadata().pending();
                if (pending != null) {
                    handle(owner, leader -> leader.editStored(pending.requestId(), null));
                }
            });
        }

        @Override
        public void sync(Member member, ControlProtocol.Sync sync, long timeoutMillis) {
            world.sync(member, sync, timeoutMillis, event -> handle(owner, event));
        }

        @Override
        public boolean isStoreKnownDown() {
            return world.isStoreDown();
        }
    }
}
