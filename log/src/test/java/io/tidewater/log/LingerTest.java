package io.tidewater.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LingerTest {
    @ParameterizedTest(name = "{0} nodes, {1} senders, {2} writes a tick")
    @CsvSource({
        "3, 150, 14, 4",
        "3, 330, 250, 4",
        "3, 3000, 300, 8",
        "3, 20, 120, 4",
        "3, 830, 72, 4",
        "3, 830, 3, 0",
        "12, 830, 72, 8",
        "12, 20, 72, 4",
        "300, 150, 14, 16",
        "300, 4, 14, 4",
        "300, 4, 3, 0"
    })
    void writesGatherWhenTheyAreManyOrComeFromACrowdInALargeCluster(
            int nodes, int senders, int writesPerTick, double millis) {
        Linger linger = new Linger(0, 4_000, 0);
        linger.setClusterSize(nodes);
        long nanos = 0;
        for (int tick = 1; tick <= 150; tick++) {
            for (int write = 0; write < writesPerTick; write++) {
                linger.noteWrite((tick * writesPerTick + write) % senders);
                linger.endRound();
            }
            nanos = linger.tick(tick * 20_000_000L, tick * 20L);
        }
        assertThat(nanos).isEqualTo(Math.round(millis * 1_000_000));
    }

    @Test
    void aPoolOfThreadsThatAwaitTheirAnswersKeepsItsRate() {
        assertThat(new Writers().awaiting(4, 60).writes).isGreaterThan(60 * 2_000 * 95 / 100);
    }

    @Test
    void aLoneWriterThatAwaitsItsAnswersLosesLittleEvenAtFirst() {
        assertThat(new Writers().awaiting(1, 5).writes).isGreaterThan(5 * 500 * 93 / 100);
    }

    @Test
    void writersOnTheirOwnClocksShareRoundsNearlyAlways() {
        assertThat(new Writers().onClocks(800, 60).lingeredTicks).isGreaterThan(60 * 50 * 85 / 100);
    }

    @Test
    void lingeringFollowsAChangeOfWriters() {
        Writers writers = new Writers().onClocks(800, 20).awaiting(4, 3);
        assertThat(writers.awaiting(4, 30).writes).isGreaterThan(30 * 2_000 * 95 / 100);
        assertThat(writers.onClocks(800, 30).onClocks(800, 10).lingeredTicks).isGreaterThan(10 * 50 * 85 / 100);
    }

    /** Takes turns with 2,000 producers. A write takes 2 ms beside its lingering. The counts are of the last stretch. */
    private static final class Writers {
        private final Linger linger = new Linger(0, 4_000, 0);
        private final Random random = new Random(1);
        private long millis;
        private long lingerNanos;
        int writes;
        int lingeredTicks;

        Writers awaiting(int threads, int seconds) {
            return run(seconds, () -> (int) (threads * 20_000_000L / (2_000_000 + lingerNanos)));
        }

        Writers onClocks(int perSecond, int seconds) {
            return run(seconds, () -> (int)
                    random.ints(perSecond, 0, 50).filter(tick -> tick == 0).count());
        }

        private Writers run(int seconds, IntSupplier writesInTick) {
            writes = 0;
            lingeredTicks = 0;
            for (int tick = 0; tick < 50 * seconds; tick++) {
                for (int left = writesInTick.getAsInt(); left > 0; left--, writes++) {
                    linger.noteWrite(random.nextInt(2_000));
                    linger.endRound();
                }
                millis += 20;
                lingerNanos = linger.tick(millis * 1_000_000, millis);
                lingeredTicks += lingerNanos == 4_000_000 ? 1 : 0;
            }
            return this;
        }
    }
}
