package io.tidewater.cli.backup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidewater.columns.parquet.Footer;
import io.tidewater.control.store.ClusterRecord;
import io.tidewater.control.store.RecordStore;
import io.tidewater.core.Checksums;
import io.tidewater.core.Deadline;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.wire.Records;
import io.tidewater.lake.catalog.TableStore;
import io.tidewater.lake.commit.TableImages;
import io.tidewater.lake.format.CommitId;
import io.tidewater.lake.format.ObjectKeys;
import io.tidewater.lake.format.Pointer;
import io.tidewater.lake.format.Root;
import io.tidewater.objects.s3.StoreClient;
import io.tidewater.spi.cluster.History;
import io.tidewater.spi.lake.CopyNote;
import io.tidewater.spi.lake.ErasureCondition;
import io.tidewater.spi.node.Metrics;
import io.tidewater.spi.node.Settings;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.objects.StoreAddress;
import io.tidewater.spi.table.DeletedPositions;
import io.tidewater.spi.table.Deletion;
import io.tidewater.spi.table.Erasure;
import io.tidewater.spi.table.StoredObject;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.standin.StoreServer;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Backups and restores with no cluster, starting from a backup of release 0.3.0. */
class BackupsTest {
    private static final StoreAddress ADDRESS = StoreAddress.parse("s3://files/nightly/");

    @TempDir
    Path directory;

    private StoreServer store;
    private Path folder;
    private Path index;

    @BeforeEach
    void start() throws IOException {
        store = StoreServer.start(StoreServer.Options.onLoopback(directory.resolve("store"), 0, "access", "secret"));
        folder = directory.resolve("backup");
        index = folder.resolve("backup.json");
        unpack("0.3.0");
    }

    private void unpack(String release) throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(Path.of("src/test/released", release + "-backup.zip"));
                Stream<Path> entries = Files.walk(zip.getPath("/"))) {
            for (Path entry : entries.toList()) {
                Files.copy(entry, Path.of(folder.toString(), entry.toString()));
            }
        }
    }

    @AfterEach
    void stop() {
        store.close();
    }

    @Test
    void aRestoredStoreIsBackedUpIntoTheSameFolderWithItsOwnObjects() throws IOException {
        restore("first");
        take("first");

        BackupFolder backup = new BackupFolder(folder);
        try (StoreClient client = new StoreClient(settings("first"), new Metrics())) {
            for (Map.Entry<String, Long> object : backup.index().orElseThrow().objects()) {
                String key = object.getKey();
                assertThat(backup.fileOf(key))
                        .hasBinaryContent(client.store()
                                .get(key, Deadline.afterMillis(60_000))
                                .orElseThrow()
                                .bytes());
            }
        }
        restore("second");
    }

    @Test
    void restoredPointersShutOutTheNodesOfTheBackupsCluster() throws IOException {
        ClusterRecord before = new BackupFolder(folder).index().orElseThrow().cluster();

        restore("first");

        try (StoreClient client = new StoreClient(settings("first"), new Metrics())) {
            Pointer pointer = new TableStore(client.store())
                    .requireHead(before.tables().getFirst().id(), Deadline.afterMillis(60_000))
                    .pointer();
            assertThat(pointer.incarnation())
                    .isGreaterThan(before.incarnation())
                    .isEqualTo(
                            new RecordStore(client.store()).find().orElseThrow().incarnation());
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"putFile", "putIf"})
    void aRestoreThatStallsUntilAnotherHasEndedLeavesItsPointers(String stalledCall) throws IOException {
        long tableId = new BackupFolder(folder)
                .index()
                .orElseThrow()
                .tables()
                .getFirst()
                .tableId();
        try (StoreClient client = new StoreClient(settings("first"), new Metrics())) {
            Supplier<Pointer> pointer = () -> new TableStore(client.store())
                    .requireHead(tableId, Deadline.afterMillis(60_000))
                    .pointer();
            FutureTask<Pointer> rerun = new FutureTask<>(() -> {
                restore("first");
                return pointer.get();
            });
            UnaryOperator<ObjectStore> stalling = real -> (ObjectStore) Proxy.newProxyInstance(
                    getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, (_, method, arguments) -> {
                        if (method.getName().equals(stalledCall)
                                && arguments[0].toString().startsWith("tables/")) {
                            rerun.run();
                        }
                        return method.invoke(real, arguments);
                    });

            // One process cannot lock a folder twice.
            Path copy = directory.resolve("copy");
            PathUtils.copyDirectory(folder, copy);
            try (Backups stalled = new Backups(settings("first"), stalling)) {
                assertThatThrownBy(() -> stalled.restore(copy)).hasMessageContaining("A cluster has started");
            }

            assertThat(pointer.get()).isEqualTo(rerun.resultNow());
        }
    }

    @Test
    void ofTwoRestoresThatFindAPrefixEmptyOnlyOneWritesToIt() throws IOException {
        Path first = folder;
        folder = directory.resolve("other");
        unpack("0.4.0");
        FutureTask<?> other = new FutureTask<>(() -> {
            restore("first");
            return null;
        });
        UnaryOperator<ObjectStore> stalling = real -> (ObjectStore) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, (_, method, arguments) -> {
                    if (method.getName().equals("putFile")) {
                        synchronized (other) {
                            other.run();
                        }
                    }
                    return method.invoke(real, arguments);
                });

        try (Backups stalled = new Backups(settings("first"), stalling)) {
            stalled.restore(first);
        }

        assertThat(other.exceptionNow()).hasMessageContaining("restore of another backup");
    }

    @Test
    void anotherClustersBackupIsNotReplaced() throws IOException {
        restore("first");
        restore("second");
        take("first");
        take("first");
        byte[] before = Files.readAllBytes(index);

        assertThatThrownBy(() -> take("second")).hasMessageContaining("holds another cluster's backup");

        assertThat(index).hasBinaryContent(before);
    }

    @Test
    void aStoreThatLacksRowsOfTheEarlierBackupDoesNotReplaceIt() throws IOException {
        restore("first");
        take("first");
        byte[] before = Files.readAllBytes(index);
        TableDefinition table = new BackupFolder(folder)
                .index()
                .orElseThrow()
                .cluster()
                .tables()
                .getFirst();
        try (StoreClient client = new StoreClient(settings("first"), new Metrics())) {
            client.store().delete(List.of(ObjectKeys.pointer(table.id())), Deadline.afterMillis(60_000));
            Root empty = Root.beforeFirst(table).reissued(new CommitId(1, 1), List.of());
            client.store()
                    .put(
                            ObjectKeys.root(table.id(), new CommitId(1, 1)),
                            empty.toBytes(),
                            Deadline.afterMillis(60_000));
            new TableImages(client.store(), settings("first"))
                    .install(new TableImages.Image(table.id(), Pointer.to(new CommitId(1, 1), 1, 0, "")), 1, () -> {});
        }

        assertThatThrownBy(() -> take("first")).hasMessageContaining("lacks rows of table " + table.name());

        assertThat(index).hasBinaryContent(before);
        restore("second");
    }

    /** Both read format 2. Release 0.4.0 refuses any file but those of a table's versions, and level 5 also has conditions. */
    @Test
    void aBackupSuitsEveryBuildOfLevel5AndHasAFileThatRelease040Refuses() throws IOException {
        restore("first");
        take("first");
        take("first");
        BackupFolder backup = new BackupFolder(folder);
        BackupFolder.Index written = backup.index().orElseThrow();

        assertThat(written.format()).isEqualTo(2);
        assertThat(written.cluster().formatVersion()).isEqualTo(5);
        assertThat(written.checksums().keySet())
                .filteredOn(key -> !ObjectKeys.isVersioned(key))
                .singleElement()
                .asString()
                .matches("tables/\\p{XDigit}{16}/erasures/\\p{XDigit}{12}-\\p{XDigit}{16}");
        assertThat(written.checksums())
                .allSatisfy((key, checksum) ->
                        assertThat(backup.holds(key, checksum)).isTrue());
    }

    @Test
    void aRestoreOutlastsADroppedPutOfTheRecord() throws IOException {
        AtomicInteger puts = new AtomicInteger();
        UnaryOperator<ObjectStore> dropping = real -> (ObjectStore) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ObjectStore.class},
                (_, method, arguments) -> method.getName().equals("putIf")
                                && arguments[0].equals("cluster/record.json")
                                && puts.incrementAndGet() < 3
                        ? Optional.empty()
                        : method.invoke(real, arguments));

        try (Backups backups = new Backups(settings("first"), dropping)) {
            backups.restore(folder);
        }

        assertThat(puts).hasValue(3);
        take("first");
    }

    @Test
    void aRestoreThatHasFinishedCanBeRunAgainUntilAClusterStarts() throws IOException {
        restore("first");
        try (StoreClient client = new StoreClient(settings("first"), new Metrics())) {
            Optional<ClusterRecord> planted = new RecordStore(client.store()).find();

            assertThat(restore("first").tables()).isEqualTo(1);
            assertThat(new RecordStore(client.store()).find()).isEqualTo(planted);

            editRecord(client, record -> record.put("backedUpAtSecond", 0));
        }
        assertThatThrownBy(() -> restore("first")).hasMessageContaining("is in use");
    }

    @Test
    void noBackupReplacesTheFilesThatARestoreIsReading() throws IOException {
        restore("first");
        FutureTask<?> backup = new FutureTask<>(() -> {
            take("first");
            return null;
        });
        UnaryOperator<ObjectStore> stalling = real -> (ObjectStore) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, (_, method, arguments) -> {
                    if (method.getName().equals("pages")) {
                        backup.run();
                    }
                    return method.invoke(real, arguments);
                });

        try (Backups stalled = new Backups(settings("second"), stalling)) {
            assertThat(stalled.restore(folder).tables()).isEqualTo(1);
        }
        assertThat(backup.exceptionNow()).isInstanceOf(OverlappingFileLockException.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {"deletions", "erasures"})
    void aStoreThatLacksADeleteOrAnEraseOfTheEarlierBackupDoesNotReplaceIt(String lost) throws IOException {
        PathUtils.deleteDirectory(folder);
        unpack("level-5");
        restore("first");
        try (StoreClient client = new StoreClient(settings("first"), new Metrics())) {
            editRecord(client, record -> record.withObject("/tables/0").remove(lost));
        }

        assertThatThrownBy(() -> take("first")).hasMessageContaining("lacks a DELETE or ERASE");
    }

    @Test
    void aStoreWhoseRecordAloneHasAnEraseOfTheEarlierBackupDoesNotReplaceIt() throws IOException {
        PathUtils.deleteDirectory(folder);
        unpack("level-5");
        restore("first");
        byte[] before = Files.readAllBytes(index);
        try (StoreClient client = new StoreClient(settings("first"), new Metrics())) {
            Deadline deadline = Deadline.afterMillis(60_000);
            TableStore tables = new TableStore(client.store());
            long tableId = new RecordStore(client.store())
                    .find()
                    .orElseThrow()
                    .tables()
                    .getFirst()
                    .id();
            CommitId commit = tables.requireHead(tableId, deadline).pointer().commit();
            ObjectMapper json = Records.configure(new ObjectMapper());
            ObjectNode root = json.valueToTree(tables.root(tableId, commit, deadline));
            root.withObject("/table").remove("erasures");
            client.store()
                    .put(
                            ObjectKeys.root(tableId, commit),
                            json.treeToValue(root, Root.class).toBytes(),
                            deadline);
        }

        assertThatThrownBy(() -> take("first")).hasMessageContaining("lacks a DELETE or ERASE");
        assertThat(index).hasBinaryContent(before);
    }

    @Test
    void aTableLeavesTheBackupOnlyIfItHasBeenPurged() throws IOException {
        restore("first");
        take("first");
        try (StoreClient client = new StoreClient(settings("first"), new Metrics())) {
            long tableId = new RecordStore(client.store())
                    .find()
                    .orElseThrow()
                    .tables()
                    .getFirst()
                    .id();
            editRecord(client, record -> record.putArray("tables"));
            assertThatThrownBy(() -> take("first")).hasMessageContaining("lacks rows of table");

            new TableStore(client.store()).writeTombstone(tableId, Deadline.afterMillis(60_000));
        }

        take("first");

        assertThat(new BackupFolder(folder).index().orElseThrow().tables()).isEmpty();
    }

    @Test
    void aCreateThatTheClusterDidNotFinishIsLeftOut() throws IOException {
        restore("first");
        try (StoreClient client = new StoreClient(settings("first"), new Metrics())) {
            editRecord(client, record -> {
                ObjectNode first = (ObjectNode) record.get("tables").get(0);
                record.withArray("tables").add(first.deepCopy().put("id", 77).put("name", "unfinished"));
                record.putArray("createdTables").add(77).add(first.get("id"));
            });
        }

        take("first");

        assertThat(restore("second").tables()).isEqualTo(1);
    }

    @Test
    void aPrefixThatOtherEnginesWouldMisreadIsRefused() throws IOException {
        for (String prefix : List.of("a#b", "a?b", "/a", "a//b", "a/../b", ".")) {
            assertThatThrownBy(() -> restore(prefix)).hasMessageContaining("store.prefix cannot hold");
        }
        assertThat(restore("a%20b c+/.é").tables()).isEqualTo(1);
    }

    @Test
    void aFileThatIsCutShortFailsTheBackupAndIsFetchedAgainOnceItIsWhole() throws IOException {
        restore("first");
        String key = keyEndingIn(".parquet");
        byte[] whole = Files.readAllBytes(folder.resolve(key));
        folder = directory.resolve("next");
        try (StoreClient client = new StoreClient(settings("first"), new Metrics())) {
            client.store().put(key, Arrays.copyOf(whole, whole.length / 2), Deadline.afterMillis(60_000));
            assertThatThrownBy(() -> take("first")).hasMessageContaining(key + " is damaged");
            client.store().put(key, whole, Deadline.afterMillis(60_000));
        }

        take("first");

        assertThat(folder.resolve(key)).hasBinaryContent(whole);
    }

    @ParameterizedTest
    @ValueSource(strings = {".parquet", ".delta"})
    void aFileWithAFlippedBitFailsTheBackup(String suffix) throws IOException {
        restore("first");
        String key = keyEndingIn(suffix);
        byte[] damaged = Files.readAllBytes(folder.resolve(key));
        damaged[10] ^= 1;
        folder = directory.resolve("next");
        try (StoreClient client = new StoreClient(settings("first"), new Metrics())) {
            client.store().put(key, damaged, Deadline.afterMillis(60_000));
        }

        assertThatThrownBy(() -> take("first")).hasMessageContaining(key + " is damaged");
        assertThat(new BackupFolder(folder).index()).isEmpty();
    }

    @Test
    void aDamagedFileThatAnEarlierReleaseCopiedIsFetchedAgain() throws IOException {
        restore("first");
        String key = keyEndingIn(".parquet");
        byte[] whole = Files.readAllBytes(folder.resolve(key));
        byte[] damaged = whole.clone();
        damaged[10] ^= 1;
        Files.write(folder.resolve(key), damaged);
        Files.writeString(
                index,
                Files.readString(index)
                        .replace(
                                Integer.toUnsignedString(Checksums.crc32c(whole)),
                                Integer.toUnsignedString(Checksums.crc32c(damaged))));

        take("first");

        assertThat(folder.resolve(key)).hasBinaryContent(whole);
    }

    @Test
    void everyByteOfADataFileIsChecked() throws IOException {
        Path file = folder.resolve(keyEndingIn(".parquet"));
        byte[] whole = Files.readAllBytes(file);
        Footer.verifyWhole(file);

        for (int at = 0; at < whole.length; at++) {
            byte[] damaged = whole.clone();
            damaged[at] ^= (byte) (1 << at % 8);
            Files.write(file, damaged);
            assertThatThrownBy(() -> Footer.verifyWhole(file)).isInstanceOf(IOException.class);
        }
    }

    @Test
    void aRestoreThatFailedAtItsLastStepCanBeRunAgain() throws IOException {
        restore("first");
        try (StoreClient client = new StoreClient(settings("first"), new Metrics())) {
            client.store().delete(List.of("cluster/record.json"), Deadline.afterMillis(60_000));
        }

        assertThat(restore("first").tables()).isEqualTo(1);
    }

    @Test
    void aFlippedBitAnywhereInTheIndexIsRefusedAndTheNextBackupReplacesIt() throws IOException {
        restore("first");
        take("first");
        byte[] whole = Files.readAllBytes(index);

        for (int at = 0; at < whole.length; at++) {
            byte[] damaged = whole.clone();
            damaged[at] ^= (byte) (1 << at % 8);
            Files.write(index, damaged);
            assertThatThrownBy(new BackupFolder(folder)::index).hasMessageContaining("backup.json is damaged");
        }

        assertThatThrownBy(() -> restore("second")).hasMessageContaining("backup.json is damaged");
        take("first");
        assertThat(restore("second").tables()).isEqualTo(1);
    }

    @Test
    void aDefinitionInAnIndexWithoutAChecksumMustAgreeWithItsTable() throws IOException {
        Files.writeString(
                index, Files.readString(index, ISO_8859_1).replace("\"fieldId\":4", "\"fieldId\":5"), ISO_8859_1);

        assertThatThrownBy(() -> restore("first")).hasMessageContaining("backup.json is damaged");
    }

    @Test
    void theConditionOfAPendingEraseAndThePositionsOfADeleteComeBackWithTheirTable() throws IOException {
        restore("first");
        TableDefinition table = new BackupFolder(folder)
                .index()
                .orElseThrow()
                .cluster()
                .tables()
                .getFirst();
        byte[] condition = Records.toBytes(ErasureCondition.upTo(List.of(1L), "true", List.of(), List.of()));
        int version = table.schema().version() + 1;
        String key = ObjectKeys.erasure(table.id(), version, 1);
        byte[] positions = {1, 2, 3};
        StoredObject object = new StoredObject(
                ObjectKeys.deletion(table.id(), version + 1, 1), positions.length, Checksums.crc32c(positions));
        TableDefinition erasing = table.withErasure(new Erasure(
                key,
                condition.length,
                Checksums.crc32c(condition),
                new Erasure.Footprint(version, PositionRanges.of(0, 0, 1), 0, 0)));
        try (StoreClient client = new StoreClient(settings("first"), new Metrics())) {
            client.store().put(key, condition, Deadline.afterMillis(60_000));
            client.store().put(object.key(), positions, Deadline.afterMillis(60_000));
            JsonNode stored = Records.configure(new ObjectMapper())
                    .valueToTree(erasing.withDeletion(new Deletion(version + 1, List.of(1L), "", List.of(), 0)
                            .withPositions(new DeletedPositions(null, object), 0)));
            editRecord(client, record -> record.withArrayProperty("tables").set(0, stored));
        }

        take("first");
        restore("second");

        try (StoreClient client = new StoreClient(settings("second"), new Metrics())) {
            assertThat(client.store()
                            .get(key, Deadline.afterMillis(60_000))
                            .orElseThrow()
                            .bytes())
                    .isEqualTo(condition);
            assertThat(client.store()
                            .get(object.key(), Deadline.afterMillis(60_000))
                            .orElseThrow()
                            .bytes())
                    .isEqualTo(positions);
        }
    }

    private static void editRecord(StoreClient client, Consumer<ObjectNode> edit) throws IOException {
        Deadline deadline = Deadline.afterMillis(60_000);
        String key = "cluster/record.json";
        ObjectMapper json = new ObjectMapper();
        ObjectNode record = (ObjectNode)
                json.readTree(client.store().get(key, deadline).orElseThrow().bytes());
        edit.accept(record);
        client.store().put(key, json.writeValueAsBytes(record.without("crc32c")), deadline);
    }

    private String keyEndingIn(String suffix) throws IOException {
        return new BackupFolder(folder)
                .index().orElseThrow().checksums().keySet().stream()
                        .filter(name -> name.endsWith(suffix))
                        .findFirst()
                        .orElseThrow();
    }

    @Test
    void aBackupInTheStoreCopiesOnlyWhatIsNewAndGivesTheSameFilesBack() throws IOException {
        restore("first");
        try (Backups backups = new Backups(settings("first"));
                Backups second = new Backups(settings("second"));
                StoreClient client = new StoreClient(settings("first"), new Metrics())) {
            ObjectStore kept = client.external().open(ADDRESS);
            Backups.Summary whole = backups.take(ADDRESS);
            String lost = dataKeysIn(kept).getFirst();
            kept.delete(List.of(lost), Deadline.afterMillis(60_000)).requireNone();
            assertThatThrownBy(() -> second.restore(ADDRESS)).hasMessageContaining(lost + " is missing or damaged");
            kept.put("tables/left-by-an-older-version.parquet", new byte[1], Deadline.afterMillis(60_000));

            assertThat(whole.copiedFiles()).isEqualTo(whole.files());
            assertThat(backups.take(ADDRESS).copiedFiles()).isEqualTo(1);
            assertThat(dataKeysIn(kept)).isEqualTo(dataKeysIn(client.store()));
        }
        try (Backups third = new Backups(settings("third"))) {
            third.restore(ADDRESS);
            // A local backup verifies every byte.
            assertThat(third.take(directory.resolve("verified")).tables()).isPositive();
        }
    }

    @Test
    void ofTwoBackupsToOneAddressTheLaterCounts() throws IOException {
        restore("first");
        try (StoreClient client = new StoreClient(settings("first"), new Metrics());
                Backups later = new Backups(settings("first"));
                Backups restoring = new Backups(settings("second"))) {
            BackupPlace earlier = new BackupBucket(ADDRESS, client.external().open(ADDRESS));
            earlier.openToWrite(() -> {}).close();
            earlier.beginPass();
            Backups.Summary counted = later.take(ADDRESS);
            BackupFolder.Index old = new BackupFolder(folder).index().orElseThrow();

            assertThatThrownBy(() -> earlier.commit(
                            new BackupFolder.Index(old.format(), "", old.cluster(), List.of(), Map.of())))
                    .hasMessageContaining("A later backup has taken");
            assertThat(restoring.restore(ADDRESS).takenAt()).isEqualTo(counted.takenAt());
            assertThatThrownBy(() -> later.take(StoreAddress.parse("s3://files")))
                    .hasMessageContaining("holds other files");
            assertThatThrownBy(() -> later.take(StoreAddress.parse("s3://tidewater/first/copy")))
                    .hasMessageContaining("own objects");
        }
    }

    @Test
    void aRefusedBackupEndsNoOtherAtItsAddress() throws IOException {
        restore("first");
        restore("second");
        try (StoreClient client = new StoreClient(settings("first"), new Metrics());
                Backups owner = new Backups(settings("first"));
                Backups other = new Backups(settings("second"))) {
            owner.take(ADDRESS);
            BackupPlace running = new BackupBucket(ADDRESS, client.external().open(ADDRESS));
            running.openToWrite(() -> {}).close();

            assertThatThrownBy(() -> other.take(ADDRESS)).hasMessageContaining("holds another cluster's backup");

            assertThat(running.beginPass()).isEmpty();
        }
    }

    @Test
    void aDamagedObjectAtAnAddressFailsARestoreAndIsCopiedAgain() throws IOException {
        restore("first");
        try (StoreClient client = new StoreClient(settings("first"), new Metrics());
                Backups backups = new Backups(settings("first"));
                Backups second = new Backups(settings("second"));
                Backups third = new Backups(settings("third"))) {
            Deadline deadline = Deadline.afterMillis(60_000);
            ObjectStore kept = client.external().open(ADDRESS);
            backups.take(ADDRESS);
            String key = rootIn(client).stateFiles().getFirst().key();
            byte[] bytes = kept.get(key, deadline).orElseThrow().bytes();
            bytes[bytes.length / 2] ^= 1;
            kept.put(key, bytes, deadline);

            assertThatThrownBy(() -> second.restore(ADDRESS)).hasMessageContaining(key + " is missing or damaged");
            assertThat(backups.take(ADDRESS).copiedFiles()).isEqualTo(1);
            assertThat(third.restore(ADDRESS).tables()).isPositive();
        }
    }

    @Test
    void aStoreWithAsManyOtherEditsDoesNotReplaceTheEarlierBackup() throws IOException {
        PathUtils.deleteDirectory(folder);
        unpack("0.6.0");
        restore("first");
        try (StoreClient client = new StoreClient(settings("first"), new Metrics())) {
            Root root = rootIn(client);
            ObjectMapper json = Records.configure(new ObjectMapper());
            ObjectNode changed = json.valueToTree(root);
            changed.at("/edits/log/recent").forEach(edit -> ((ObjectNode) edit).put("id", 1));
            client.store()
                    .put(
                            ObjectKeys.root(root.table().id(), root.snapshot().commit()),
                            json.treeToValue(changed, Root.class).toBytes(),
                            Deadline.afterMillis(60_000));
        }

        assertThatThrownBy(() -> take("first")).hasMessageContaining("lacks rows of table");
    }

    @Test
    void aStoreWhoseEraseIsOfAnotherHistoryDoesNotReplaceTheEarlierBackup() throws IOException {
        PathUtils.deleteDirectory(folder);
        unpack("level-5");
        restore("first");
        History then = new BackupFolder(folder).index().orElseThrow().cluster().history();
        try (StoreClient client = new StoreClient(settings("first"), new Metrics())) {
            History forkedBefore = new History(
                    7,
                    List.of(new History.Ancestor(
                            then.id(), 1, Map.of(rootIn(client).table().id(), 1))));
            editRecord(client, record -> record.set("history", new ObjectMapper().valueToTree(forkedBefore)));
        }

        assertThatThrownBy(() -> take("first")).hasMessageContaining("lacks a DELETE or ERASE");
    }

    @Test
    void aRestoreNotesThatAnUnfinishedTableMayHaveCopiedAnyOther() throws IOException {
        PathUtils.deleteDirectory(folder);
        unpack("0.6.0");
        List<TableDefinition> tables =
                new BackupFolder(folder).index().orElseThrow().cluster().tables();
        restore("first");
        try (StoreClient client = new StoreClient(settings("first"), new Metrics())) {
            editRecord(
                    client,
                    record -> record.withObject("/tables/0")
                            .put("name", "unfinished\0" + 1)
                            .put("revision", tables.getFirst().revision() + 2));
        }
        take("first");

        restore("second");

        try (StoreClient client = new StoreClient(settings("second"), new Metrics())) {
            assertThat(client.store().list(ObjectKeys.copies(tables.getLast().id()), "", Deadline.afterMillis(60_000)))
                    .map(entry -> ObjectKeys.asCopyNote(entry.key()).orElseThrow())
                    .containsExactly(new CopyNote(
                            tables.getLast().id(), 0, tables.getFirst().id(), true, 0));
        }
    }

    /** The current version of the store's first table. */
    private static Root rootIn(StoreClient client) {
        Deadline deadline = Deadline.afterMillis(60_000);
        TableStore tables = new TableStore(client.store());
        long tableId = new RecordStore(client.store())
                .find()
                .orElseThrow()
                .tables()
                .getFirst()
                .id();
        return tables.root(
                tableId, tables.requireHead(tableId, deadline).pointer().commit(), deadline);
    }

    private static List<String> dataKeysIn(ObjectStore objects) {
        return objects.list("tables/", "", Deadline.afterMillis(60_000)).stream()
                .map(ObjectStore.Entry::key)
                .filter(key -> key.endsWith(".parquet"))
                .toList();
    }

    private Backups.Summary restore(String prefix) throws IOException {
        try (Backups backups = new Backups(settings(prefix))) {
            return backups.restore(folder);
        }
    }

    private void take(String prefix) throws IOException {
        try (Backups backups = new Backups(settings(prefix))) {
            backups.take(folder);
        }
    }

    private Settings settings(String prefix) {
        return new Settings(Map.of(
                "store.url",
                store.url(),
                "store.access_key",
                "access",
                "store.secret_key",
                "secret",
                "external.locations",
                "s3://files",
                "store.prefix",
                prefix));
    }
}
