package io.tidewater.lake;

import static io.tidewater.lake.testing.LakeCluster.deadline;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.lake.catalog.TableStore;
import io.tidewater.lake.commit.ReaderLeaseStore;
import io.tidewater.lake.commit.StoredTables;
import io.tidewater.lake.format.CommitId;
import io.tidewater.lake.format.ObjectKeys;
import io.tidewater.lake.format.Pointer;
import io.tidewater.lake.testing.FakeCluster;
import io.tidewater.lake.testing.FaultyStore;
import io.tidewater.lake.testing.LoneTable;
import io.tidewater.lake.testing.Tables;
import io.tidewater.spi.node.Metrics;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.node.Settings;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DamagedTableTest {
    /** The controller repeats both calls until they pass, and does nothing else meanwhile. */
    @ParameterizedTest
    @ValueSource(strings = {"/pointer", ".root"})
    void aDamagedObjectHoldsUpNeitherARestoreNorAPurge(String suffix) {
        FaultyStore store = new FaultyStore();
        try (LoneTable table = new LoneTable(Tables.readings(1), store)) {
            store.keys("").stream()
                    .filter(key -> key.endsWith(suffix))
                    .forEach(key -> store.put(key, Arrays.copyOf(store.bytes(key), 20), deadline()));
            NodeContext node =
                    new NodeContext("n1", 1, Path.of(""), 1, 1L << 30, new Settings(Map.of()), new Metrics(), null);
            StoredTables tables =
                    new StoredTables(new FakeCluster(), node, table.newCatalog(), Tables.settings(), () -> {});

            assertThat(tables.define(Tables.readings(1), 2, deadline())).isZero();
            tables.drop(Tables.ID, deadline());

            assertThat(new TableStore(store)
                            .requireHead(Tables.ID, deadline())
                            .pointer()
                            .dropped())
                    .isTrue();
        }
    }

    @Test
    void noFlippedBitGivesAnotherPointer() {
        FaultyStore store = new FaultyStore();
        Pointer written = Pointer.to(new CommitId(42, 7), 1, 3, "s3://memory/metadata.json");
        byte[] whole = written.toBytes();

        for (int bit = 0; bit < 8 * whole.length; bit++) {
            byte[] damaged = whole.clone();
            damaged[bit / 8] ^= (byte) (1 << bit % 8);
            store.put(ObjectKeys.pointer(Tables.ID), damaged, deadline());
            assertThat(new TableStore(store)
                            .readablePointer(Tables.ID, deadline())
                            .orElse(written))
                    .isEqualTo(written);
        }
    }

    @Test
    void damagedLeasesAreReplacedByALeaseOfEveryVersion() {
        FaultyStore store = new FaultyStore();
        store.put(ObjectKeys.loans(Tables.ID), new byte[20], deadline());
        ReaderLeaseStore leaseStore = new ReaderLeaseStore(store, 3_600_000);

        leaseStore.lease(Tables.ID, 7, List.of(), deadline());

        assertThat(leaseStore.leases(Tables.ID, deadline()).all())
                .map(lease -> List.of(lease.first(), lease.last()))
                .containsExactly(List.of(0L, 7L));
    }
}
