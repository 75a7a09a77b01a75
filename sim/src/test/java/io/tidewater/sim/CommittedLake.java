package io.tidewater.sim;

import static io.tidewater.log.sim.World.TABLE;

import io.tidewater.core.PositionRanges;
import io.tidewater.lake.commit.TableUpdate;
import io.tidewater.lake.format.FileEntry;
import io.tidewater.lake.format.Root;
import io.tidewater.lake.settings.LakeSettings;
import io.tidewater.lake.sim.Bug;
import io.tidewater.lake.sim.CommitterRole;
import io.tidewater.lake.sim.SimulatedCommitter;
import io.tidewater.lake.sim.SimulatedSealer;
import io.tidewater.lake.sim.SimulatedTable;
import io.tidewater.lake.testing.Row;
import io.tidewater.lake.testing.Tables;
import io.tidewater.log.Batches;
import io.tidewater.log.sim.Lake;
import io.tidewater.log.sim.Promises.Invariant;
import io.tidewater.log.sim.Scheduler;
import io.tidewater.log.sim.SimNode;
import io.tidewater.log.sim.World;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.lake.DataFile;
import io.tidewater.spi.log.HotBatch;
import io.tidewater.spi.log.HotRows;
import io.tidewater.spi.log.PartitionState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/**
 * Each run of a node seals its own log, and commits for as long as it believes that the controller has given it that duty.
 * Nodes hear of versions late, and each at its own pace.
 */
final class CommittedLake implements Lake, SimulatedTable.Dependencies {
    private static final long PROPOSAL_TIMEOUT_MILLIS = 2_000;

    private final class Run {
        final long runId;
        final SimulatedSealer sealer;
        Root known = table.head();
        long deafUntilMillis;
        TablePlacement placement;
        SimulatedCommitter committer;

        Run(SimNode node) {
            runId = node.runId();
            sealer = new SimulatedSealer(table, new LogSource(node), node.id());
        }
    }

    final SimulatedTable table;

    /** The versions that queries have pinned. */
    final List<Root> pins = new ArrayList<>();

    private final World world;
    private final Scheduler scheduler;
    private final LinkedController controller;
    private final Map<String, Run> runs = new TreeMap<>();
    private List<PartitionState> durable;
    private int unmergedFiles;
    private boolean down;
    private double faultRate;

    CommittedLake(World world) {
        this.world = world;
        this.scheduler = world.scheduler;
        this.controller = (LinkedController) world.control;
        LakeSettings settings = Tables.settings(
                "seal.max_bytes", scheduler.oneOf(List.of("4KiB", "64KiB")),
                "seal.interval", scheduler.oneOf(List.of("200ms", "1s")),
                "compaction.fan_in", "3",
                "compaction.target_bytes", "32KiB",
                "gc.grace", "0ms",
                "catalog.snapshot_retention", "4s");
        table = new SimulatedTable(world.partitions, settings, Bug.NONE, scheduler.random(), this);
        world.nodes.forEach(node -> scheduler.every(10, 60, () -> tick(node)));
    }

    /** The share of uploads, messages and PUTs that are lost, and also of those that come late. */
    void setFaultRate(double rate) {
        faultRate = rate;
    }

    /** The newest version that a node knows, or null. */
    Root knownOn(SimNode node) {
        Run run = current(node);
        return run == null ? null : run.known;
    }

    /** Someone waits for this node's rows to be durable. */
    void hurry(SimNode node) {
        Run run = current(node);
        if (run != null) {
            run.sealer.hurry();
        }
    }

    /** The files of a version, less those that an older version with a boundary within {@code after} already had. */
    List<DataFile> files(Root root, long[] after) {
        long within = after == null ? 0 : root.version();
        while (within > 0 && !upTo(table.version(within).boundary()).liesWithin(after)) {
            within--;
        }
        long skipped = within;
        return table.entries(root)
                .filter(entry -> entry.sourceVersion() > skipped)
                .map(FileEntry::file)
                .toList();
    }

    @Override
    public boolean isDown() {
        return down;
    }

    @Override
    public void setDown(boolean value) {
        down = value;
    }

    @Override
    public int unmergedFiles(long tableId) {
        return unmergedFiles;
    }

    @Override
    public List<PartitionState> durable(long tableId) {
        return durable;
    }

    @Override
    public long nowMillis() {
        return scheduler.now();
    }

    @Override
    public boolean fails() {
        return down || scheduler.chance(faultRate);
    }

    @Override
    public void later(Runnable event) {
        scheduler.after(scheduler.between(1, scheduler.chance(faultRate) ? 2_000 : 8), () -> {
            event.run();
            table.checkNeededObjectsExist();
        });
    }

    @Override
    public Stream<Root> inUse() {
        return Stream.concat(
                pins.stream(), world.nodes.stream().map(this::knownOn).filter(Objects::nonNull));
    }

    @Override
    public List<Row> rowsOf(HotRows hot) {
        world.promises.checkRows(hot);
        List<Row> rows = new ArrayList<>();
        for (HotBatch batch : hot.batches()) {
            for (int row = batch.fromRow(); row < batch.toRow(); row++) {
                long value = Batches.value(batch, row);
                rows.add(new Row(batch.partition(), batch.firstPosition() + row, value, value % 2 * Tables.DAY));
            }
        }
        return rows;
    }

    @Override
    public void checkContent(Root root, List<Row> rows, List<PartitionState> state) {
        scheduler.trace("commit", root.version(), root.ends());
        for (PartitionState partition : state) {
            int number = partition.partition();
            Invariant.ACKNOWLEDGED_ROWS_ARE_KEPT.require(
                    partition.to().equals(root.end(number))
                            && partition.to().position() <= world.promises.replicated(number),
                    () -> "Version %d ends at %s, and its state at %s"
                            .formatted(root.version(), root.end(number), partition.to()));
            Invariant.WATERMARKS_NEVER_GO_BACK.require(
                    durable == null
                            || durable.get(number).to().recordNumber()
                                    <= partition.to().recordNumber(),
                    () -> "Version %d lowers the durable end to %s".formatted(root.version(), partition.to()));
            world.promises.checkDurable(partition);
        }
        Digest held = Digest.of(rows);
        Digest written = Digest.written(world.promises, upTo(root.boundary()));
        Invariant.ACKNOWLEDGED_ROWS_ARE_KEPT.require(
                held.equals(written), () -> "Version %d holds %s of %s".formatted(root.version(), held, written));
        durable = state;
    }

    private static PositionRanges upTo(long[] positions) {
        return PositionRanges.between(new long[positions.length], positions);
    }

    private Run current(SimNode node) {
        Run run = runs.get(node.id());
        return run != null && run.runId == node.runId() ? run : null;
    }

    private void tick(SimNode node) {
        ClusterState state = controller.stateOn(node);
        if (state == null || node.isPaused() || (current(node) == null && down)) {
            return;
        }
        if (current(node) == null) {
            runs.put(node.id(), new Run(node));
        }
        Run run = current(node);
        takeRoles(node, run, state.table(TABLE));
        if (scheduler.chance(faultRate / 4)) {
            run.deafUntilMillis = scheduler.now() + scheduler.between(100, 3_000);
        } else if (scheduler.now() >= run.deafUntilMillis) {
            run.known = table.laterVersion(run.known);
        }
        SimNode committer = world.node(run.placement.committer());
        run.sealer.tick(run.known, () -> (change, reply) -> propose(node, committer, change, reply));
        if (run.committer != null && !down) {
            serve(run.committer);
        }
    }

    private void takeRoles(SimNode node, Run run, TablePlacement latest) {
        if (!latest.equals(run.placement)) {
            boolean newTerm = run.placement == null || run.placement.committerTerm() != latest.committerTerm();
            if (newTerm) {
                run.committer = latest.committer().equals(node.id()) ? new SimulatedCommitter(table) : null;
            }
            run.sealer.onPlacement(newTerm);
            run.placement = latest;
        }
    }

    private void propose(SimNode from, SimNode to, TableUpdate change, LongConsumer reply) {
        Run run = current(to);
        if (run == null || run.committer == null || (!from.equals(to) && world.network.isCut(from, to))) {
            reply.accept(CommitterRole.NO_ANSWER);
            return;
        }
        AtomicBoolean ended = new AtomicBoolean();
        LongConsumer once = version -> {
            if (!ended.getAndSet(true)) {
                reply.accept(version);
            }
        };
        scheduler.after(PROPOSAL_TIMEOUT_MILLIS, () -> once.accept(CommitterRole.NO_ANSWER));
        run.committer.enqueue(change, once);
    }

    private void serve(SimulatedCommitter committer) {
        switch (scheduler.between(0, 99)) {
            case 0 -> committer.checkpoint();
            case 1 -> committer.sweep();
            case 2, 3, 4, 5 -> committer.compact();
            case 6, 7, 8, 9 -> committer.collect();
            default -> committer.commit();
        }
        unmergedFiles = (int) table.entries(table.head())
                .filter(entry -> entry.file().level() == 0)
                .count();
    }
}
