package io.tidewater.server;

import static io.tidewater.server.LinuxScheduler.CALLING_THREAD;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class LinuxSchedulerTest {
    // Counted from the field after the thread's name.
    private static final int NICENESS_FIELD = 16;
    private static final int POLICY_FIELD = 38;

    @Test
    void aThreadGetsItsNicenessAndStaysInTheFairClass() throws Exception {
        LinuxScheduler scheduler = new LinuxScheduler();
        FutureTask<List<String>> fields = new FutureTask<>(() -> {
            assertThat(scheduler.set(CALLING_THREAD, 19, 300_000)).isTrue();
            assertThat(scheduler.niceness(CALLING_THREAD)).isEqualTo(19);
            String line = Files.readString(Path.of("/proc/thread-self/stat"));
            return List.of(line.substring(line.lastIndexOf(')') + 2).split(" ", -1));
        });

        Thread.ofPlatform().start(fields);

        assertThat(fields.get().get(NICENESS_FIELD)).isEqualTo("19");
        assertThat(fields.get().get(POLICY_FIELD)).isEqualTo("0");
    }
}
