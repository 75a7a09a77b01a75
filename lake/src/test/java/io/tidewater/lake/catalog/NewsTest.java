package io.tidewater.lake.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.lake.commit.Change;
import io.tidewater.lake.format.FileEntry;
import io.tidewater.lake.testing.FaultyStore;
import io.tidewater.lake.testing.LoneTable;
import io.tidewater.lake.testing.Tables;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class NewsTest {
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
        table.commit(new Change.Replace(
                List.of(sealed),
                IntStream.range(0, 2_000).mapToObj(NewsTest::ofDay).toList()));
        KnownVersion before = newest();
        FileEntry input = before.inMemory(before.root().manifests().getFirst()).get(7);
        FileEntry output = ofDay(7);
        table.commit(new Change.Replace(List.of(input), List.of(output)));
        KnownVersion after = newest();

        News news = after.newsSince(before.version());
        assertThat(news.added()).extracting(FileEntry::key).containsExactly(output.key());
        assertThat(news.appliedTo(before.root()).manifests())
                .isEqualTo(after.root().manifests());
        var manifest = after.root().manifests().getFirst();
        assertThat(news.entries(before.root(), before::inMemory))
                .isEqualTo(Map.of(manifest.key(), after.inMemory(manifest)));
        assertThat(news.entries(before.root(), _ -> null))
                .as("a node that lacks the old manifest must fetch the new one")
                .isEmpty();
    }

    @Test
    void aNodeThatKnowsNothingGetsEveryRecentEntry() {
        List<FileEntry> files = IntStream.range(0, 30)
                .mapToObj(_ -> table.append(Tables.file(1, 0, 1, 0, 0)))
                .toList();
        assertThat(newest().newsSince(0).entries(null, _ -> null).values().stream()
                        .flatMap(List::stream))
                .containsExactlyInAnyOrderElementsOf(files);
    }
}
