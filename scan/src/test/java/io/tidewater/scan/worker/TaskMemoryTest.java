package io.tidewater.scan.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.Deadline;
import io.tidewater.spi.node.MemoryPool;
import org.junit.jupiter.api.Test;

class TaskMemoryTest {
    private final MemoryPool node = MemoryPool.ofNode(1536L << 20);
    private final TaskMemory.Pools pools = TaskMemory.Pools.of(node);

    /** Tasks whose readers have stopped, as those of open cursors have, should leave room for another long one. */
    @Test
    void expectedFailureOfALongTaskBehindTwoThatStandStill() {
        new TaskMemory(pools, Deadline.afterMillis(60_000), () -> {}).await(1_000_000, 0);
        new TaskMemory(pools, Deadline.afterMillis(60_000), () -> {}).await(1_000_000, 0);

        assertThatThrownBy(() -> new TaskMemory(pools, Deadline.afterMillis(50), () -> {}).await(1_000_000, 0))
                .hasMessageContaining("retry later");
    }

    @Test
    void longTasksLeaveRoomForAShortOne() {
        assertThatThrownBy(() -> {
                    while (true) {
                        new TaskMemory(pools, Deadline.afterMillis(50), () -> {}).await(1_000_000, 0);
                    }
                })
                .hasMessageContaining("retry later");
        long ofLongTasks = node.reservedBytes();

        new TaskMemory(pools, Deadline.afterMillis(50), () -> {}).await(5_000, 0);

        assertThat(node.reservedBytes()).isGreaterThan(ofLongTasks);
    }
}
