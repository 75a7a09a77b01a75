package io.tidewater.lake.upkeep;

import static io.tidewater.lake.testing.LakeCluster.await;
import static io.tidewater.lake.testing.LakeCluster.deadline;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.lake.format.ObjectKeys;
import io.tidewater.lake.format.ReaderLeases;
import io.tidewater.lake.testing.LakeCluster;
import io.tidewater.lake.testing.Tables;
import io.tidewater.spi.lake.DataFile;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.iceberg.Table;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The clock of node 0, the committer, is wrong. It is this machine's, so the others are moved instead. */
class WrongClockTest {
    private static final long HOUR = 3_600_000;

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(longs = {-2 * HOUR, 2 * HOUR})
    void aLeaseThatAnotherNodeGrantedKeepsItsFiles(long errorMillis) {
        try (LakeCluster cluster = start(errorMillis)) {
            Table loaded = cluster.outside.current();
            ReaderLeases leases = ReaderLeases.NONE.with(
                    loaded.currentSnapshot().snapshotId(), System.currentTimeMillis() - errorMillis, HOUR);
            cluster.store.put(ObjectKeys.loans(Tables.ID), leases.toBytes(), deadline());

            assertOutlastsCompaction(cluster, loaded);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {-2 * HOUR, 2 * HOUR})
    void aLeaseThatItGrantsKeepsItsFiles(long errorMillis) {
        try (LakeCluster cluster = start(errorMillis)) {
            assertOutlastsCompaction(
                    cluster, cluster.outside.open(cluster.node(0).lake().lease(Tables.ID, deadline())));
        }
    }

    @Test
    void aLeaseEndsOnlyOnceAMajorityHasSeenItRunOut() {
        ReaderLeases leases = ReaderLeases.NONE.with(1, 0, 60);

        assertThat(leases.running(List.of(100L, 100L, 1L), 2, 60)).isEmpty();
        assertThat(leases.running(List.of(100L, 1L, 1L), 2, 60)).hasSize(1);
        assertThat(leases.running(List.of(100L, 1L), 2, 60))
                .as("with a node down")
                .hasSize(1);
        assertThat(leases.running(List.of(100L), 2, 60)).as("cut off").hasSize(1);
    }

    private LakeCluster start(long errorMillis) {
        LakeCluster cluster = new LakeCluster(
                directory, 3, Tables.readings(1), "gc.grace", "0ms", "catalog.snapshot_retention", "1h");
        cluster.clockAnswer = (node, answer) ->
                node.equals("n0") ? answer : new ClusterClock.Reading(System.currentTimeMillis() - errorMillis);
        IntStream.range(0, 3).forEach(row -> cluster.writeDurably(0, row));
        return cluster;
    }

    private static void assertOutlastsCompaction(LakeCluster cluster, Table loaded) {
        cluster.writeDurably(0, 3);
        List<String> later = cluster.currentFiles().stream()
                .map(DataFile::key)
                .filter(key ->
                        ObjectKeys.version(key) >= loaded.currentSnapshot().snapshotId())
                .toList();
        IntStream.range(4, 8).forEach(row -> cluster.writeDurably(0, row));
        await(
                "files that only later versions had are deleted",
                () -> cluster.currentFiles().size() == 1
                        && cluster.store.keys("tables/").stream().noneMatch(later::contains));

        assertThat(cluster.outside.rows(loaded.newScan())).hasSize(3);
    }
}
