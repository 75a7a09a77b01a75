package io.tidewater.cuts;

import static io.tidewater.cuts.CutChooserTest.answering;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Floors;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.schema.Schema;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.lake.Catalog;
import io.tidewater.spi.lake.TableVersion;
import io.tidewater.spi.table.TableDefinition;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class FloorsInForceTest {
    private static final TableDefinition BEFORE =
            new TableDefinition(1, "t", 1, 1, List.of(new Schema(1, List.of(), 3)), 3, 0, 1, List.of(), List.of());
    private static final TableDefinition DUE = BEFORE.withFloors(0, true);
    private static final TableDefinition ENFORCED = DUE.withFloors(1, false);
    private static final Floors FLOOR = Floors.of(1, new long[] {5});

    @Test
    void whileAFloorIsDueOnlyTheControllerKnowsWhetherItIsInForce() {
        assertThat(floors(DUE, stateWith(DUE), cutOff())).isEqualTo(Floors.NONE);
        assertThat(floors(DUE, stateWith(ENFORCED), versionWith(1))).isEqualTo(FLOOR);
        assertThatThrownBy(() -> floors(DUE, cutOff(), versionWith(1))).hasMessageContaining("from the controller");
    }

    @Test
    void aNodeWhoseCatalogLacksAFloorGivesNoCutWithoutIt() {
        assertThat(floors(BEFORE, cutOff(), cutOff())).isEqualTo(Floors.NONE);
        assertThat(floors(ENFORCED, cutOff(), versionWith(1))).isEqualTo(FLOOR);
        assertThatThrownBy(() -> floors(ENFORCED, cutOff(), cutOff())).hasMessageContaining("from the catalog");
    }

    /** Releases before 0.4.0 did not count their floors in the definition. */
    @Test
    void aTableThatCountsNoFloorIsNotTakenToHaveNoneWhileItsCatalogCannotBeRead() {
        Cluster cluster =
                answering(Cluster.class, Map.of("state", stateWith(BEFORE).join()));
        Catalog catalog = answering(Catalog.class, Map.of("pin", cutOff()));

        assertThatThrownBy(new FloorsInForce(cluster, catalog).of(1, Deadline.afterMillis(60_000))::join)
                .hasMessageContaining("from the catalog");
    }

    @Test
    void aWatermarkHasFloorsEvenWhileNobodyAnswers() {
        Cluster cluster =
                answering(Cluster.class, Map.of("state", stateWith(DUE).join(), "refresh", cutOff()));
        Catalog catalog = answering(Catalog.class, Map.of("knownFloors", FLOOR));

        assertThat(new FloorsInForce(cluster, catalog).orLastKnown(DUE, Deadline.afterMillis(60_000)))
                .isCompletedWithValue(FLOOR);
    }

    /** The node's own catalog version is from before the floor. */
    private static Floors floors(
            TableDefinition heard, CompletableFuture<ClusterState> controller, CompletableFuture<TableVersion> store) {
        Cluster cluster =
                answering(Cluster.class, Map.of("state", stateWith(heard).join(), "refresh", controller));
        Catalog catalog = answering(Catalog.class, Map.of("pin", versionWith(0), "pinCurrent", store));
        return new FloorsInForce(cluster, catalog)
                .of(1, Deadline.afterMillis(60_000))
                .join();
    }

    private static CompletableFuture<ClusterState> stateWith(TableDefinition table) {
        return CompletableFuture.completedFuture(
                new ClusterState(1, 1, Map.of(), Map.of(1L, new TablePlacement(table, List.of(), "n1", 1))));
    }

    private static CompletableFuture<TableVersion> versionWith(long floorCount) {
        return CompletableFuture.completedFuture((TableVersion) Proxy.newProxyInstance(
                TableVersion.class.getClassLoader(), new Class<?>[] {TableVersion.class}, (_, method, arguments) -> {
                    if (!method.getName().equals("floorsUnder")) {
                        return null;
                    }
                    long wanted = ((TableDefinition) arguments[0]).floorCount();
                    return wanted > floorCount ? null : wanted == 0 ? Floors.NONE : FLOOR;
                }));
    }

    private static <T> CompletableFuture<T> cutOff() {
        return CompletableFuture.failedFuture(new TidewaterException(ErrorCode.UNAVAILABLE, "No answer"));
    }
}
