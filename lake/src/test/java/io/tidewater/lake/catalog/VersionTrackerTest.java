package io.tidewater.lake.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.Deadline;
import io.tidewater.lake.commit.Committer;
import io.tidewater.lake.format.ObjectKeys;
import io.tidewater.lake.testing.LakeCluster;
import io.tidewater.lake.testing.Tables;
import io.tidewater.spi.cluster.Assignment;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.cluster.ReadPlacement;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.lake.Catalog;
import io.tidewater.spi.objects.ObjectStore;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VersionTrackerTest {
    private static final List<String> IDS =
            IntStream.range(10, 60).mapToObj(node -> "n" + node).toList();

    @Test
    void onlyNodesThatNobodyWaitsForAreSpare() {
        ClusterState state = stateWith(new ReadPlacement(List.of("n40"), List.of(), List.of()));

        assertThat(IDS.stream().map(id -> VersionTracker.sources(state, 1, id).parent()))
                .containsOnly("n59", "n10", "n11", "n12");
        assertThat(IDS)
                .filteredOn(id -> !VersionTracker.sources(state, 1, id).isSpare())
                .containsExactly("n10", "n11", "n12", "n30", "n31", "n40", "n59");
        assertThat(IDS)
                .noneMatch(id -> VersionTracker.sources(stateWith(ReadPlacement.NONE), 1, id)
                        .isSpare());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSpareNodeThatRestsLearnsTheLatestVersionWithOrWithoutTheStore(boolean storeIsDown, @TempDir Path directory) {
        try (LakeCluster cluster = new LakeCluster(directory, 2, Tables.readings(1))) {
            cluster.reads = new ReadPlacement(List.of("n0"), List.of(), List.of());
            cluster.nodes().forEach(node -> node.cluster().featureLevel = 6);
            cluster.publish();
            awaitVouch(cluster, 0);
            Catalog committer = cluster.node(0).lake().catalog();
            Catalog spare = cluster.node(1).lake().catalog();
            cluster.writeDurably(0, 1);

            cluster.write(0, 2);
            committer.sealNow(Tables.ID);
            long end = cluster.log.ends().getFirst().position();
            LakeCluster.await("the commit", () -> committer.knownBoundary(Tables.ID)[0] == end);
            cluster.store.setDown(storeIsDown);
            spare.whenCurrent(Tables.ID, Deadline.afterMillis(60_000)).join();

            assertThat(spare.knownBoundary(Tables.ID)).containsExactly(end);
        }
    }

    @Test
    void aCommitterThatTookOverInAnOutageDoesNotVouchForItsVersion(@TempDir Path directory) {
        try (LakeCluster cluster = new LakeCluster(directory, 2, Tables.readings(1))) {
            cluster.writeDurably(0, 1);
            LakeCluster.await(
                    "it has a version", () -> cluster.node(1).lake().catalog().knownBoundary(Tables.ID) != null);
            cluster.kill(1);
            cluster.writeDurably(0, 2);
            cluster.kill(0);
            cluster.store.setDown(true);
            cluster.launch(1);
            cluster.node(1).cluster().featureLevel = 6;
            cluster.setCommitter(1);
            cluster.publish();
            Catalog successor = cluster.node(1).lake().catalog();
            LakeCluster.await("it has its saved version", () -> successor.knownBoundary(Tables.ID) != null);

            assertThat(successor.knownBoundary(Tables.ID)[0])
                    .isLessThan(cluster.log.ends().getFirst().position());
            assertThatThrownBy(successor.whenCurrent(Tables.ID, LakeCluster.deadline())::join)
                    .hasMessageContaining("has not reached the store");
        }
    }

    @Test
    void aPredecessorsCommitCannotLandOnceTheCommitterVouches(@TempDir Path directory) {
        try (LakeCluster cluster = new LakeCluster(directory, 2, Tables.readings(1))) {
            cluster.writeDurably(0, 1);
            String key = ObjectKeys.pointer(Tables.ID);
            ObjectStore.Versioned before =
                    cluster.store.get(key, LakeCluster.deadline()).orElseThrow();
            cluster.nodes().forEach(node -> node.cluster().featureLevel = 6);
            cluster.setCommitter(1);
            cluster.publish();

            awaitVouch(cluster, 1);

            assertThat(cluster.store.putIf(key, before.bytes(), before.etag(), LakeCluster.deadline()))
                    .isEmpty();
            cluster.writeDurably(0, 2);
            cluster.assertAllDurable();
        }
    }

    @Test
    void norCanThatOfItsOwnEarlierRunInTheSameTerm(@TempDir Path directory) {
        try (LakeCluster cluster = new LakeCluster(directory, 2, Tables.readings(1))) {
            cluster.writeDurably(0, 1);
            String key = ObjectKeys.pointer(Tables.ID);
            ObjectStore.Versioned before =
                    cluster.store.get(key, LakeCluster.deadline()).orElseThrow();
            cluster.restartInIncarnation(cluster.state().incarnation());
            cluster.nodes().forEach(node -> node.cluster().featureLevel = 6);
            cluster.publish();

            awaitVouch(cluster, 0);

            assertThat(cluster.store.putIf(key, before.bytes(), before.etag(), LakeCluster.deadline()))
                    .isEmpty();
        }
    }

    private static void awaitVouch(LakeCluster cluster, int committer) {
        LakeCluster.await(
                "it vouches",
                () -> cluster.node(1 - committer)
                        .host()
                        .context()
                        .peers()
                        .call("n" + committer, Committer.VOUCH, Tables.ID, 10_000)
                        .handle((_, failure) -> failure == null)
                        .join());
    }

    private static ClusterState stateWith(ReadPlacement reads) {
        List<String> replicas = List.of("n30", "n31");
        TablePlacement table = new TablePlacement(
                Tables.readings(1), List.of(new Assignment(1, "n30", 1, replicas, replicas)), "n59", 1);
        Map<String, Member> members = IDS.stream()
                .collect(Collectors.toMap(
                        id -> id,
                        id -> new Member(id, 1, "", "", "", Set.of(Member.Role.QUERY), Member.State.UP, true)));
        return new ClusterState(1, 1, members, Map.of(1L, table), ClusterState.UNKNOWN.history(), reads);
    }
}
