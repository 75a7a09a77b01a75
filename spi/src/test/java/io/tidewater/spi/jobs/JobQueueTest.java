package io.tidewater.spi.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class JobQueueTest {
    @Test
    void jobsAreSpreadBeforeAnyNodeGetsASecond() {
        JobQueue<Integer> queue = new JobQueue<>(IntStream.range(0, 9).iterator(), List.of("a", "b"), 2);

        assertThat(Stream.generate(() -> queue.take(0))
                        .takeWhile(Objects::nonNull)
                        .map(JobQueue.Run::node))
                .containsExactly("a", "b", "a", "b");
        assertThat(queue.isDone()).isFalse();
    }

    @Test
    void aLostJobGoesFirstAndItsNodeRests() {
        JobQueue<Integer> queue = new JobQueue<>(IntStream.range(0, 2).iterator(), List.of("a", "b"), 1);

        assertThat(queue.lost(queue.take(0), 0)).isTrue();
        assertThat(queue.take(1)).isNull();
        assertThat(queue.take(1_000)).isEqualTo(new JobQueue.Run<>(0, "b", 2));
        assertThat(queue.take(1_000)).isNull();
        assertThat(queue.take(30_000)).isEqualTo(new JobQueue.Run<>(1, "a", 1));
    }

    @Test
    void aJobThatFailsEverywhereIsTriedInTurnAndThenGivenUp() {
        JobQueue<Integer> queue = new JobQueue<>(List.of(0).iterator(), List.of("a", "b"), 1);
        StringBuilder tried = new StringBuilder();
        for (long now = 0; ; now += 250) {
            JobQueue.Run<Integer> run = queue.take(now);
            if (run != null && !queue.lost(run, now)) {
                break;
            }
            tried.append(run == null ? "" : run.node());
        }

        assertThat(tried).hasToString("abababa");
    }
}
