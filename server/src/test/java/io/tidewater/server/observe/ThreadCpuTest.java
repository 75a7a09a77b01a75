package io.tidewater.server.observe;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ThreadCpuTest {
    @TempDir
    Path threads;

    @Test
    void itCountsWhatCompilersRanAndNeitherTheirWaitsNorOtherThreads() throws IOException {
        ThreadCpu cpu = new ThreadCpu(threads, ThreadCpu.COMPILERS);
        write("1", "C2 CompilerThre", "100 900 5");
        write("2", "log", "700 0 5");
        assertThat(cpu.nanosSinceLastCall()).isEqualTo(100);

        write("1", "C2 CompilerThre", "130 5000 9");
        write("2", "log", "1400 0 9");
        write("3", "C1 CompilerThre", "7 800 1");
        assertThat(cpu.nanosSinceLastCall()).isEqualTo(37);

        Files.delete(threads.resolve("1/comm"));
        assertThat(cpu.nanosSinceLastCall()).isZero();
    }

    private void write(String id, String name, String schedstat) throws IOException {
        Path thread = Files.createDirectories(threads.resolve(id));
        Files.writeString(thread.resolve("comm"), name + "\n");
        Files.writeString(thread.resolve("schedstat"), schedstat + "\n");
    }
}
