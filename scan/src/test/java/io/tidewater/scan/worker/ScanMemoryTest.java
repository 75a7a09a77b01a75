package io.tidewater.scan.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.scan.ScanRequest;
import io.tidewater.spi.node.MemoryPool;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ScanMemoryTest extends ScanFixture {
    @Test
    void onlyATaskOfFewRowsRunsWithoutMemory() {
        write(3, 10);
        Cut few = table.cut();
        write(20, 3_000);
        ScanRequest many = new ScanRequest(table.cut(), null, COLUMNS, List.of(), null);
        List<MemoryPool> pools =
                nodes.stream().map(node -> node.network.context().memory()).toList();
        List<MemoryPool.Reservation> taken = pools.stream()
                .map(pool -> pool.forRequest(3 * pool.stepBytes()))
                .toList();

        assertThat(sorted(scan(new ScanRequest(few, null, COLUMNS, List.of(), null))))
                .isEqualTo(expected(few, null));
        assertThatThrownBy(() -> nodes.getFirst()
                        .scans
                        .scan(many, Deadline.afterMillis(1_000))
                        .drain())
                .isInstanceOfSatisfying(
                        TidewaterException.class,
                        e -> assertThat(e.code()).isIn(ErrorCode.OVERLOADED, ErrorCode.UNAVAILABLE, ErrorCode.TIMEOUT));

        var waiting = scan(many);
        taken.forEach(MemoryPool.Reservation::close);
        assertThat(sorted(waiting)).isEqualTo(expected(table.cut(), null));
        await(() -> pools.stream().allMatch(pool -> pool.reservedBytes() == 0));
    }

    /** The store may take seconds, and scans of recent rows need that memory meanwhile. */
    @Test
    void aTaskHoldsNoMemoryWhileItOpensFiles() {
        write(20, 100);
        IDS.forEach(table::seal);
        write(40, 3_000);
        Deadline patience = Deadline.afterMillis(30_000);
        AtomicInteger opened = new AtomicInteger();
        for (FakeNode node : nodes) {
            node.cache.beforeOpen = () -> {
                opened.incrementAndGet();
                await(() -> node.network.context().memory().reservedBytes() == 0 || patience.hasPassed());
            };
        }

        scan(all(table.cut(), "SELECT count(*) FROM r")).drain();

        assertThat(opened).hasPositiveValue();
        assertThat(patience.hasPassed()).isFalse();
    }
}
