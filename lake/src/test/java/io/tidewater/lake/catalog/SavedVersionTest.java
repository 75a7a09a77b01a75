package io.tidewater.lake.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.lake.commit.TableUpdate;
import io.tidewater.lake.format.FileEntry;
import io.tidewater.lake.format.ManifestRef;
import io.tidewater.lake.format.Root;
import io.tidewater.lake.testing.FaultyStore;
import io.tidewater.lake.testing.LakeCluster;
import io.tidewater.lake.testing.LoneTable;
import io.tidewater.lake.testing.Tables;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SavedVersionTest {
    private final LoneTable table = new LoneTable(Tables.readings(1), new FaultyStore());
    private final FileEntry file = table.append(Tables.file(1, 0, 100, 0, 1));
    private final ManifestRef manifest = table.root().manifests().getFirst();
    private final KnownVersion known = new KnownVersion(
            table.root(), null, Map.of(), new ManifestCache(new TableStore(table.store), 1 << 20, 256 << 20));

    @TempDir
    Path directory;

    @AfterEach
    void close() {
        table.close();
    }

    @Test
    void aVersionIsSavedAgainOnceItsManifestsHaveArrived() {
        SavedVersion saved = new SavedVersion(directory, Tables.ID, 1);
        saved.save(known, true);
        known.entries(manifest, LakeCluster.deadline());
        saved.save(known, true);

        table.store.delete(List.of(manifest.key()), LakeCluster.deadline());
        NodeCatalog restarted = table.newCatalog();
        new SavedVersion(directory, Tables.ID, 1).loadInto(restarted, Long.MAX_VALUE);
        assertThat(restarted.newest(Tables.ID).entries(manifest, LakeCluster.deadline()))
                .extracting(FileEntry::key)
                .containsExactly(file.key());
    }

    @Test
    void aVersionFromBeforeARestoreIsNotTakenUp() {
        new SavedVersion(directory, Tables.ID, 1).save(known, true);

        NodeCatalog restarted = table.newCatalog();
        new SavedVersion(directory, Tables.ID, 2).loadInto(restarted, Long.MAX_VALUE);

        assertThat(restarted.newest(Tables.ID)).isNull();
    }

    @Test
    void aVersionThatNamesNoIncarnationIsTakenUpOnlyIfThereHasBeenNoRestore() {
        record ContentOfRelease030(Root root, Map<String, List<FileEntry>> manifests) {}
        new VersionFile<>(directory.resolve("catalog").resolve(Long.toString(Tables.ID)), ContentOfRelease030.class)
                .write(new ContentOfRelease030(table.root(), Map.of()));

        NodeCatalog restarted = table.newCatalog();
        new SavedVersion(directory, Tables.ID, 2).loadInto(restarted, Long.MAX_VALUE);
        assertThat(restarted.newest(Tables.ID)).isNull();

        new SavedVersion(directory, Tables.ID, 1).loadInto(restarted, Long.MAX_VALUE);
        assertThat(restarted.newest(Tables.ID).version()).isEqualTo(known.version());
    }

    @Test
    void aDamagedFileIsDiscardedAndTheNextVersionIsSaved() throws IOException {
        new SavedVersion(directory, Tables.ID, 1).save(known, true);
        Path path = directory.resolve("catalog").resolve(Long.toString(Tables.ID));
        Files.write(path, new byte[(int) Files.size(path)]);

        NodeCatalog restarted = table.newCatalog();
        SavedVersion saved = new SavedVersion(directory, Tables.ID, 1);
        saved.loadInto(restarted, Long.MAX_VALUE);
        assertThat(restarted.newest(Tables.ID)).isNull();
        assertThat(path).doesNotExist();

        saved.save(known, true);
        saved.loadInto(restarted, Long.MAX_VALUE);
        assertThat(restarted.newest(Tables.ID).version()).isEqualTo(known.version());
    }

    @Test
    void theNumberOfAVersionOutlivesACrashBeforeTheVersionIsSaved() {
        SavedVersion saved = new SavedVersion(directory, Tables.ID, 1);
        for (int commit = 0; commit < 3; commit++) {
            table.commit(new TableUpdate.RotateSnapshots(0, 0));
            try (PinnedVersion version = table.pin()) {
                saved.save(version.known(), false);
            }
        }
        assertThat(SavedVersion.numbersIn(directory, Long.MAX_VALUE))
                .isEqualTo(Map.of(Tables.ID, table.root().version()));

        saved.delete();
        assertThat(SavedVersion.numbersIn(directory, Long.MAX_VALUE)).isEmpty();
    }
}
