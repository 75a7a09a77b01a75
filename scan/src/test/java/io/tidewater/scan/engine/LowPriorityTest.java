package io.tidewater.scan.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class LowPriorityTest {
    @Test
    void onlyItsOwnThreadsYield() throws Exception {
        int before = niceness();
        try (ExecutorService low =
                Executors.newCachedThreadPool(LowPriority.threadsOf(Executors.defaultThreadFactory()))) {
            assertThat(low.submit(LowPriorityTest::niceness).get()).isGreaterThanOrEqualTo(LowPriority.NICENESS);
        }
        assertThat(niceness()).isEqualTo(before);
    }

    private static int niceness() throws IOException {
        String stat = Files.readString(Path.of("/proc/thread-self/stat"));
        return Integer.parseInt(stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[16]);
    }
}
