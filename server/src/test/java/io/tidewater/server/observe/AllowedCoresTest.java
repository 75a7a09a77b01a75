package io.tidewater.server.observe;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AllowedCoresTest {
    @Test
    void onlyTheCoresOfThisProcessCount(@TempDir Path proc) throws IOException {
        AllowedCores cores = new AllowedCores(proc);
        assertThat(cores.busyShare()).isZero();
        Files.writeString(Files.createDirectory(proc.resolve("self")).resolve("status"), "Cpus_allowed_list:\t0,2-2\n");
        String stat =
                "cpu  1 1 1 1 1 1 1 1 0 0\ncpu0 %s 0 0 9 0 0 0 0 0 0\ncpu1 9 0 0 %s 0 0 0 0 0 0\ncpu2 9 0 %s %<s 0 0 0 0 0 0\n";
        Files.writeString(proc.resolve("stat"), stat.formatted(0, 0, 0));
        assertThat(cores.busyShare()).isZero();

        Files.writeString(proc.resolve("stat"), stat.formatted(100, 100, 50));

        assertThat(cores.busyShare()).isEqualTo(0.75);
    }
}
