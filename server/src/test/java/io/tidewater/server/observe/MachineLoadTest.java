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
    void stolenTimeCountsTwiceAndWaitingForTheDiskNotAtAll(@TempDir Path folder) throws IOException {
        Path stat = folder.resolve("stat");
        List<Integer> reports = new ArrayList<>();
        MachineLoad load = new MachineLoad(stat, reports::add);
        load.run();
        assertThat(reports).isEmpty();

        for (int second = 0; second < 12; second++) {
            Files.writeString(
                    stat,
                    "cpu  %d 0 %d %d %d 0 0 %d 5 0\ncpu0 1 2 3\n"
                            .formatted(30 * second, 20 * second, 30 * second, 10 * second, 10 * second));
            load.run();
        }
        assertThat(reports).startsWith(35).endsWith(70);
    }
}
