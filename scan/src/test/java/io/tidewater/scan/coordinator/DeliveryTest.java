package io.tidewater.scan.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.Deadline;
import io.tidewater.spi.node.MemoryPool;
import org.junit.jupiter.api.Test;

class DeliveryTest {
    private static final int LARGE = 1 << 20;

    private final MemoryPool pool = new MemoryPool(12 << 20);

    @Test
    void largeResultsTakeTurnsWhileSmallOnesPass() {
        try (Delivery first = opened(60_000);
                Delivery second = opened(50)) {
            first.admit(LARGE);
            second.admit(1_000);
            assertThatThrownBy(() -> second.admit(LARGE)).hasMessageContaining("retry later");
        }
        assertThat(pool.reservedBytes()).isZero();
        opened(60_000).admit(100 * LARGE);
    }

    @Test
    void aScanThatNobodyReadsYetTakesNoRoom() {
        assertThatThrownBy(() -> new Delivery(pool, Deadline.afterMillis(50)).admit(LARGE));
        assertThat(pool.reservedBytes()).isZero();
    }

    @Test
    void aReaderThatHasStoppedLeavesRoomForOthers() {
        stopReaders(4);
        opened(60_000).admit(LARGE / 2);
        assertThat(pool.reservedBytes()).isEqualTo(8 << 20);
    }

    /** Any number of them should leave room. */
    @Test
    void expectedFailureOfAReadBehindManyStoppedReaders() {
        stopReaders(5);
        assertThatThrownBy(() -> opened(50).admit(LARGE / 2)).hasMessageContaining("retry later");
    }

    private void stopReaders(int count) {
        for (int reader = 0; reader < count; reader++) {
            Delivery stopped = opened(60_000);
            stopped.admit(LARGE / 2);
            stopped.rest();
        }
    }

    private Delivery opened(long timeoutMillis) {
        Delivery delivery = new Delivery(pool, Deadline.afterMillis(timeoutMillis));
        delivery.open();
        return delivery;
    }
}
