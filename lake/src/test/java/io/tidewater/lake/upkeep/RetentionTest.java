package io.tidewater.lake.upkeep;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tidewater.core.Floors;
import io.tidewater.lake.commit.TableUpdate;
import io.tidewater.lake.testing.FaultyStore;
import io.tidewater.lake.testing.LoneTable;
import io.tidewater.lake.testing.Tables;
import io.tidewater.lake.upkeep.RetentionSimulation.Bug;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RetentionTest {
    private static final int SEEDS = Integer.getInteger("seeds", 40);

    @Test
    void changesOfRetentionAndJumpsOfClocksRemoveNoRowBeforeItsAge() {
        LongStream.range(0, SEEDS)
                .forEach(seed -> assertThatCode(new RetentionSimulation(seed, Bug.NONE)::run)
                        .as("seed %d", seed)
                        .doesNotThrowAnyException());
    }

    @ParameterizedTest
    @CsvSource({
        "FLOOR_WITHOUT_END, no row goes before its age",
        "ONE_CLOCK, no row goes before its age",
        "FLOOR_OUTLIVES_ITS_RETENTION, no floor is set without retention",
        "ANNOUNCEMENT_NOT_SETTLED, no reader has a row that an earlier one lacked",
        "READER_GOES_BY_ITS_CATALOG, no reader has a row that an earlier one lacked"
    })
    void aPlantedBugIsCaught(Bug bug, String rule) {
        assertThat(LongStream.range(0, SEEDS)
                        .anyMatch(seed -> String.valueOf(catchThrowable(new RetentionSimulation(seed, bug)::run))
                                .contains(rule)))
                .isTrue();
    }

    @Test
    void aFullListTakesAFloorOnlyInPlaceOfAnother() {
        try (LoneTable table = new LoneTable(Tables.readings(1, 1_000), new FaultyStore())) {
            for (int count = 0; count <= Floors.MAX_COUNT; count++) {
                table.append(Tables.file(1, 0, 1, 0, 0));
                setFloor(
                        table,
                        new TableUpdate.ProposeFloor(
                                Tables.DAY - count,
                                table.root().boundary(),
                                table.root().version(),
                                1_000));
            }
            assertThat(table.root().floors()).hasSize(Floors.MAX_COUNT);
            assertThat(Retention.targetMicros(table.root(), 5_000)).isEqualTo(Floors.NO_TIME);
            long target = Retention.targetMicros(table.root(), 2 * Tables.DAY / 1_000);
            setFloor(table, new Retention(table.root(), Tables.TIME, target).newFloor());
            assertThat(table.root().removed())
                    .isEqualTo(Floors.of(target, table.root().boundary()));
        }
    }

    private static void setFloor(LoneTable table, TableUpdate.ProposeFloor floor) {
        table.commit(floor);
        if (table.root().proposal() != null) {
            table.commit(new TableUpdate.Define(
                    FloorStep.ENFORCE.appliedTo(table.root().table())));
            table.commit(new TableUpdate.AdoptFloor(table.root().table().floorCount()));
        }
    }

    @Test
    void aSourceOfOldRowsCausesFewFloorsInADay() {
        FloorBackoff pace = new FloorBackoff();
        int floors = 0;
        for (long nowMillis = 0; nowMillis < 86_400_000; nowMillis += 250) {
            if (pace.allows(7, nowMillis)) {
                pace.noteSet(7, nowMillis);
                floors++;
            }
        }
        assertThat(floors).isEqualTo(19);
        assertThat(pace.allows(8, 86_400_000)).isTrue();
    }
}
