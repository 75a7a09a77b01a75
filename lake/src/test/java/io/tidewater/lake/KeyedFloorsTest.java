package io.tidewater.lake;

import static io.tidewater.lake.testing.LakeCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Deadline;
import io.tidewater.core.Floors;
import io.tidewater.lake.format.Root;
import io.tidewater.lake.testing.LakeCluster;
import io.tidewater.lake.testing.Tables;
import io.tidewater.spi.lake.TableVersion;
import io.tidewater.spi.stage.Cuts;
import io.tidewater.spi.table.Erasures;
import io.tidewater.spi.table.PrimaryKey;
import io.tidewater.spi.table.TableDefinition;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Leaders refuse a keyed table's expired rows while a floor is due, so none may stay due for long. */
class KeyedFloorsTest {
    private static final TableDefinition TABLE = new TableDefinition(
            Tables.ID,
            "readings",
            1,
            3,
            Tables.readings(3).schemas(),
            Tables.TIME.fieldId(),
            Tables.KEY.fieldId(),
            TimeUnit.DAYS.toMillis(10),
            List.of(),
            List.of(),
            List.of(),
            0,
            false,
            null,
            new PrimaryKey(List.of(Tables.KEY.fieldId(), Tables.TIME.fieldId()), TableDefinition.NO_FIELD),
            List.of(),
            Erasures.NONE,
            0,
            null,
            null);

    @Test
    void aDueFloorIsWithdrawnWhileAPartitionIsStoppedAndEnforcedOnceItIsBack(@TempDir Path directory) {
        try (LakeCluster cluster =
                new LakeCluster(directory, 3, TABLE, "compaction.enabled", "false", "retention.grace", "0ms")) {
            AtomicBoolean isBack = new AtomicBoolean();
            // The first count only confirms that the floor is due.
            Cuts cuts = cuts(() -> tableOf(cluster).floorCount() == 0 || isBack.get());
            cluster.nodes().forEach(node -> node.lake().useCuts(cuts));
            cluster.writeDurably(0, TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis()) - 30 * Tables.DAY);

            await(
                    "the floor is withdrawn",
                    () -> tableOf(cluster).floorCount() == 1
                            && !tableOf(cluster).floorIsDue());
            try (TableVersion version = cluster.pinCurrent(0)) {
                assertThat(version.floors()).isEqualTo(Floors.NONE);
                assertThat(cluster.rows(version)).hasSize(1);
            }

            isBack.set(true);
            await("the expired row is gone", () -> cluster.currentFiles().isEmpty());
        }
    }

    /** A row that comes while the floor is proposed falls under it too, and so needs a grace of its own. */
    @Test
    void everyDurableRowHasItsGraceBeforeAFloorTakesIt(@TempDir Path directory) {
        try (LakeCluster cluster =
                new LakeCluster(directory, 1, TABLE, "compaction.enabled", "false", "retention.grace", "1s")) {
            long expired = TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis()) - 30 * Tables.DAY;
            AtomicReference<Deadline> lateRowsGrace = new AtomicReference<>();
            Deadline firstRowsGrace = Deadline.afterMillis(1_000);
            AtomicBoolean wasAnnouncedEarly = new AtomicBoolean();
            // The committer first asks for the logs' ends just before it announces the floor.
            Cuts cuts = cuts(() -> {
                if (lateRowsGrace.compareAndSet(null, Deadline.afterMillis(1_000))) {
                    wasAnnouncedEarly.set(!firstRowsGrace.hasPassed());
                    cluster.writeDurably(0, expired);
                }
                return true;
            });
            cluster.nodes().forEach(node -> node.lake().useCuts(cuts));
            cluster.writeDurably(0, expired);

            await("the floor is in force", () -> tableOf(cluster).floorCount() >= 2);

            assertThat(wasAnnouncedEarly).isFalse();
            assertThat(lateRowsGrace.get().hasPassed()).isTrue();
        }
    }

    /** A leader whose catalog is behind holds rows back by the time of the proposal that it has heard of. */
    @Test
    void aProposalThatMayHaveBeenReplacedIsNotTakenForTheDueFloor() {
        Root.Proposal heard = new Root.Proposal(2, 0, new long[3], 1);
        TableDefinition announced = TABLE.withFloors(0, true);
        TableDefinition confirmed = announced.withFloors(1, true);
        assertThat(heard.isDueUnder(TABLE, announced)).isTrue();
        assertThat(heard.isDueUnder(TABLE, confirmed)).isTrue();
        assertThat(heard.isDueUnder(announced, confirmed)).isTrue();
        assertThat(heard.isDueUnder(confirmed, announced)).isTrue();

        for (TableDefinition withdrawn : List.of(announced.withFloors(0, false), confirmed.withFloors(1, false))) {
            TableDefinition dueAgain = withdrawn.withFloors(withdrawn.floorCount(), true);
            for (TableDefinition stored : List.of(TABLE, announced)) {
                assertThat(heard.isDueUnder(stored, dueAgain)).isFalse();
            }
        }
    }

    private static TableDefinition tableOf(LakeCluster cluster) {
        return cluster.state().table(Tables.ID).definition();
    }

    /** Every wait is over at once. */
    private static Cuts cuts(BooleanSupplier allAnswer) {
        return (Cuts) Proxy.newProxyInstance(
                Cuts.class.getClassLoader(),
                new Class<?>[] {Cuts.class},
                (_, _, _) -> CompletableFuture.completedFuture(allAnswer.getAsBoolean()));
    }
}
