package io.tidewater.scan.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.Deadline;
import io.tidewater.spi.node.MemoryPool;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class TaskMemoryTest {
    private final MemoryPool node = MemoryPool.ofNode(1536L << 20);
    private final TaskMemory.Pools pools = TaskMemory.Pools.of(node);

    /** Its coordinator has frozen, or has no room for its rows. */
    @Test
    void aTaskThatStandsStillGivesWayOnlyToOneThatWaits() {
        TaskOutput exchange = new TaskOutput("n1", Deadline.afterMillis(120_000));
        TaskMemory first = new TaskMemory(pools, exchange.deadline(), exchange::check);
        first.await(1_000_000, 0);
        new TaskMemory(pools, exchange.deadline(), () -> {}).await(1_000_000, 0);
        exchange.giveWayWhile(first::staysInTheWay);
        pools.aside().take(node.stepBytes() / 2);
        assertThat(first.isAwaited()).isFalse();

        CompletableFuture<Void> third = CompletableFuture.runAsync(
                () -> new TaskMemory(pools, Deadline.afterMillis(60_000), () -> {}).await(1_000_000, 0),
                Thread::startVirtualThread);
        try (first) {
            assertThatThrownBy(() -> exchange.send(null)).hasMessageContaining("not read in time");
        }

        third.join();
    }

    @Test
    void aTaskThatStandsStillStepsAsideWhileTheNodeCanLend() {
        TaskMemory first = new TaskMemory(pools, Deadline.afterMillis(120_000), () -> {});
        first.await(1_000_000, 0);
        new TaskMemory(pools, Deadline.afterMillis(120_000), () -> {}).await(1_000_000, 0);
        CompletableFuture<Void> third = CompletableFuture.runAsync(
                () -> new TaskMemory(pools, Deadline.afterMillis(120_000), () -> {}).await(1_000_000, 0),
                Thread::startVirtualThread);
        ScanFixture.await(first::isAwaited);

        assertThat(first.staysInTheWay()).isFalse();

        third.join();
        assertThat(node.lentBytes()).isPositive();
        first.close();
        assertThat(node.lentBytes()).isZero();
    }

    @Test
    void aLookupDoesNotWaitForTheScanThatFillsASmallNodesPart() {
        TaskMemory.Pools small = TaskMemory.Pools.of(MemoryPool.ofNode(384L << 20));
        new TaskMemory(small, Deadline.afterMillis(50), () -> {}).await(1_000, 0);
        TaskMemory lookup = new TaskMemory(small, Deadline.afterMillis(50), () -> {});
        assertThatThrownBy(() -> lookup.await(1_000, 0)).hasMessageContaining("retry later");
        lookup.awaitForLookup(1 << 20);
        lookup.grow(1_000);
        assertThat(small.lookups().reservedBytes()).isEqualTo(1 << 20);
    }

    @Test
    void longQueriesLeaveRoomForALargeTaskOfAShortOne() {
        assertThatThrownBy(() -> {
                    while (true) {
                        new TaskMemory(pools, true, Deadline.afterMillis(50), () -> {}).await(1_000_000, 0);
                    }
                })
                .hasMessageContaining("retry later");
        long ofLongQueries = node.reservedBytes();

        new TaskMemory(pools, Deadline.afterMillis(50), () -> {}).await(1_000_000, 0);

        assertThat(node.reservedBytes()).isGreaterThan(ofLongQueries);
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
