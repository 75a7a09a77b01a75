package io.tidewater.lake.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.Deadline;
import io.tidewater.core.TidewaterException;
import io.tidewater.lake.testing.FaultyStore;
import io.tidewater.lake.testing.LakeCluster;
import io.tidewater.lake.testing.LoneTable;
import io.tidewater.lake.testing.Tables;
import io.tidewater.spi.lake.DataFile;
import io.tidewater.spi.table.TableDefinition;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Commits whose time has run out before their requests are answered. */
class TableWriterTest {
    private final TableDefinition definition = Tables.readings(1);
    private final PunctualStore store = new PunctualStore();
    private final LoneTable table = new LoneTable(definition, store);

    @AfterEach
    void stop() {
        table.close();
    }

    @Test
    void theCommitterGoesOnWhileTheStoreIsUp() {
        assertThat(commitLate(1).taken()).containsExactly(true);
    }

    @Test
    void theCommitterGivesUpInAnOutage() {
        store.isDown = true;

        assertThatThrownBy(() -> commitLate(1)).isInstanceOf(TidewaterException.class);
    }

    @Test
    void anotherWriterKeepsItsDeadline() {
        assertThatThrownBy(() -> commitLate(TableWriter.NO_TERM)).isInstanceOf(TidewaterException.class);
    }

    private TableWriter.Result commitLate(long term) {
        DataFile file = Tables.file(table.root().version(), 0, 10, 0, 1);
        store.put(file.key(), new byte[0], LakeCluster.deadline());
        return new TableWriter(Tables.ID, table.newCatalog(), Tables.settings(), 1, term)
                .commit(definition, List.of(Tables.append(table.root(), file)), Deadline.afterMillis(0));
    }

    @SuppressWarnings("UnsynchronizedOverridesSynchronized")
    private static final class PunctualStore extends FaultyStore {
        volatile boolean isDown;

        @Override
        public boolean isKnownDown() {
            return isDown;
        }

        @Override
        public Optional<Versioned> get(String key, Deadline deadline) {
            return super.get(key, inTime(deadline));
        }

        @Override
        public byte[] getRange(String key, long offset, int length, Deadline deadline) {
            return super.getRange(key, offset, length, inTime(deadline));
        }

        @Override
        public void put(String key, byte[] bytes, Deadline deadline) {
            super.put(key, bytes, inTime(deadline));
        }

        @Override
        public Optional<String> putIf(String key, byte[] bytes, @Nullable String etag, Deadline deadline) {
            return super.putIf(key, bytes, etag, inTime(deadline));
        }

        private static Deadline inTime(Deadline deadline) {
            if (deadline.hasPassed()) {
                throw unavailable();
            }
            return deadline;
        }
    }
}
