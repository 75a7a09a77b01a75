package io.tidewater.server.observe;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class ProcessCpuTest {
    @Test
    void aChildCountsWhileItRunsAndAfterItHasEnded() throws IOException, InterruptedException {
        Process child = new ProcessBuilder("sh", "-c", "while :; do :; done").start();
        try {
            while (secondsOf(child.toHandle()) < 0.3) {
                Thread.sleep(20);
            }
            assertCountsChild();
        } finally {
            child.destroyForcibly().waitFor();
        }
        assertCountsChild();
    }

    private static void assertCountsChild() {
        ProcessCpu cpu = new ProcessCpu();
        double own = secondsOf(ProcessHandle.current());
        assertThat(cpu.seconds()).isGreaterThan(own + 0.27);
    }

    private static double secondsOf(ProcessHandle process) {
        return process.info().totalCpuDuration().orElse(Duration.ZERO).toMillis() / 1e3;
    }
}
