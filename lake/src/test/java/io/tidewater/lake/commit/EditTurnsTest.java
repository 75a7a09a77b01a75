package io.tidewater.lake.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.TidewaterException;
import io.tidewater.spi.lake.EditStore;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class EditTurnsTest {
    private final AtomicLong version = new AtomicLong(5);
    private final EditTurns turns = new EditTurns(version::get);

    private CompletableFuture<Long> ask(long id, long nowMillis) {
        return turns.ask(new EditTurns.Ask(1, EditStore.Queue.COMMITS, id, false, null), nowMillis);
    }

    private CompletableFuture<Long> askWith(long id, int remainingMillis, long nowMillis) {
        return turns.ask(new EditTurns.Ask(1, EditStore.Queue.COMMITS, id, false, remainingMillis), nowMillis);
    }

    private void end(long id, long nowMillis) {
        var _ = turns.ask(new EditTurns.Ask(1, EditStore.Queue.COMMITS, id, true, null), nowMillis);
    }

    /** A statement takes 100 ms of its turn, or as much as its 2 s leave it. They come at three times that rate. */
    @Test
    void underOverloadTheTableKeepsItsRateAndTheRestAreRefusedAtOnce() {
        Map<Long, CompletableFuture<Long>> waiting = new LinkedHashMap<>();
        long running = -1;
        long endsMillis = 0;
        int done = 0;
        int refused = 0;
        for (long now = 0; now < 20_000; now++) {
            if (running >= 0 && (now == endsMillis || now == running + 2_000)) {
                done += now == endsMillis ? 1 : 0;
                end(running, now);
                running = -1;
            }
            if (now % 33 == 0) {
                try {
                    waiting.put(now, askWith(now, 2_000, now));
                } catch (TidewaterException e) {
                    assertThat(EditTurns.isRefusal(e)).isTrue();
                    assertThat(e.problem().retryAfterMillis()).isPositive();
                    refused++;
                }
            }
            for (long id : List.copyOf(waiting.keySet())) {
                CompletableFuture<Long> start = waiting.get(id);
                if (start.isDone() || now >= id + 2_000) {
                    waiting.remove(id);
                    if (start.state() == Future.State.SUCCESS && now < id + 2_000) {
                        running = id;
                        endsMillis = now + 100;
                    } else {
                        end(id, now);
                    }
                }
            }
        }
        assertThat(done).isGreaterThan(190);
        assertThat(refused).isGreaterThan(370);
    }

    @Test
    void oneWithLittleTimeLeftYieldsOnlyIfAnotherWaits() {
        var _ = askWith(1, 10_000, 0);
        CompletableFuture<Long> late = askWith(2, 1_000, 0);
        CompletableFuture<Long> last = askWith(3, 1_000, 0);

        end(1, 900);

        assertThat(late).isCompletedExceptionally();
        assertThat(last).isCompletedWithValue(5L);
    }

    @Test
    void turnsGoInOrderAndPassOneThatIsSilent() {
        assertThat(ask(1, 0)).isCompletedWithValue(5L);
        CompletableFuture<Long> second = ask(2, 0);
        CompletableFuture<Long> third = ask(3, 0);
        version.set(6);
        assertThat(second).isNotDone();
        assertThat(turns.oldestBasis(0)).isEqualTo(5);

        var _ = turns.ask(new EditTurns.Ask(1, EditStore.Queue.COMMITS, 1, true, null), 0);
        assertThat(second).isCompletedWithValue(6L);
        assertThat(third).isNotDone();
        assertThat(ask(3, EditTurns.SILENT_MILLIS)).isNotDone();
        assertThat(ask(3, EditTurns.SILENT_MILLIS + 1)).isCompletedWithValue(6L);
        assertThat(turns.oldestBasis(3 * EditTurns.SILENT_MILLIS)).isEqualTo(Long.MAX_VALUE);
    }
}
