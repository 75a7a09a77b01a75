package io.tidewater.scan.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.Deadline;
import org.junit.jupiter.api.Test;

class CrashQuarantineTest {
    private static final long BOMB = 1;
    private static final long OTHER = 2;

    private long nowMillis;
    private final CrashQuarantine quarantine = new CrashQuarantine(() -> nowMillis);

    @Test
    void oneThatWasOnlyPresentIsDelayedAndOneThatDoesItAgainIsRefused() {
        admit(OTHER).shelter();
        charge(BOMB, false);

        try (CrashQuarantine.Permit again = admit(BOMB)) {
            assertThat(nowMillis).isEqualTo(CrashQuarantine.DOUBT_MILLIS);
            again.charge(false);
        }

        assertThatThrownBy(() -> admit(BOMB)).hasMessageContaining("must now wait");
        nowMillis += CrashQuarantine.MEMORY_MILLIS;
        assertThat(admit(BOMB).hasTurn()).isFalse();
    }

    @Test
    void suspectsRunOneAtATimeAndOthersKnow() {
        charge(BOMB, true);
        charge(OTHER, false);

        try (CrashQuarantine.Permit first = admit(BOMB)) {
            assertThat(first.isBesideSuspect()).isFalse();
            assertThat(admit(3).isBesideSuspect()).isTrue();
            assertThatThrownBy(() -> admit(OTHER)).hasMessageContaining("must now wait");
        }

        try (CrashQuarantine.Permit second = admit(OTHER)) {
            second.acquit();
        }
        assertThat(admit(OTHER).hasTurn()).isFalse();
    }

    private void charge(long fingerprint, boolean isCertain) {
        try (CrashQuarantine.Permit permit = admit(fingerprint)) {
            permit.charge(isCertain);
        }
    }

    /** Each pause takes a second. */
    private CrashQuarantine.Permit admit(long fingerprint) {
        return quarantine.admit(fingerprint, Deadline.afterMillis(600_000), () -> nowMillis += 1_000);
    }
}
