package io.tidewater.log.wal;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DiskClaimTest {
    private static final long MILLISECOND = 1_000_000;

    private final DiskClaim claim = new DiskClaim(0);
    private long now;

    @Test
    void aBusyLogHasTheDiskThroughASlowSpellAndNoLonger() {
        assertThat(claimedMillis(30_000, 70, 1)).isZero();
        assertThat(claimedMillis(3_000, 70, 50)).isEqualTo(3_000);
        assertThat(claimedMillis(10_000, 70, 1)).isBetween(200L, 250L);
    }

    @Test
    void aDiskThatStaysSlowIsSharedAgainUntilQuickTimesHaveEarnedAnotherClaim() {
        claimedMillis(60_000, 70, 1);
        assertThat(claimedMillis(60_000, 70, 50)).isEqualTo(4_000);
        claimedMillis(3_000, 70, 1);
        assertThat(claimedMillis(60_000, 70, 50)).isBetween(950L, 1_000L);
    }

    @Test
    void aQuietLogClaimsNothing() {
        claimedMillis(30_000, 5, 1);
        assertThat(claimedMillis(4_000, 5, 50)).isZero();
    }

    private long claimedMillis(long millis, long megabytesPerSecond, long syncMillis) {
        long claimed = 0;
        for (long done = 0; done < millis; done += syncMillis) {
            long start = now;
            now += syncMillis * MILLISECOND;
            claim.record(megabytesPerSecond * 1_000 * syncMillis, start, now, now - start);
            claimed += claim.holdsAt(now) ? syncMillis : 0;
        }
        return claimed;
    }
}
