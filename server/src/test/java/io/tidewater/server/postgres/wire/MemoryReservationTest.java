package io.tidewater.server.postgres.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tidewater.spi.node.HeapBudget;
import io.tidewater.spi.node.MemoryPool;
import org.junit.jupiter.api.Test;

class MemoryReservationTest {
    @Test
    void onlyWhatOtherConnectionsHoldInvitesARetry() {
        HeapBudget budget = MemoryPool.ofNode(1 << 30).newBudget(100, 100);
        MemoryReservation message = new MemoryReservation(budget);
        message.resize(30);

        assertThat(refusalOf(message.another(), 90)).isEqualTo(SqlState.LIMIT_EXCEEDED);
        assertThat(refusalOf(new MemoryReservation(budget), 90)).isEqualTo(SqlState.OUT_OF_MEMORY);
    }

    private static SqlState refusalOf(MemoryReservation memory, long bytes) {
        return catchThrowableOfType(PostgresException.class, () -> memory.resize(bytes))
                .state();
    }
}
