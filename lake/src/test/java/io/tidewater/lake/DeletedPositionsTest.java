package io.tidewater.lake;

import static io.tidewater.lake.testing.LakeCluster.await;
import static io.tidewater.lake.testing.LakeCluster.deadline;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.Position;
import io.tidewater.core.TidewaterException;
import io.tidewater.lake.format.ObjectKeys;
import io.tidewater.lake.testing.FaultyStore;
import io.tidewater.lake.testing.LakeCluster;
import io.tidewater.lake.testing.Tables;
import io.tidewater.spi.lake.Catalog;
import io.tidewater.spi.lake.DurableTables;
import io.tidewater.spi.table.DeletedPositions;
import io.tidewater.spi.table.Deletion;
import io.tidewater.spi.table.StoredObject;
import io.tidewater.spi.table.TableDefinition;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The objects with what DELETEs found, in the store and on the nodes. */
class DeletedPositionsTest {
    private static final byte[] MANY = "positions".repeat(100).getBytes(UTF_8);

    private LakeCluster cluster;

    @BeforeEach
    void start(@TempDir Path directory) {
        cluster = new LakeCluster(directory, 2, Tables.readings(1), "gc.grace", "50ms", "gc.sweep_interval", "20ms");
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void fewPositionsNeedNoObject() {
        DeletedPositions few = catalog().storePositions(Tables.ID, 2, new byte[] {1, 2}, deadline());

        assertThat(stored()).isEmpty();
        assertThat(catalog().positionsOf(few, deadline())).isEqualTo(ByteBuffer.wrap(new byte[] {1, 2}));
    }

    @Test
    void aCopyOutlivesARestartInAnOutageAndADamagedOneIsRefusedUntilTheStoreIsBack() throws IOException {
        DeletedPositions positions = delete();
        Path copy = awaitCopy(1, positions);
        cluster.store.beforeGet = _ -> {
            throw FaultyStore.unavailable();
        };
        restart();
        assertThat(catalog().positionsOf(positions, deadline())).isEqualTo(ByteBuffer.wrap(MANY));

        Files.write(copy, new byte[MANY.length]);
        Files.write(awaitCopy(0, positions), new byte[MANY.length]);
        restart();
        assertThatThrownBy(() -> catalog().positionsOf(positions, deadline()))
                .isInstanceOfSatisfying(TidewaterException.class, e -> {
                    assertThat(e.code()).isEqualTo(ErrorCode.UNAVAILABLE);
                    assertThat(e.problem().retryAfterMillis()).isPositive();
                });

        cluster.store.beforeGet = _ -> {};
        assertThat(catalog().positionsOf(positions, deadline())).isEqualTo(ByteBuffer.wrap(MANY));
        assertThat(copy).hasBinaryContent(MANY);
    }

    @Test
    void whileANodeCanGoBackToABuildThatScrubsOnlyTheCacheCopiesStayThere() {
        cluster.node(1).cluster().featureLevel = 5;
        DeletedPositions positions = delete();
        assertThat(catalog().positionsOf(positions, deadline())).isEqualTo(ByteBuffer.wrap(MANY));
        assertThat(cluster.directoryOf(1).resolve("removals")).doesNotExist();

        cluster.node(1).cluster().featureLevel = 6;
        cluster.publish();

        assertThat(awaitCopy(1, positions)).hasBinaryContent(MANY);
    }

    @Test
    void readsGoOnInAnOutageThatBeganBeforeTheDeleteCameInForceThoughItsNodeIsLost() {
        cluster.launch(2);
        cluster.publish();
        DeletedPositions positions = cluster.node(2).lake().catalog().storePositions(Tables.ID, 2, MANY, deadline());
        cluster.store.beforeGet = key -> {
            if (key.equals(keyOf(positions))) {
                throw FaultyStore.unavailable();
            }
        };
        cluster.kill(2);
        cluster.alter(table().withDeletion(nextDeletion().withPositions(positions, 0)));

        for (LakeCluster.Node node : cluster.nodes()) {
            assertThat(node.lake().catalog().positionsOf(positions, deadline())).isEqualTo(ByteBuffer.wrap(MANY));
        }
    }

    @Test
    void aCopyOfAFailedStatementOutlivesARestartButNotItsSchemaVersion() throws IOException {
        DeletedPositions failed = upload(2);
        restart();
        cluster.node(1).lake().pruneDefinitionCopies();
        assertThat(List.of(copyOf(0, failed), copyOf(1, failed))).allMatch(Files::exists);

        delete();
        DeletedPositions late = upload(2);
        cluster.node(0).lake().pruneDefinitionCopies();
        cluster.node(1).lake().pruneDefinitionCopies();

        assertThat(List.of(copyOf(0, failed), copyOf(1, failed), copyOf(0, late), copyOf(1, late)))
                .noneMatch(Files::exists);
    }

    @Test
    void anEditsObjectIsOnTwoDisksBeforeItsCommitAndAScrubTakesItIfNoneCame() throws IOException {
        DeletedPositions positions = catalog().edits().storePositions(Tables.ID, 1, MANY, deadline());

        for (int node = 0; node < 2; node++) {
            assertThat(copyOf(node, positions)).hasBinaryContent(MANY);
            cluster.node(node).lake().pruneDefinitionCopies();
            assertThat(copyOf(node, positions)).doesNotExist();
        }
    }

    @Test
    void belowLevelEightNoCopyComesBeforeItsDefinition() {
        cluster.node(1).cluster().featureLevel = 7;

        DeletedPositions positions = upload(2);

        assertThat(List.of(copyOf(0, positions), copyOf(1, positions))).noneMatch(Files::exists);
    }

    @Test
    void aDiskThatTakesNoCopyLeavesThePositionsReadable() throws IOException {
        Files.createFile(Files.createDirectories(cluster.directoryOf(1)).resolve("removals"));

        assertThat(catalog().positionsOf(delete(), deadline())).isEqualTo(ByteBuffer.wrap(MANY));
    }

    @Test
    void aDamagedObjectIsNeverUsed() throws IOException {
        DeletedPositions positions = upload(2);
        Files.write(copyOf(0, positions), new byte[MANY.length]);
        Files.write(copyOf(1, positions), new byte[MANY.length]);
        cluster.store.put(keyOf(positions), new byte[MANY.length], deadline());
        cluster.alter(table().withDeletion(nextDeletion().withPositions(positions, 0)));

        assertThatThrownBy(() -> catalog().positionsOf(positions, deadline()))
                .hasMessageContainingAll(keyOf(positions), "fails its checksum");
    }

    @Test
    void orphansGoButNothingThatAnEditCanStillName() {
        DeletedPositions failed = upload(2);
        DeletedPositions named = delete();
        Deletion old = nextDeletion();
        cluster.alter(table().withDeletion(old));
        DeletedPositions converting = upload(3);
        DeletedPositions rival = upload(3);
        DeletedPositions underWay = upload(4);
        String failedErase = ObjectKeys.erasure(Tables.ID, 3, 1);
        cluster.store.put(failedErase, MANY, deadline());

        await(
                "a sweep has seen them all",
                () -> cluster.store.keys(failedErase).isEmpty() && !stored().contains(keyOf(failed)));
        assertThat(stored()).containsExactlyInAnyOrder(keyOf(named), keyOf(converting), keyOf(rival), keyOf(underWay));

        cluster.alter(table().withConverted(old.withPositions(converting, 0)));
        await("the other conversion's object has gone", () -> !stored().contains(keyOf(rival)));
        assertThat(stored()).containsExactlyInAnyOrder(keyOf(named), keyOf(converting), keyOf(underWay));
    }

    @Test
    void anObjectThatACopyOfTheStoreLacksIsPutBack() {
        DeletedPositions positions = delete();
        awaitCopy(0, positions);

        cluster.store.delete(stored(), deadline()).requireNone();

        await("it is back", () -> !stored().isEmpty());
        assertThat(cluster.store.bytes(keyOf(positions))).isEqualTo(MANY);
    }

    @Test
    void aScrubAndADropKeepThemAndAPurgeTakesThemEverywhere() {
        DeletedPositions positions = delete();
        Path copy = awaitCopy(1, positions);
        cluster.alter(table().withDropped(new TableDefinition.Dropped("admin", 1, Long.MAX_VALUE, false)));
        Supplier<String> scrub = cluster.node(0).lake().scrubbing().newStoreScrub(Tables.ID);
        await("the store is scrubbed", () -> scrub.get().isEmpty());
        assertThat(stored()).containsExactly(keyOf(positions));
        assertThat(copy).exists();

        cluster.drop();

        await("they have gone", () -> stored().isEmpty() && Files.notExists(copy));
    }

    @Test
    void aRestoreGivesUpOnlyADeleteThatAnOldCopyKnowsNothingOf() {
        DurableTables tables = cluster.node(1).lake().durableTables();
        TableDefinition ahead = table().withDeletion(nextDeletion().withPositions(upload(2), 0));
        StoredObject absent = new StoredObject(ObjectKeys.deletion(Tables.ID, 3, 1), 600, 0);
        TableDefinition beyond = ahead.withDeletion(new Deletion(3, List.of(Position.NONE), "", List.of(), 0)
                .withPositions(new DeletedPositions(null, absent), 0));

        assertThat(tables.fallbackFor(ahead, deadline())).isEmpty();
        assertThat(tables.fallbackFor(beyond, deadline()).orElseThrow().table().deletions())
                .isEqualTo(ahead.deletions());

        cluster.alter(beyond);
        assertThat(tables.fallbackFor(beyond.skipping(0), deadline())).isEmpty();
    }

    private DeletedPositions delete() {
        DeletedPositions positions = upload(nextDeletion().schemaVersion());
        cluster.alter(table().withDeletion(nextDeletion().withPositions(positions, 0)));
        return positions;
    }

    private DeletedPositions upload(int version) {
        return catalog().storePositions(Tables.ID, version, MANY, deadline());
    }

    private Deletion nextDeletion() {
        return new Deletion(table().schema().version() + 1, List.of(Position.NONE), "true", List.of(), 0);
    }

    private Path awaitCopy(int node, DeletedPositions positions) {
        Path copy = copyOf(node, positions);
        await("the node has a copy", () -> copy.toFile().length() == MANY.length);
        return copy;
    }

    private Path copyOf(int node, DeletedPositions positions) {
        return cluster.directoryOf(node).resolve("removals", keyOf(positions).replace('/', '-'));
    }

    private void restart() {
        cluster.kill(1);
        cluster.launch(1);
        cluster.publish();
    }

    private List<String> stored() {
        return cluster.store.keys(ObjectKeys.table(Tables.ID) + "deletions/");
    }

    private static String keyOf(DeletedPositions positions) {
        return Objects.requireNonNull(positions.object()).key();
    }

    private TableDefinition table() {
        return cluster.state().table(Tables.ID).definition();
    }

    private Catalog catalog() {
        return cluster.node(1).lake().catalog();
    }
}
