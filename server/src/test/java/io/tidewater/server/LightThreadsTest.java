package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class LightThreadsTest {
    @Test
    void allOfALeadersThreadsGoFirstUnderItsUsualLoad() {
        assertThat(LightThreads.of(Map.of("log", 0.12, "native", 0.08, "reads", 0.06, "log-sync", 0.03), 2))
                .containsOnly("log", "native", "reads", "log-sync");
    }

    @Test
    void aFloodedThreadLosesTheFavourAndTheOthersKeepIt() {
        assertThat(LightThreads.of(Map.of("log", 0.2, "native", 0.9, "reads", 0.1), 2))
                .containsOnly("log", "reads");
    }

    @Test
    void threadsThatAreEachHalfBusyCannotFillTheMachineTogether() {
        Map<String, Double> used = Map.of("log", 0.36, "native", 0.37, "reads", 0.38, "peers", 0.39);

        assertThat(LightThreads.of(used, 2)).containsOnly("log");
        assertThat(LightThreads.of(used, 8)).hasSize(4);
    }
}
