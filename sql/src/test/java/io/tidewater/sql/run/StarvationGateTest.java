package io.tidewater.sql.run;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class StarvationGateTest {
    private static final long STARVED_MILLIS = 60;

    private final Queue<Runnable> samples = new ArrayDeque<>();
    private final Queue<StarvationGate.Pass> open = new ArrayDeque<>();
    private long nowMillis;
    private final StarvationGate gate = new StarvationGate(samples::add, () -> nowMillis);

    @Test
    void aFloodOnStarvedCoresIsRefusedUntilItEnds() {
        assertThat(refusalsIn(4, 10, 1, STARVED_MILLIS)).isPositive();
        assertThat(refusalsIn(10, 10, 1, STARVED_MILLIS)).isGreaterThan(850);
        assertThat(gate.admit("quiet")).isNotNull();

        assertThat(gate.isFlooding("flood")).isTrue();
        assertThat(gate.isFlooding("quiet")).isFalse();

        refusalsIn(12, 10, 1_000, 0);
        assertThat(gate.isOverloaded()).isFalse();
    }

    @Test
    void aFewReadsThatWaitOnStarvedCoresAreNeverRefused() {
        assertThat(refusalsIn(30, 1, 0, STARVED_MILLIS)).isZero();
    }

    @Test
    void slowRoundsStayFullWhileOtherWorkStarvesTheCores() {
        refusalsIn(20, 10, 1, STARVED_MILLIS);
        refusalsIn(1, 0, 1_000, STARVED_MILLIS);
        refusalsIn(10, 10, 1, STARVED_MILLIS);

        assertThat(gate.isOverloaded()).isTrue();
        assertThat(open).hasSizeGreaterThan(10);
    }

    @Test
    void ofAFloodsOpenReadsOnlyOneTakesADearPath() {
        refusalsIn(20, 10, 1, STARVED_MILLIS);
        refusalsIn(1, 0, 1_000, STARVED_MILLIS);
        refusalsIn(10, 10, 1, STARVED_MILLIS);

        assertThat(open.stream().filter(StarvationGate.Pass::mayTakeDearPath)).hasSize(1);
        assertThat(requireNonNull(gate.admit("quiet")).mayTakeDearPath()).isTrue();
    }

    @Test
    void readsWaitOutAFailover() {
        assertThat(refusalsIn(30, 10, 0, 0)).isZero();
    }

    @Test
    void callersWhoWaitForTheirAnswersAreNeverRefused() {
        for (int read = 0; read < 1_000; read++) {
            open.add(requireNonNull(gate.admit("flood")));
        }
        assertThat(refusalsIn(30, 10, 10, STARVED_MILLIS)).isZero();
    }

    /** So many reads come, and so many are answered, in each tenth of a second. */
    private int refusalsIn(int seconds, int coming, int answered, long delayMillis) {
        int refusals = 0;
        for (int step = 0; step < 10 * seconds; step++) {
            for (int read = 0; read < coming; read++) {
                StarvationGate.Pass pass = gate.admit("flood");
                refusals += pass != null && open.add(pass) ? 0 : 1;
            }
            nowMillis += delayMillis;
            samples.forEach(Runnable::run);
            samples.clear();
            nowMillis += 100 - delayMillis;
            for (int read = 0; read < answered && !open.isEmpty(); read++) {
                open.remove().end(true);
            }
        }
        return refusals;
    }
}
