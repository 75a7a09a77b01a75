package io.tidewater.derived.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Deadline;
import io.tidewater.core.Floors;
import io.tidewater.core.Position;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.schema.Schema;
import io.tidewater.derived.node.StageDependencies;
import io.tidewater.derived.node.StageThreads;
import io.tidewater.derived.piece.RowBounds;
import io.tidewater.peers.testing.LoopbackNode;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.History;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.lake.Catalog;
import io.tidewater.spi.lake.Days;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.testing.MemoryObjectStore;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ManifestStoreTest {
    private static final StageId STAGE = new StageId(1, 2);
    private static final TableDefinition TABLE =
            new TableDefinition(1, "t", 1, 1, List.of(new Schema(1, List.of(), 0)), 0, 0, 0, List.of(), List.of());

    @TempDir
    Path directory;

    /** When the latest look for a piece was answered, and the deadline of the latest PUT of a manifest. */
    private volatile Deadline looked;

    private volatile Deadline putBy;

    private final AtomicLong uploadedBytes = new AtomicLong();

    private final MemoryObjectStore store = new MemoryObjectStore() {
        @Override
        public synchronized void put(String key, byte[] bytes, Deadline deadline) {
            uploadedBytes.addAndGet(bytes.length);
            super.put(key, bytes, deadline);
        }

        @Override
        public byte[] getRange(String key, long offset, int length, Deadline deadline) {
            looked = Deadline.afterMillis(0);
            return super.getRange(key, offset, length, deadline);
        }

        @Override
        public synchronized Optional<String> putIf(String key, byte[] bytes, String etag, Deadline deadline) {
            uploadedBytes.addAndGet(bytes.length);
            putBy = deadline;
            return super.putIf(key, bytes, etag, deadline);
        }
    };

    /** On a store that takes 8 s for each request, the read, the look and the PUT would not fit in one span of 20 s. */
    @Test
    void thePutOfAManifestHasAllItsTimeAfterTheLookForItsPieces() {
        Manifest.Entry saved = entry();
        store.put(saved.key(), new byte[1], deadline());
        try (LoopbackNode node = new LoopbackNode("n1", directory, Map.of());
                StageThreads workers = new StageThreads(node.context());
                ManifestStore manifests = open(node, workers, 10)) {
            commit(manifests, new Edit.Append(PositionRanges.of(0, 0, 10), saved, Floors.NO_TIME));

            assertThat(Duration.ofNanos(putBy.nanos() - looked.nanos())).isGreaterThanOrEqualTo(Duration.ofSeconds(20));
        }
    }

    @Test
    void aSaveUploadsNoneOfSevenYearsOfDaysAndALostPageCostsOnlyItsOwn() {
        List<Slice> days = IntStream.range(0, 7 * 365)
                .mapToObj(day -> Slice.made(
                        new Days(day, day),
                        0,
                        Stream.generate(ManifestStoreTest::entry).limit(20).toList()))
                .toList();
        Manifest years = Manifest.empty(1).anew(1).skip(PositionRanges.of(0, 0, 8), 0);
        years = years.with(List.of(years.allLayers().getFirst().with(days)));
        store.put(STAGE.manifestKey(), years.toBytes(), deadline());
        assertThat(uploadedBytes.get()).isGreaterThan(2 << 20);
        try (LoopbackNode node = new LoopbackNode("n1", directory, Map.of());
                StageThreads workers = new StageThreads(node.context());
                ManifestStore manifests = open(node, workers, 10);
                ManifestStore successor = open(node, workers, 10)) {
            for (int position = 8; position < 10; position++) {
                Manifest.Entry saved = entry();
                store.put(saved.key(), new byte[1], deadline());
                uploadedBytes.set(0);
                commit(manifests, new Edit.Append(PositionRanges.of(0, position, position + 1), saved, Floors.NO_TIME));
            }
            assertThat(uploadedBytes.get()).isLessThan(10_000);

            Manifest root = Manifest.parse(store.get(STAGE.manifestKey(), deadline())
                            .orElseThrow()
                            .bytes())
                    .orElseThrow();
            assertThat(manifests.pageKeys()).hasSameSizeAs(root.pages());
            store.put(root.pages().get(2).key(), new byte[5], deadline());
            commit(successor, new Edit.Lose("another"));
            Manifest read = successor
                    .answer(new ManifestStore.Question(STAGE, ManifestLog.UNKNOWN))
                    .whole();

            assertThat(read.version()).isGreaterThan(root.version());
            assertThat(read.allLayers().getFirst().unmadeDays()).containsExactly(new Days(32, 63));
            assertThat(read.keys()).hasSize(2 + 20 * (days.size() - 32));
        }
    }

    @Test
    void aPieceThatWentToAnotherStoreIsNotEntered() {
        Manifest.Entry saved = entry();
        Manifest.Entry merged = entry();
        Edit append = new Edit.Append(PositionRanges.of(0, 0, 10), saved, Floors.NO_TIME);
        Edit replace = new Edit.Replace(List.of(saved.key()), merged, Floors.NO_TIME);
        try (LoopbackNode node = new LoopbackNode("n1", directory, Map.of());
                StageThreads workers = new StageThreads(node.context());
                ManifestStore manifests = open(node, workers, 10)) {
            assertThat(commit(manifests, append).keys()).isEmpty();
            store.put(saved.key(), new byte[1], deadline());
            assertThat(commit(manifests, append).keys()).containsExactly(saved.key());

            assertThat(commit(manifests, replace).keys()).containsExactly(saved.key());
            store.put(merged.key(), new byte[1], deadline());
            assertThat(commit(manifests, replace).keys()).containsExactly(merged.key());
        }
    }

    /** Left in the store, it would pass for true once other rows have its positions. */
    @Test
    void aManifestWithRowsThatTheTableLacksIsReplacedThoughNoEditApplies() {
        Manifest.Entry saved = entry();
        store.put(saved.key(), new byte[1], deadline());
        try (LoopbackNode node = new LoopbackNode("n1", directory, Map.of());
                StageThreads workers = new StageThreads(node.context());
                ManifestStore before = open(node, workers, 10);
                ManifestStore onOldCopy = open(node, workers, 9)) {
            Manifest ahead = commit(before, new Edit.Append(PositionRanges.of(0, 0, 10), saved, Floors.NO_TIME));

            Manifest replaced = commit(onOldCopy, new Edit.Lose("another"));

            assertThat(replaced.keys()).isEmpty();
            assertThat(replaced.boundary()).containsExactly(0);
            assertThat(replaced.version()).isGreaterThan(ahead.version());
        }
    }

    /** All have ten durable rows at the same positions. One forked at an earlier epoch, and one at an earlier schema. */
    @Test
    void aManifestOfAnotherHistoryIsReplacedAndAnAncestorsIsKeptUpToTheFork() {
        History first = new History(1, List.of());
        long end = Position.of(5, 10);
        Map<History, Boolean> kept = Map.of(
                first,
                true,
                first.fork(2, 5, List.of()),
                true,
                first.fork(3, 4, List.of()),
                false,
                first.fork(5, 5, List.of(TABLE)),
                false,
                new History(4, List.of()),
                false);
        try (LoopbackNode node = new LoopbackNode("n1", directory, Map.of());
                StageThreads workers = new StageThreads(node.context())) {
            kept.forEach((history, isKept) -> {
                Manifest saved = Manifest.empty(1).append(PositionRanges.of(0, 0, end), entry(), Floors.NO_TIME);
                store.put(STAGE.manifestKey(), saved.writtenIn(first.id(), 2).toBytes(), deadline());
                try (ManifestStore manifests = open(node, workers, end, history)) {
                    Manifest found = commit(manifests, new Edit.Lose("another"));

                    assertThat(found.boundary()).containsExactly(isKept ? end : 0);
                    assertThat(found.historyId()).isEqualTo(isKept ? first.id() : history.id());
                }
            });
        }
    }

    private ManifestStore open(LoopbackNode node, StageThreads workers, long durableEnd) {
        return open(node, workers, durableEnd, History.NONE);
    }

    private ManifestStore open(LoopbackNode node, StageThreads workers, long durableEnd, History history) {
        ClusterState state = new ClusterState(
                1, 1, Map.of(), Map.of(TABLE.id(), new TablePlacement(TABLE, List.of(), "n1", 1)), history);
        Cluster cluster = (Cluster)
                Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {Cluster.class}, (_, _, _) -> state);
        InvocationHandler isDurable = (_, _, arguments) -> ((long[]) arguments[1])[0] <= durableEnd;
        Catalog catalog = (Catalog)
                Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {Catalog.class}, isDurable);
        return new ManifestStore(
                STAGE,
                1,
                new StageDependencies(node.context(), cluster, null, null, catalog, store, null, null, null),
                workers,
                _ -> {});
    }

    private Manifest commit(ManifestStore manifests, Edit edit) {
        deadline().await(manifests.accept(new ManifestStore.Commit(STAGE, edit, ManifestLog.UNKNOWN)));
        return Manifest.parse(
                        store.get(STAGE.manifestKey(), deadline()).orElseThrow().bytes())
                .orElseThrow();
    }

    private static Manifest.Entry entry() {
        return new Manifest.Entry(STAGE.newPieceKey(0), 1, "n1", RowBounds.UNKNOWN);
    }

    private static Deadline deadline() {
        return Deadline.afterMillis(60_000);
    }
}
