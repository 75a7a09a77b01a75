package io.tidewater.derived.build;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class GapFillingTest {
    private static final long HOUR_MILLIS = 3_600_000;

    @Test
    void aFloodIsHeldUntilTheGapsAreFilledButGapsAloneRefuseNothing() {
        GapFilling filling = working(HOUR_MILLIS);
        assertThat(filling.fill(0)).isZero();
        filling.fill(0.81);
        assertThat(filling.fill(0)).isStrictlyBetween(0.8, 0.9);
        filling.end();
        assertThat(filling.fill(0)).isZero();
    }

    @Test
    void aCatchUpThatFailsOrHangsHoldsNoWriteAndNoSearch() {
        GapFilling failed = working(HOUR_MILLIS);
        failed.fill(0.81);
        failed.setWorking(false);
        assertThat(failed.fill(0)).isZero();

        GapFilling hung = working(0);
        hung.fill(0.81);
        assertThat(hung.fill(0)).isZero();
        assertThat(hung.patienceMillis(true)).isZero();
    }

    @Test
    void aSearchWaitsForFilesThoughAViewDoesNot() {
        GapFilling filling = working(HOUR_MILLIS);
        filling.noteFiles();
        assertThat(filling.patienceMillis(false)).isLessThan(1_000);
        assertThat(filling.patienceMillis(true)).isGreaterThan(HOUR_MILLIS / 2);
    }

    private static GapFilling working(long hungMillis) {
        GapFilling filling = new GapFilling(hungMillis);
        filling.begin();
        filling.setWorking(true);
        return filling;
    }
}
