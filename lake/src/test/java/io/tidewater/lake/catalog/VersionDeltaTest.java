package io.tidewater.lake.catalog;

import static io.tidewater.lake.testing.LakeCluster.deadline;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.lake.commit.TableUpdate;
import io.tidewater.lake.format.FileEntry;
import io.tidewater.lake.format.ObjectKeys;
import io.tidewater.lake.testing.FaultyStore;
import io.tidewater.lake.testing.LoneTable;
import io.tidewater.lake.testing.Tables;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class VersionDeltaTest {
    private final LoneTable table = new LoneTable(Tables.readings(1), new FaultyStore());

    @AfterEach
    void stop() {
        table.close();
    }

    private KnownVersion newest() {
        try (PinnedVersion version = table.pin()) {
            return version.known();
        }
    }

    private static FileEntry ofDay(int day) {
        return new FileEntry(Tables.file(1, 1, 1, day * Tables.DAY, day * Tables.DAY), day, 0, 0);
    }

    @Test
    void aMergeAmongThousandsOfFilesSendsOneEntryAndNeedsNoStore() {
        FileEntry sealed = table.append(Tables.file(1, 0, 2_000, 0, 2_000 * Tables.DAY));
        table.commit(new TableUpdate.Replace(
                List.of(sealed),
                IntStream.range(0, 2_000).mapToObj(VersionDeltaTest::ofDay).toList()));
        KnownVersion before = newest();
        FileEntry input = before.inMemory(before.root().manifests().getFirst()).get(7);
        FileEntry output = ofDay(7);
        table.commit(new TableUpdate.Replace(List.of(input), List.of(output)));
        KnownVersion after = newest();

        VersionDelta delta = after.deltaSince(before.root().snapshot().commit());
        assertThat(delta.added()).extracting(FileEntry::key).containsExactly(output.key());
        assertThat(delta.appliedTo(before.root()).manifests())
                .isEqualTo(after.root().manifests());
        var manifest = after.root().manifests().getFirst();
        assertThat(delta.entries(before.root(), before::inMemory))
                .isEqualTo(Map.of(manifest.key(), after.inMemory(manifest)));
        assertThat(delta.entries(before.root(), _ -> null))
                .as("a node that lacks the old manifest must fetch the new one")
                .isEmpty();
    }

    @Test
    void newsDoesNotBuildOnALostVersionWhoseNumberWasUsedAgain() {
        try (LoneTable goneOn = goOnWithoutAMerge();
                PinnedVersion current = goneOn.pin()) {
            VersionDelta delta =
                    current.known().deltaSince(table.root().snapshot().commit());

            assertThat(delta.appliedTo(delta.baseVersion() == 0 ? null : table.root())
                            .manifests())
                    .isEqualTo(goneOn.root().manifests());
        }
    }

    @Test
    void aLostVersionHidesNoRowsOfTheOneThatGotItsNumber() {
        try (LoneTable _ = goOnWithoutAMerge()) {
            long[] lostBoundary = table.root().boundary();
            NodeCatalog late = table.newCatalog();
            late.adopt(table.root(), Map.of());

            try (PinnedVersion current = late.pinCurrent(Tables.ID, deadline())) {
                assertThat(current.files(List.of(), lostBoundary, deadline())).hasSize(2);
            }
        }
    }

    /** {@link #table} keeps the merge, and the other has two appends in its place. */
    private LoneTable goOnWithoutAMerge() {
        FileEntry sealed = table.append(Tables.file(1, 0, 1, 0, 0));
        byte[] copy = table.store.bytes(ObjectKeys.pointer(Tables.ID));
        table.commit(new TableUpdate.Replace(List.of(sealed), List.of(ofDay(0))));
        table.store.put(ObjectKeys.pointer(Tables.ID), copy, deadline());
        LoneTable goneOn = new LoneTable(Tables.readings(1), table.store);
        goneOn.append(Tables.file(2, 0, 1, 0, 0));
        goneOn.append(Tables.file(2, 0, 1, 0, 0));
        return goneOn;
    }

    @Test
    void aNodeThatKnowsNothingGetsEveryRecentEntry() {
        List<FileEntry> files = IntStream.range(0, 30)
                .mapToObj(_ -> table.append(Tables.file(1, 0, 1, 0, 0)))
                .toList();
        assertThat(newest().deltaSince(null).entries(null, _ -> null).values().stream()
                        .flatMap(List::stream))
                .containsExactlyInAnyOrderElementsOf(files);
    }
}
