package io.tidewater.server.observe;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MachineLoadTest {
    @Test
    void onlyItsOwnCoresCountStolenTimeTwiceAndWaitingForTheDiskNotAtAll(@TempDir Path folder) throws IOException {
        Path stat = folder.resolve("stat");
        Files.writeString(Files.createDirectory(folder.resolve("self")).resolve("status"), "Cpus_allowed_list:\t1\n");
        List<Integer> reports = new ArrayList<>();
        MachineLoad load = new MachineLoad(folder, reports::add);
        load.run();
        assertThat(reports).isEmpty();

        for (int second = 1; second < 13; second++) {
            Files.writeString(
                    stat,
                    "cpu  0 0 0 %6$d 0 0 0 0\ncpu0 0 0 0 %6$d 0 0 0 0\ncpu1 %1$d 0 %2$d %3$d %4$d 0 0 %5$d 5 0\n"
                            .formatted(30 * second, 20 * second, 30 * second, 10 * second, 10 * second, 100 * second));
            load.run();
        }
        assertThat(reports).startsWith(35).endsWith(70);
    }
}
