package io.tidewater.lake.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.lake.commit.Change;
import io.tidewater.lake.testing.FaultyStore;
import io.tidewater.lake.testing.LoneTable;
import io.tidewater.lake.testing.Tables;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SavedVersionTest {
    @Test
    void theNumberOfAVersionOutlivesACrashBeforeTheVersionIsSaved(@TempDir Path directory) {
        SavedVersion saved = new SavedVersion(directory, Tables.ID);
        try (LoneTable table = new LoneTable(Tables.readings(1), new FaultyStore())) {
            for (int commit = 0; commit < 3; commit++) {
                table.commit(new Change.RotateSnapshots());
                try (PinnedVersion version = table.pin()) {
                    saved.save(version.known(), false);
                }
            }
            assertThat(SavedVersion.numbersIn(directory))
                    .isEqualTo(Map.of(Tables.ID, table.root().version()));
        }

        saved.delete();
        assertThat(SavedVersion.numbersIn(directory)).isEmpty();
    }
}
