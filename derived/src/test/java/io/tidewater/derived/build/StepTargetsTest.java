package io.tidewater.derived.build;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Deadline;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** When a read waits for its stage. */
class StepTargetsTest {
    private final Deadline deadline = Deadline.afterMillis(60_000);

    @Test
    void aReadWaitsForTheStepsThatWereDueBeforeItAndForNoLaterOnes() throws InterruptedException {
        StepTargets marks = withThree(TimeUnit.HOURS.toNanos(1));
        CompletableFuture<Long> oldestAfterWait = new CompletableFuture<>();
        Thread reader = Thread.ofPlatform().start(() -> {
            try {
                marks.awaitAllButNewest(deadline);
                oldestAfterWait.complete(marks.oldest()[0]);
            } catch (InterruptedException e) {
                oldestAfterWait.completeExceptionally(e);
            }
        });
        while (reader.isAlive() && reader.getState() != Thread.State.TIMED_WAITING) {
            Thread.sleep(1);
        }
        marks.add(new long[] {4});
        marks.passOldest();
        marks.passOldest();

        reader.join();
        assertThat(oldestAfterWait).isCompletedWithValue(3L);
        assertThat(deadline.hasPassed()).isFalse();
    }

    @Test
    void nobodyWaitsForAStageThatIsStuck() throws InterruptedException {
        StepTargets marks = withThree(0);
        marks.awaitAllButNewest(deadline);
        assertThat(marks.oldest()).containsExactly(1);
        assertThat(deadline.hasPassed()).isFalse();
    }

    @Test
    void aSearchWaitsThroughALongStepAndForTheNewestMarkToo() throws InterruptedException {
        StepTargets marks = withThree(0);
        CompletableFuture<Integer> leftAfterWait = new CompletableFuture<>();
        Thread reader = Thread.ofPlatform().start(() -> {
            try {
                marks.awaitWhile(() -> marks.size() > 0, deadline);
                leftAfterWait.complete(marks.size());
            } catch (InterruptedException e) {
                leftAfterWait.completeExceptionally(e);
            }
        });
        while (reader.isAlive() && reader.getState() != Thread.State.TIMED_WAITING) {
            Thread.onSpinWait();
        }
        LongStream.range(0, 3).forEach(_ -> marks.passOldest());

        reader.join();
        assertThat(leftAfterWait).isCompletedWithValue(0);
    }

    @Test
    void rowsCostASearchTheStepsCpuAndNotItsWaitForACore() {
        StepTargets marks = withThree(0);
        marks.noteProgress(100, 100);
        assertThat(marks.cpuNanosFor(50)).isEqualTo(50);
    }

    @Test
    void smallStepsThatAreOverdueBecomeOne() {
        StepTargets marks = withThree(0);
        marks.joinOldest(mark -> mark[0] <= 2);
        assertThat(marks.oldest()).containsExactly(2);
        marks.passOldest();
        assertThat(marks.oldest()).containsExactly(3);
    }

    @Test
    void aLongBacklogKeepsFewMarksAndEndsAtTheNewest() {
        StepTargets marks = new StepTargets(0);
        LongStream.rangeClosed(1, 10_000).forEach(position -> marks.add(new long[] {position}));
        assertThat(marks.size()).isLessThan(1_000);
        while (marks.size() > 1) {
            marks.passOldest();
        }
        assertThat(marks.oldest()).containsExactly(10_000);
    }

    private static StepTargets withThree(long stuckNanos) {
        StepTargets marks = new StepTargets(stuckNanos);
        LongStream.rangeClosed(1, 3).forEach(position -> marks.add(new long[] {position}));
        return marks;
    }
}
