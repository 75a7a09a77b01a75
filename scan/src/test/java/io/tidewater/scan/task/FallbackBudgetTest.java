package io.tidewater.scan.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.Deadline;
import io.tidewater.spi.testing.Waiting;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FallbackBudgetTest {
    private final AtomicLong clock = new AtomicLong();
    private final FallbackBudget spare = new FallbackBudget(2, clock::get);
    private final AtomicBoolean isBehind = new AtomicBoolean(true);
    private final AtomicInteger looks = new AtomicInteger();
    private final List<CompletableFuture<FallbackBudget.Turn>> crowd = new ArrayList<>();

    @Test
    void aCrowdGetsOneThreadHalfTheTimeNewestFirstAndLeavesOnceTheStageHasCaughtUp() {
        FallbackBudget.Turn first = spare.take(() -> true);
        IntStream.range(0, FallbackBudget.MAX_WAITING).forEach(_ -> join());
        assertThatThrownBy(() -> spare.take(() -> true)).hasMessageContaining("too many reads wait");

        clock.set(100);
        first.close();
        int looksBefore = looks.get();
        await(() -> looks.get() > looksBefore + 3 * FallbackBudget.MAX_WAITING);
        assertThat(crowd).noneMatch(CompletableFuture::isDone);

        clock.set(200);
        assertThat(crowd.removeLast().join()).isNotSameAs(FallbackBudget.Turn.NEEDLESS);
        isBehind.set(false);
        assertThat(crowd).map(CompletableFuture::join).containsOnly(FallbackBudget.Turn.NEEDLESS);
    }

    private void join() {
        BooleanSupplier isNeeded = () -> looks.incrementAndGet() > 0 && isBehind.get();
        crowd.add(CompletableFuture.supplyAsync(() -> spare.take(isNeeded), Thread::startVirtualThread));
        await(() -> spare.waitingCount() == crowd.size());
    }

    private static void await(BooleanSupplier condition) {
        Waiting.await("the crowd waits", Deadline.afterMillis(120_000), condition);
    }
}
