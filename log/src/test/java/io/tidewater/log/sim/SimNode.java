package io.tidewater.log.sim;

import io.tidewater.core.PartitionId;
import io.tidewater.log.protocol.Envelope;
import io.tidewater.log.protocol.LogEnvironment;
import io.tidewater.log.protocol.LogLimits;
import io.tidewater.log.protocol.LogNode;
import io.tidewater.log.protocol.LogTiming;
import io.tidewater.spi.lake.StateReader;
import io.tidewater.spi.log.PartitionState;
import io.tidewater.spi.node.Metrics;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Gatherers;

/** A machine that runs one {@link LogNode} after another, each with a clock of its own that runs up to 2% off. */
public final class SimNode {
    public final SimDisk disk;

    int reconnects;
    public double stageFill;

    private final World world;
    private final Scheduler scheduler;
    private final String id;
    private final LogLimits limits;
    private Run run;

    SimNode(World world, String id, LogLimits limits) {
        this.world = world;
        this.scheduler = world.scheduler;
        this.id = id;
        this.limits = limits;
        this.disk = new SimDisk(scheduler);
    }

    public String id() {
        return id;
    }

    public boolean isUp() {
        return run != null;
    }

    public boolean isPaused() {
        return run != null && run.paused;
    }

    public boolean isCaughtUp() {
        return run != null && run.caughtUp;
    }

    /** 0 while it is down. */
    public long runId() {
        return run == null ? 0 : run.runId;
    }

    /** For reading only; changes go through {@link #step}. */
    public LogNode log() {
        return run.log;
    }

    public long clockMillis() {
        return run.nowMillis();
    }

    public void start() {
        if (run == null) {
            scheduler.trace("start", id);
            run = new Run();
            disk.attach(run::step);
            run.log.replay();
            run.tick();
            world.control.register(this);
        }
    }

    /** Kills the process. The page cache stays, unless {@link SimDisk#losePower} follows. */
    public void kill() {
        if (run != null) {
            scheduler.trace("kill", id);
            run = null;
            for (SimNode other : world.nodes) {
                scheduler.after(scheduler.between(1, 3), () -> other.step(log -> log.onDisconnect(id)));
            }
        }
    }

    public void pause(long millis) {
        Run paused = run;
        if (paused != null && !paused.paused) {
            scheduler.trace("pause", id, millis);
            paused.paused = true;
            scheduler.after(millis, paused::resume);
        }
    }

    /** Time passes in the middle of a step, once the clock has been read this often. */
    void jumpClock(int afterReadings, long millis) {
        run.readingsBeforeJump = afterReadings;
        run.jumpMillis = millis;
    }

    /** Runs on the log's thread: later if the node is paused, and never if it is down. */
    public void step(Consumer<LogNode> event) {
        Run current = run;
        if (current != null) {
            current.step(() -> event.accept(current.log));
        }
    }

    private final class Run implements LogEnvironment {
        final long runId = scheduler.random().nextLong(1, Long.MAX_VALUE);
        final long bornMillis = scheduler.now();
        final double clockRate = scheduler.random().nextDouble(0.98, 1.02);
        final LogNode log =
                new LogNode(id, runId, limits, disk, this, scheduler.random().split(), new Metrics());
        final Deque<Runnable> held = new ArrayDeque<>();
        boolean paused;
        boolean turnOpen;
        boolean caughtUp;
        long readingsBeforeJump;
        long jumpMillis;

        void step(Runnable event) {
            perform(event);
            if (equals(run) && !turnOpen) {
                turnOpen = true;
                scheduler.after(
                        scheduler.between(0, 1),
                        () -> perform(() -> {
                            turnOpen = false;
                            log.finishTurn();
                        }));
            }
        }

        void tick() {
            step(() -> {
                scheduler.after(LogTiming.TICK_MILLIS, this::tick);
                log.tick();
            });
        }

        void resume() {
            paused = false;
            // What it believes on waking, before any news has reached it, is what a lease must guard.
            perform(() -> {});
            while (!held.isEmpty()) {
                step(held.removeFirst());
            }
        }

        private void perform(Runnable event) {
            if (!equals(run)) {
                return;
            }
            if (paused) {
                held.addLast(event);
                return;
            }
            try {
                event.run();
                if (world.checksEveryStep) {
                    world.promises.checkAfterStep(SimNode.this);
                }
            } catch (SimDisk.Failure failure) {
                log.stop();
                kill();
            }
        }

        @Override
        public int featureLevel() {
            return world.featureLevel;
        }

        @Override
        public long nowMillis() {
            return (long) ((scheduler.now() - bornMillis) * clockRate) + (--readingsBeforeJump < 0 ? jumpMillis : 0);
        }

        @Override
        public void send(String nodeId, Envelope envelope) {
            world.network.send(SimNode.this, world.node(nodeId), envelope);
        }

        @Override
        public void reconnect(String nodeId) {
            reconnects++;
            world.network.redial(SimNode.this, world.node(nodeId));
        }

        @Override
        public long streamQuietMillis(String nodeId) {
            return world.network.streamQuietMillis(world.node(nodeId), SimNode.this);
        }

        @Override
        public void suspect(String nodeId) {
            world.control.suspect(SimNode.this, nodeId);
        }

        @Override
        public void activate(Map<PartitionId, Integer> epochs) {
            world.control.activate(SimNode.this, epochs);
        }

        @Override
        public void requestEpochs(Map<PartitionId, Integer> epochs) {
            world.control.requestEpochs(SimNode.this, epochs);
        }

        @Override
        public void reportCaughtUp(boolean value) {
            caughtUp = value;
            world.control.reportCaughtUp(SimNode.this, value);
        }

        @Override
        public void readCatalog(long tableId, StateReader reader, Consumer<Boolean> done) {
            List<PartitionState> states = world.lake.isDown() ? null : world.lake.durable(tableId);
            scheduler.after(
                    scheduler.between(5, 100),
                    () -> step(() -> {
                        if (states == null
                                || !reader.onEnds(
                                        states.stream().map(PartitionState::to).toList())) {
                            done.accept(states != null);
                        } else {
                            readOn(
                                    states.stream()
                                            .flatMap(state -> state.pieces(4).stream())
                                            .gather(Gatherers.windowFixed(states.size()))
                                            .iterator(),
                                    reader,
                                    done);
                        }
                    }));
        }

        private void readOn(Iterator<List<PartitionState>> pieces, StateReader reader, Consumer<Boolean> done) {
            scheduler.after(
                    scheduler.between(0, 3),
                    () -> step(() -> {
                        if (pieces.hasNext() && world.lake.isDown()) {
                            done.accept(false);
                        } else if (pieces.hasNext() && reader.onDeltas(pieces.next())) {
                            readOn(pieces, reader, done);
                        } else {
                            done.accept(true);
                        }
                    }));
        }

        @Override
        public boolean storeKnownDown() {
            return world.lake.isDown();
        }

        @Override
        public int unmergedFiles(long tableId) {
            return world.lake.unmergedFiles(tableId);
        }

        @Override
        public double stageFill(long tableId) {
            return stageFill;
        }

        @Override
        public void progressed(long tableId) {}
    }
}
