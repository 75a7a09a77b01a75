package io.tidewater.control;

import static io.tidewater.control.VoterLag.PATIENCE_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class VoterLagTest {
    private final VoterLag lag = new VoterLag();

    @Test
    void aVoterThatIsAlwaysOneChangeBehindKeepsUp() {
        for (int version = 1; version < 10; version++) {
            assertThat(lag.isBehind(version - 1, version, version * PATIENCE_MILLIS))
                    .isFalse();
        }
    }

    @Test
    void oneThatIsStuckIsBehindUntilItHasTheChange() {
        assertThat(lag.isBehind(4, 5, 0)).isFalse();
        assertThat(lag.isBehind(4, 6, PATIENCE_MILLIS - 1)).isFalse();
        assertThat(lag.isBehind(4, 6, PATIENCE_MILLIS)).isTrue();
        assertThat(lag.isBehind(6, 6, 2 * PATIENCE_MILLIS)).isFalse();
    }
}
