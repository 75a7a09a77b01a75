package io.tidewater.derived.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Floors;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.wire.Records;
import io.tidewater.derived.piece.RowBounds;
import java.util.List;
import org.junit.jupiter.api.Test;

class ManifestLogTest {
    private final ManifestLog committer = new ManifestLog();
    private final ManifestLog other = new ManifestLog();
    private Manifest manifest = committer.learn(ManifestLog.News.of(Manifest.empty(1)));

    @Test
    void whatTravelsGrowsWithTheEditsMissedAndNotWithTheManifest() {
        save(2_000);
        assertThat(tell()).isGreaterThan(50_000);
        save(3);
        assertThat(tell()).isLessThan(1_000);
        assertThat(tell()).isLessThan(100);
        save(1_500);
        assertThat(tell()).isGreaterThan(50_000);
    }

    @Test
    void answersMayComeLateOrTwice() {
        tell();
        save(2);
        ManifestLog.News early = committer.since(other.version());
        save(2);
        ManifestLog.News late = committer.since(other.version());
        for (ManifestLog.News news : List.of(early, late, early, late)) {
            other.learn(news);
        }
        assertThat(other.learn(early).pieces()).isEqualTo(manifest.pieces());
    }

    private void save(int count) {
        for (int piece = 0; piece < count; piece++) {
            long end = manifest.boundary()[0];
            Manifest.Entry entry = new Manifest.Entry(new StageId(1, 2).newPieceKey(end), 8, "n1", RowBounds.UNKNOWN);
            Edit edit = new Edit.Append(PositionRanges.of(0, end, end + 1), entry, Floors.NO_TIME);
            manifest = committer.learn(new ManifestLog.News(manifest, manifest.version(), List.of(edit)));
        }
    }

    /** Returns the bytes that it took. */
    private int tell() {
        byte[] sent = Records.toBytes(committer.since(other.version()));
        Manifest heard = other.learn(Records.fromBytes(sent, ManifestLog.News.class));
        assertThat(Records.toBytes(heard)).isEqualTo(Records.toBytes(manifest));
        return sent.length;
    }
}
