package io.tidewater.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PacedStartsTest {
    private final Queue<Runnable> carriers = new ArrayDeque<>();
    private final Queue<Runnable> loop = new ArrayDeque<>();
    private final PacedStarts starts = new PacedStarts(carriers::add);

    @Test
    void theCarriersQueueRunsEmptyBetweenRoundsAndEveryHandlerStartsInOrder() {
        List<Integer> begun = new ArrayList<>();
        IntStream.range(0, 1_000).forEach(number -> starts.start(loop::add, _ -> begun.add(number)));
        while (!carriers.isEmpty()) {
            assertThat(carriers).hasSizeLessThan(100);
            runAll(carriers);
            runAll(loop);
        }
        assertThat(begun).hasSize(1_000).isSorted();
    }

    @Test
    void handlersThatBeginInTimeAreNeverHeld() {
        for (int request = 0; request < 1_000; request++) {
            starts.start(loop::add, _ -> {});
            carriers.remove().run();
        }
        assertThat(loop).isEmpty();
    }

    private static void runAll(Queue<Runnable> tasks) {
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
    }
}
