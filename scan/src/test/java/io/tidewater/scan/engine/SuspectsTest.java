package io.tidewater.scan.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.Deadline;
import org.junit.jupiter.api.Test;

class SuspectsTest {
    private static final long BOMB = 1;
    private static final long OTHER = 2;

    private long nowMillis;
    private final Suspects suspects = new Suspects(() -> nowMillis);

    @Test
    void oneThatWasOnlyPresentIsDelayedAndOneThatDoesItAgainIsRefused() {
        admit(OTHER).shelter();
        charge(BOMB, false);

        try (Suspects.Seat again = admit(BOMB)) {
            assertThat(nowMillis).isEqualTo(Suspects.DOUBT_MILLIS);
            again.charge(false);
        }

        assertThatThrownBy(() -> admit(BOMB)).hasMessageContaining("must now wait");
        nowMillis += Suspects.MEMORY_MILLIS;
        assertThat(admit(BOMB).hasTurn()).isFalse();
    }

    @Test
    void suspectsRunOneAtATimeAndOthersKnow() {
        charge(BOMB, true);
        charge(OTHER, false);

        try (Suspects.Seat first = admit(BOMB)) {
            assertThat(first.isBesideSuspect()).isFalse();
            assertThat(admit(3).isBesideSuspect()).isTrue();
            assertThatThrownBy(() -> admit(OTHER)).hasMessageContaining("must now wait");
        }

        try (Suspects.Seat second = admit(OTHER)) {
            second.acquit();
        }
        assertThat(admit(OTHER).hasTurn()).isFalse();
    }

    private void charge(long fingerprint, boolean isCertain) {
        try (Suspects.Seat seat = admit(fingerprint)) {
            seat.charge(isCertain);
        }
    }

    /** Each pause takes a second. */
    private Suspects.Seat admit(long fingerprint) {
        return suspects.admit(fingerprint, Deadline.afterMillis(600_000), () -> nowMillis += 1_000);
    }
}
