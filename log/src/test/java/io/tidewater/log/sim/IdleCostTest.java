package io.tidewater.log.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.sun.management.ThreadMXBean;
import io.tidewater.core.Position;
import io.tidewater.log.protocol.LogLimits;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;

/** What idle partitions cost, counted in work and not in time. */
class IdleCostTest {
    private static final long IDLE_MILLIS = 10_000;

    private record Work(long sentBytes, long syncs, long allocatedBytes) {}

    @Test
    void idlePartitionsCauseNoMessageSyncOrAllocation() {
        Work few = idle(3);
        for (int partitions : new int[] {2_000, 20_000}) {
            Work many = idle(partitions);
            assertThat(many.sentBytes()).isCloseTo(few.sentBytes(), withinPercentage(5));
            assertThat(many.syncs()).isZero();
            assertThat(many.allocatedBytes()).isLessThan(2 * few.allocatedBytes());
        }
    }

    private static Work idle(int partitions) {
        Scheduler scheduler = new Scheduler(1);
        LogLimits limits = new LogLimits(
                64 << 20,
                1_000_000,
                10,
                1 << 20,
                1 << 20,
                16 << 20,
                64 << 20,
                1 << 20,
                100,
                256 << 10,
                Position.ROLLOVER_INDEX);
        World world = new World(scheduler, 3, partitions, limits, ModelController::new, ModelLake::new);
        world.checksEveryStep = false;
        world.nodes.forEach(SimNode::start);
        scheduler.runFor(1_000);
        ((ModelController) world.control).createTable(1);
        scheduler.runFor(4_000);
        assertThat(world.nodes.stream()
                        .mapToInt(node -> node.log().prove(World.TABLE).size())
                        .sum())
                .isEqualTo(partitions);
        // The model sealer's work is not the log's.
        world.lake.setDown(true);
        scheduler.runFor(1_000);

        Work before = workSoFar(world);
        scheduler.runFor(IDLE_MILLIS);
        Work after = workSoFar(world);
        return new Work(
                after.sentBytes() - before.sentBytes(),
                after.syncs() - before.syncs(),
                after.allocatedBytes() - before.allocatedBytes());
    }

    private static Work workSoFar(World world) {
        return new Work(
                world.network.sentBytes(),
                world.nodes.stream().mapToLong(node -> node.disk.syncs).sum(),
                ((ThreadMXBean) ManagementFactory.getThreadMXBean()).getCurrentThreadAllocatedBytes());
    }
}
