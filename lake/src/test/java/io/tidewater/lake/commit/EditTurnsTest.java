package io.tidewater.lake.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.spi.lake.EditStore;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class EditTurnsTest {
    private final AtomicLong version = new AtomicLong(5);
    private final EditTurns turns = new EditTurns(version::get);

    private CompletableFuture<Long> ask(long id, long nowMillis) {
        return turns.ask(new EditTurns.Ask(1, EditStore.Queue.COMMITS, id, false), nowMillis);
    }

    @Test
    void turnsGoInOrderAndPassOneThatIsSilent() {
        assertThat(ask(1, 0)).isCompletedWithValue(5L);
        CompletableFuture<Long> second = ask(2, 0);
        CompletableFuture<Long> third = ask(3, 0);
        version.set(6);
        assertThat(second).isNotDone();
        assertThat(turns.oldestBasis(0)).isEqualTo(5);

        var _ = turns.ask(new EditTurns.Ask(1, EditStore.Queue.COMMITS, 1, true), 0);
        assertThat(second).isCompletedWithValue(6L);
        assertThat(third).isNotDone();
        assertThat(ask(3, EditTurns.SILENT_MILLIS)).isNotDone();
        assertThat(ask(3, EditTurns.SILENT_MILLIS + 1)).isCompletedWithValue(6L);
        assertThat(turns.oldestBasis(3 * EditTurns.SILENT_MILLIS)).isEqualTo(Long.MAX_VALUE);
    }
}
