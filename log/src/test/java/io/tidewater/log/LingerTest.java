package io.tidewater.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LingerTest {
    @ParameterizedTest(name = "{0} nodes, {1} senders, {2} writes a tick")
    @CsvSource({"3, 150, 14, 4", "3, 150, 8, 0", "3, 20, 14, 0", "3, 3000, 300, 4", "300, 150, 14, 8", "300, 4, 14, 0"})
    void writesGatherWhenTheyAreManyOrComeFromACrowd(int nodes, int senders, int writesPerTick, long millis) {
        Linger linger = new Linger(0, 4_000, 0);
        linger.setClusterSize(nodes);
        long nanos = 0;
        for (int tick = 1; tick <= 50; tick++) {
            for (int write = 0; write < writesPerTick; write++) {
                linger.noteWrite((tick * writesPerTick + write) % senders, 0, 1_500, tick * 20_000_000L + write);
                linger.endRound();
            }
            nanos = linger.tick(tick * 20_000_000L);
        }
        assertThat(nanos).isEqualTo(millis * 1_000_000);
    }

    @Test
    void smallWritesOfPacedProducersLingerAtAMiddlingRate() {
        assertThat(lingeringShare(1_500, 0, number -> number)).isGreaterThan(0.98);
    }

    @Test
    void largeWritesDoNotLingerAtThatRate() {
        assertThat(lingeringShare(225_000, 0, number -> number)).isZero();
    }

    @Test
    void aWriterThatAwaitsEachAnswerStopsTheLingeringOfOthers() {
        assertThat(lingeringShare(1_500, 1, _ -> 7)).isZero();
    }

    @Test
    void aFewThreadsThatAwaitManyProducersInTurnSeldomLinger() {
        assertThat(lingeringShare(225_000, 3, number -> 1 + number % 1_000)).isLessThan(0.02);
    }

    /**
     * The share of a minute in which writes linger. 250 producers write four times a second each. Beside them, some threads send
     * small writes, each 2 ms after the round that took its last.
     */
    private static double lingeringShare(int pacedBytes, int threads, IntUnaryOperator producerOfWrite) {
        int millis = 60_000;
        Linger linger = new Linger(0, 4_000, 0);
        long lingerMillis = 0;
        int lingering = 0;
        int pacedWrites = 0;
        int threadWrites = 0;
        for (int now = 1, lastRound = 0, lastAnswer = 0; now <= millis; now++) {
            long nanos = now * 1_000_000L;
            if (now - lastRound >= lingerMillis) {
                lastRound = now;
                for (; pacedWrites < now; pacedWrites++) {
                    linger.noteWrite(2_000 + pacedWrites % 250, 0, pacedBytes, nanos);
                }
                if (now - lastAnswer >= 2) {
                    lastAnswer = now;
                    for (int thread = 0; thread < threads; thread++) {
                        linger.noteWrite(producerOfWrite.applyAsInt(threadWrites++), 0, 100, nanos);
                    }
                }
                linger.endRound();
            }
            lingerMillis = now % 20 == 0 ? linger.tick(nanos) / 1_000_000 : lingerMillis;
            lingering += lingerMillis == 4 ? 1 : 0;
        }
        return (double) lingering / millis;
    }
}
