package io.tidewater.lake.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.lake.format.ObjectKeys;
import io.tidewater.lake.testing.FaultyStore;
import io.tidewater.lake.testing.LakeCluster;
import io.tidewater.lake.testing.LoneTable;
import io.tidewater.lake.testing.Tables;
import io.tidewater.spi.lake.ColumnBounds;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.lake.DataFile;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class PruningTest {
    private static final Column NOTE = new Column(5, "note", ColumnType.TEXT, true);

    private final LoneTable table = new LoneTable(
            Tables.withColumns(Tables.readings(2), List.of(Tables.KEY, Tables.TIME, NOTE)), new FaultyStore());

    @AfterEach
    void stop() {
        table.close();
    }

    private String add(ColumnBounds bounds) {
        return table.append(ObjectKeys.describe(Tables.file(1, 0, 1, 0, 0).key(), 100, 10, List.of(bounds)))
                .key();
    }

    /** Through a catalog that has to read the manifests back. */
    private List<String> find(long @Nullable [] after, ColumnFilter... filters) {
        try (PinnedVersion version = table.newCatalog().pinCurrent(Tables.ID, LakeCluster.deadline())) {
            return version.files(List.of(filters), after, LakeCluster.deadline())
                    .map(DataFile::key)
                    .toList();
        }
    }

    private static ColumnFilter between(int fieldId, Object lower, Object upper) {
        return new ColumnFilter(fieldId, lower, upper, List.of());
    }

    private static ColumnFilter anyOf(int fieldId, Object... values) {
        return new ColumnFilter(fieldId, null, null, List.of(values));
    }

    @Test
    void numbersPruneByInclusiveBounds() {
        String low = add(Tables.bounds(3, -10, 10));
        String high = add(Tables.bounds(3, 20, 30));
        assertThat(find(null, between(3, 10L, 20L))).containsExactly(low, high);
        assertThat(find(null, between(3, 11L, 19L))).isEmpty();
        assertThat(find(null, between(3, null, -10L))).containsExactly(low);
        assertThat(find(null, anyOf(3, 15L, 31L, -11L))).isEmpty();
        assertThat(find(null, anyOf(3, 15L, 25L))).containsExactly(high);
    }

    @Test
    void boundsFromBeforeAColumnWasWidenedStillCount() {
        String narrow = add(new ColumnBounds(3, 0, new byte[] {-1, -1, -1, -1}, new byte[] {5, 0, 0, 0}));
        assertThat(find(null, anyOf(3, -1L))).containsExactly(narrow);
        assertThat(find(null, anyOf(3, 0xFFFF_FFFFL))).isEmpty();
    }

    @Test
    void nullsAreSoughtOnlyInFilesThatMayHaveThem() {
        add(new ColumnBounds(3, 0, null, null));
        String some = add(new ColumnBounds(3, 1, null, null));
        String unknown = add(Tables.bounds(4, 0, 0));
        assertThat(find(null, ColumnFilter.ofNulls(3))).containsExactly(some, unknown);
    }

    @Test
    void whatIsUnknownPrunesNothing() {
        String open = add(new ColumnBounds(3, 0, null, null));
        String other = add(Tables.bounds(4, 0, 0));
        String allNull = add(new ColumnBounds(3, 10, null, null));
        assertThat(find(null, anyOf(3, 7L))).containsExactly(open, other);
        assertThat(find(null, anyOf(3), anyOf(99, 7L), anyOf(4, "text"))).containsExactly(open, other, allNull);
    }

    @Test
    void textComparesByItsUtf8Bytes() {
        String file = add(new ColumnBounds(5, 0, "b".getBytes(UTF_8), "\uD83D\uDE00".getBytes(UTF_8)));
        assertThat(find(null, anyOf(5, "\uFFFD"))).containsExactly(file);
        assertThat(find(null, anyOf(5, "a"))).isEmpty();
        assertThat(find(null, between(5, "a", "b"))).containsExactly(file);
    }

    @Test
    void oneDayReadsOnlyItsOwnManifests() {
        IntStream.range(-2, 3).forEach(day -> table.addHistory(day, 4_100, file -> file));
        Queue<String> reads = new ConcurrentLinkedQueue<>();
        table.store.beforeGet = reads::add;
        assertThat(find(null, between(4, -Tables.DAY, -1L))).hasSize(4_100);
        assertThat(reads).filteredOn(key -> key.endsWith(".avro")).hasSize(1);
    }

    @Test
    void afterKeepsEveryNewerFileAndFewOthersEvenOnANodeThatHasJustStarted() {
        List<String> keys = new ArrayList<>();
        IntStream.range(0, 200).forEach(_ -> keys.add(add(Tables.bounds(3, 0, 0))));
        for (int age : new int[] {0, 1, 9, 40, 200}) {
            assertThat(find(new long[] {10L * (200 - age), 0}))
                    .containsAll(keys.subList(200 - age, 200))
                    .hasSizeLessThanOrEqualTo(4 * age + 8);
        }
        try (PinnedVersion version = table.pin()) {
            assertThat(version.files(List.of(), new long[] {1_975, 0}, LakeCluster.deadline()))
                    .hasSize(3);
        }
    }
}
