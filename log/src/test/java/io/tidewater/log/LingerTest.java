package io.tidewater.log;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LingerTest {
    @ParameterizedTest(name = "{0} nodes, {1} senders, {2} writes a tick")
    @CsvSource({
        "3, 150, 14, 0",
        "3, 330, 250, 4",
        "3, 3000, 300, 8",
        "3, 3000, 120, 2",
        "3, 830, 72, 0.8",
        "12, 830, 72, 8",
        "12, 20, 72, 0.8",
        "300, 150, 14, 16",
        "300, 4, 14, 0"
    })
    void writesGatherWhenTheyAreManyOrComeFromACrowdInALargeCluster(
            int nodes, int senders, int writesPerTick, double millis) {
        Linger linger = new Linger(0, 4_000, 0);
        linger.setClusterSize(nodes);
        long nanos = 0;
        for (int tick = 1; tick <= 50; tick++) {
            for (int write = 0; write < writesPerTick; write++) {
                linger.noteWrite((tick * writesPerTick + write) % senders);
                linger.endRound();
            }
            nanos = linger.tick(tick * 20_000_000L);
        }
        assertThat(nanos).isEqualTo(Math.round(millis * 1_000_000));
    }
}
