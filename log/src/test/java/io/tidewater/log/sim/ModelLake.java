package io.tidewater.log.sim;

import static io.tidewater.log.sim.World.TABLE;

import io.tidewater.spi.log.LogMark;
import io.tidewater.spi.log.PartitionState;
import io.tidewater.spi.log.ProducerState;
import io.tidewater.spi.log.SealSource;
import io.tidewater.spi.log.UnsealedRecords;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/** Every node seals what it leads. A seal is committed, after a while, only if each of its ranges starts at the durable end. */
public final class ModelLake implements Lake {
    public boolean down;
    public int unmergedFiles;
    public int maxSealBytes = Integer.MAX_VALUE;

    /** The partitions that get sealed. */
    public IntPredicate seals = _ -> true;

    private final World world;
    private final Scheduler scheduler;
    private final List<PartitionState> catalog = new ArrayList<>();

    public ModelLake(World world) {
        this.world = world;
        this.scheduler = world.scheduler;
        for (int partition = 0; partition < world.partitions; partition++) {
            catalog.add(PartitionState.empty(partition));
        }
        world.nodes.forEach(node -> scheduler.every(100, 500, () -> seal(node)));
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
        return List.copyOf(catalog);
    }

    /** Makes the producers as releases before 0.4.0 stored them. */
    void forgetTenures() {
        catalog.replaceAll(state -> state.withProducers(state.producers().stream()
                .map(one -> new ProducerState(one.producer(), one.generation(), one.nextSequence(), one.batches()))
                .toList()));
    }

    private void seal(SimNode node) {
        if (down || !node.isUp() || node.isPaused()) {
            return;
        }
        Map<Integer, LogMark> after = new HashMap<>();
        catalog.forEach(state -> after.put(state.partition(), state.to()));
        UnsealedRecords unsealed = node.log()
                .reader()
                .unsealed(TABLE, after, SealSource.Limit.ofBytes(scheduler.between(1, maxSealBytes - 1) + 1L));
        long runId = node.runId();
        scheduler.after(scheduler.between(10, 300), () -> {
            if (node.runId() == runId) {
                // Read only now, so that a segment which was recycled under the pin would show.
                world.promises.checkRows(unsealed.rows());
            }
            unsealed.close();
            commit(unsealed.deltas().stream()
                    .filter(delta -> seals.test(delta.partition()))
                    .toList());
            List<LogMark> ends = catalog.stream().map(PartitionState::to).toList();
            scheduler.after(scheduler.between(0, 100), () -> node.step(log -> log.markDurable(TABLE, ends)));
        });
    }

    private void commit(List<PartitionState> deltas) {
        if (!down
                && deltas.stream()
                        .allMatch(delta -> delta.from()
                                .equals(catalog.get(delta.partition()).to()))) {
            for (PartitionState delta : deltas) {
                PartitionState whole = catalog.get(delta.partition()).followedBy(delta);
                world.promises.checkDurable(whole);
                catalog.set(delta.partition(), whole);
            }
        }
    }
}
