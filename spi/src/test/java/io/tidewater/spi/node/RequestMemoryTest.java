package io.tidewater.spi.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Outcome;
import io.tidewater.core.TidewaterException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class RequestMemoryTest {
    private static final long MIB = 1 << 20;

    private final MemoryPool pool = new MemoryPool(192 * MIB);

    @Test
    void smallRequestsPassAFullPoolUntilTheirOwnRoomIsFull() {
        pool.forRequest(128 * MIB);
        for (int request = 0; request < 16; request++) {
            pool.forGrowingRequest().growTo(MIB);
        }

        assertThatThrownBy(() -> pool.forGrowingRequest().growTo(MIB)).hasMessageContaining("retry later");
    }

    @Test
    void workThatFindsNoRoomLetsGoAndStartsOver() {
        MemoryPool.Reservation other = pool.forRequest(100 * MIB);
        AtomicInteger attempts = new AtomicInteger();
        try (RequestMemory memory = pool.forGrowingRequest()) {
            long reservedBytes = memory.fit(Deadline.afterMillis(60_000), () -> {
                attempts.incrementAndGet();
                try {
                    memory.growTo(MIB);
                    memory.growTo(20 * MIB);
                    memory.growTo(30 * MIB);
                } finally {
                    other.close();
                }
                return pool.reservedBytes();
            });

            assertThat(attempts).hasValue(2);
            assertThat(reservedBytes).isEqualTo(60 * MIB);
        }
        assertThat(pool.reservedBytes() + pool.smallRequestBytes()).isZero();
    }

    @Test
    void workThatGetsNoRoomInTimeIsRefusedAndKeepsNothing() {
        pool.forRequest(100 * MIB);
        RequestMemory memory = pool.forGrowingRequest();

        assertThatThrownBy(() -> memory.fit(Deadline.afterMillis(10), () -> {
                    memory.growTo(20 * MIB);
                    memory.growTo(30 * MIB);
                    return 0;
                }))
                .isInstanceOfSatisfying(TidewaterException.class, e -> {
                    assertThat(e.code()).isEqualTo(ErrorCode.OVERLOADED);
                    assertThat(e.problem().outcome()).isEqualTo(Outcome.NOT_WRITTEN);
                });
        assertThat(pool.reservedBytes()).isEqualTo(100 * MIB);
    }

    @Test
    void theLargestRequestPassesBesideSmallerOnesButNotBesideItsLike() {
        pool.forRequest(10 * MIB);
        pool.forGrowingRequest().growTo(500 * MIB);

        assertThatThrownBy(() -> pool.forGrowingRequest().growTo(500 * MIB)).hasMessageContaining("retry later");
    }

    @Test
    void aRequestThatHasBecomeSmallLeavesThePool() {
        RequestMemory memory = pool.forGrowingRequest();
        memory.growTo(20 * MIB);
        memory.shrinkTo(1_000);

        assertThat(pool.reservedBytes()).isZero();
        assertThat(pool.smallRequestBytes()).isEqualTo(1_000);
    }

    @Test
    void aRequestThatWasEndedTakesNoMore() {
        RequestMemory memory = pool.forGrowingRequest();
        memory.close();
        memory.growTo(20 * MIB);

        assertThat(pool.reservedBytes()).isZero();
    }
}
