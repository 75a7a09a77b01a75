package io.tidewater.derived.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Deadline;
import io.tidewater.core.Floors;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.wire.Records;
import io.tidewater.derived.piece.RowBounds;
import io.tidewater.spi.testing.MemoryObjectStore;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ManifestTest {
    private static final StageId STAGE = new StageId(1, 2);

    private final Manifest.Entry first = entry(0);
    private final Manifest.Entry second = entry(1);
    private final Manifest manifest = Manifest.empty(2)
            .append(PositionRanges.of(0, 0, 10), first, Floors.NO_TIME)
            .append(PositionRanges.between(new long[] {10, 0}, new long[] {20, 5}), second, Floors.NO_TIME);

    @Test
    void takesOnlyRangesThatStartAtItsBoundary() {
        assertThat(manifest.boundary()).containsExactly(20, 5);
        for (long after : List.of(4L, 6L)) {
            PositionRanges ranges = PositionRanges.between(new long[] {20, after}, new long[] {30, 9});
            assertThat(manifest.append(ranges, entry(2), Floors.NO_TIME)).isSameAs(manifest);
        }
        assertThat(manifest.boundary()).containsExactly(20, 5);
    }

    @Test
    void anEditThatIsMadeTwiceChangesNothingMore() {
        List<Edit> edits = List.of(
                new Edit.Append(PositionRanges.of(1, 5, 9), entry(2), Floors.NO_TIME),
                new Edit.Replace(List.of(first.key(), second.key()), entry(2), 7),
                new Edit.Replace(List.of(first.key()), null, 7),
                new Edit.Admit(2),
                new Edit.Lose(first.key()));
        for (Edit edit : edits) {
            Edit sent = Records.fromBytes(
                            Records.toBytes(new ManifestStore.Commit(STAGE, edit, 0)), ManifestStore.Commit.class)
                    .edit();
            Manifest once = Manifest.parse(sent.applyTo(manifest).toBytes()).orElseThrow();
            assertThat(once.version()).isEqualTo(manifest.version() + 1);
            assertThat(edit.applyTo(once)).isSameAs(once);
        }
    }

    @Test
    void noFlippedBitGivesAnotherManifest() {
        byte[] whole = manifest.toBytes();

        for (int bit = 0; bit < 8 * whole.length; bit++) {
            byte[] damaged = whole.clone();
            damaged[bit / 8] ^= (byte) (1 << bit % 8);
            assertThat(Manifest.parse(damaged).orElse(manifest).toBytes()).isEqualTo(whole);
        }
    }

    @Test
    void anEarlierReleasesManifestHasNoChecksum() {
        assertThat(Manifest.parse(Records.toBytes(manifest)).orElseThrow().toBytes())
                .isEqualTo(manifest.toBytes());
    }

    @Test
    void ofTwoMergesThatShareAnInputOnlyOneWins() {
        Manifest merged = manifest.replace(List.of(first.key()), entry(2), Floors.NO_TIME);
        assertThat(merged.replace(List.of(first.key(), second.key()), entry(2), Floors.NO_TIME))
                .isSameAs(merged);
    }

    @Test
    void aPieceThatTheCollectorDeletedCanNeverBeNamed() {
        MemoryObjectStore store = new MemoryObjectStore();
        Manifest.Entry slow = entry(manifest.version());
        Manifest.Entry justInTime = entry(manifest.version());
        List.of(first, second, slow, justInTime)
                .forEach(piece -> store.put(piece.key(), new byte[1], Deadline.afterMillis(1)));
        Manifest[] stored = {manifest};
        Manifest known = manifest;
        StageObjects listing = new StageObjects(store);
        PieceCollector collector = new PieceCollector(
                STAGE,
                listing,
                () -> known,
                edit -> stored[0] = edit.applyTo(stored[0]),
                Set::of,
                () -> Long.MAX_VALUE,
                1);

        collector.run();
        stored[0] = stored[0].append(PositionRanges.of(0, 20, 30), justInTime, Floors.NO_TIME);
        collector.run();

        assertThat(listing.keys(STAGE)).containsExactlyInAnyOrder(first.key(), second.key(), justInTime.key());
        assertThat(stored[0].append(PositionRanges.of(1, 5, 9), slow, Floors.NO_TIME))
                .isSameAs(stored[0]);
        assertThat(stored[0]
                        .append(PositionRanges.of(1, 5, 9), entry(stored[0].version()), Floors.NO_TIME)
                        .boundary())
                .containsExactly(30, 9);
    }

    private static Manifest.Entry entry(long birthVersion) {
        return new Manifest.Entry(STAGE.newPieceKey(birthVersion), 1, "n1", RowBounds.UNKNOWN);
    }
}
