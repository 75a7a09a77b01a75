package io.tidewater.log.sim;

import static io.tidewater.log.sim.World.TABLE;

import io.tidewater.log.sim.Promises.Invariant;
import java.util.List;
import java.util.function.BooleanSupplier;

/** The time after the faults, in which everything must be written, caught up, sealed and trimmed. */
public record Calm(World world) {
    private static final int CALM_MILLIS = 30_000;

    /** Stops the producers. After {@code plannedOnly} moves, not even an accepted row may have been lost. */
    public void checkProgress(List<SimProducer> producers, boolean plannedOnly) {
        checkProgress(producers, plannedOnly, 0);
    }

    /** A log may take three times the state that it must keep, here that of some other producers. */
    void checkProgress(List<SimProducer> producers, boolean plannedOnly, long otherStateBytes) {
        for (SimProducer producer : producers) {
            int before = producer.writtenBatches();
            expect("writes go on", () -> producer.writtenBatches() > before + 3);
            producer.stopped = true;
        }
        expect("every write is settled", () -> producers.stream().allMatch(SimProducer::isSettled));
        expect("every replica counts", () -> world.nodes.stream().allMatch(SimNode::isCaughtUp));
        expect(
                "all is durable",
                () -> world.lake.durable(TABLE).stream()
                        .allMatch(state -> state.to().position() == world.promises.replicated(state.partition())));
        long allowedBytes =
                world.limits.windowBytes() + 3L * world.limits.segmentBytes() + (24 << 10) + 3 * otherStateBytes;
        expect(
                "every log is trimmed",
                () -> world.nodes.stream()
                        .allMatch(node -> node.isUp()
                                && node.log().load().backlogBytes() == 0
                                && node.log().load().diskBytes() <= allowedBytes));
        Invariant.ACKNOWLEDGED_ROWS_ARE_KEPT.require(
                !plannedOnly || producers.stream().allMatch(producer -> producer.lostTokens() == 0),
                () -> "A planned move lost accepted rows");
    }

    public void expect(String what, BooleanSupplier condition) {
        Invariant.PROGRESS_RESUMES.require(world.scheduler.runUntil(condition, CALM_MILLIS), () -> "Not so: " + what);
    }
}
