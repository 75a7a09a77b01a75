package io.tidewater.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.Cut;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.derived.view.ViewKind;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.sql.SqlDialect;
import io.tidewater.spi.table.ViewDefinition;
import io.tidewater.spi.testing.MemoryObjectStore;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A view passes the rows on which it fails, and every read that wants one of them fails. */
class UncomputedRangesTest {
    private static final int ROWS = 1_000;

    /** Its feeder has the field ID of the table's. */
    private static final ViewDefinition FRAGILE = new ViewDefinition(
            105,
            "fragile",
            "SELECT date_trunc('minute', ts) AS minute, feeder, sum(CAST(note AS INTEGER)) AS total FROM readings GROUP BY 1, 2",
            1,
            0,
            ViewDefinition.LEVEL);

    @TempDir
    Path directory;

    private StageCluster cluster;

    @BeforeEach
    void start() {
        cluster =
                new StageCluster(directory, Readings.table(1, 0, List.of(FRAGILE), List.of()), new MemoryObjectStore());
        cluster.table.appliesFilters = true;
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void theWatermarkPassesAFailingRowUnderALaterLeaderToo() {
        write(row -> row == 500);
        cluster.awaitCaughtUp(FRAGILE.id());

        cluster.table.move(0, "n2");

        cluster.awaitCaughtUp(FRAGILE.id());
        assertThat(cluster.watermarks(FRAGILE.id()))
                .isEqualTo(cluster.table.cut().positions());
        assertOnlyReadsOfFailingRowsFail();
    }

    @Test
    void unsavedSavedAndMergedPiecesNameTheRowThatTheyLack() {
        write(_ -> false);
        Cut sound = cluster.table.cut();
        write(row -> row == 500);
        cluster.awaitCaughtUp(FRAGILE.id());
        assertOnlyReadsOfFailingRowsFail();

        for (int save = 0; save < 8; save++) {
            write(_ -> false);
            cluster.awaitSaved(ViewKind.storageId(FRAGILE));
            cluster.table.queriedRows.set(0);
            assertThat(totalsOf(1)).isNotEmpty();
            assertThat(cluster.table.queriedRows).hasValueLessThanOrEqualTo(1);
            assertOnlyReadsOfFailingRowsFail();
        }
        assertThat(Readings.read(cluster, "n2", FRAGILE, sound))
                .isEqualTo(Readings.recompute(cluster, FRAGILE, sound, "true"));
    }

    @Test
    void soundRowsAmongManyFailingOnesStillCount() {
        write(row -> row % 2 == 0);
        cluster.awaitCaughtUp(FRAGILE.id());
        assertOnlyReadsOfFailingRowsFail();
        cluster.awaitSaved(ViewKind.storageId(FRAGILE));

        assertOnlyReadsOfFailingRowsFail();
        assertThat(totalsOf(1)).singleElement().asString().endsWith(", %s]".formatted(ROWS / 2));
    }

    @Test
    void aViewWhoseSqlIsRefusedPassesNoRowAndSaysWhatToDo() {
        String sql = SqlDialect.POSTGRES.mark("SELECT sum(no_longer_known(wh)) AS total FROM readings");
        ViewDefinition refused = new ViewDefinition(106, "refused", sql, 1, 0, ViewDefinition.LEVEL);
        write(_ -> false);
        cluster.table.define(Readings.table(2, 0, List.of(refused), List.of()));
        String advice = "The materialized view refused must be dropped and made again";

        StageCluster.await(
                "it says why", () -> cluster.progress(0, refused.id()).reason().contains(advice));
        assertThat(cluster.watermarks(refused.id())[0])
                .isLessThan(cluster.table.cut().position(0));
        assertThatThrownBy(() -> Readings.read(cluster, "n3", refused, cluster.table.cut()))
                .hasMessageContaining(advice);
    }

    /** Failing rows are those of feeder 2, which lies beyond the bounds of every piece. */
    private void write(IntPredicate fails) {
        BatchBuilder batch = new BatchBuilder(Readings.COLUMNS);
        for (int row = 0; row < ROWS; row++) {
            batch.addRow(Readings.NOW, fails.test(row) ? 2 : 1, 1, fails.test(row) ? "many" : "1");
        }
        cluster.table.write(0, batch.build());
    }

    private void assertOnlyReadsOfFailingRowsFail() {
        assertThatThrownBy(() -> Readings.read(cluster, "n3", FRAGILE, cluster.table.cut()))
                .hasMessageContaining("many");
        assertThatThrownBy(() -> totalsOf(2)).hasMessageContaining("many");
        assertThat(totalsOf(1)).hasSize(1);
    }

    private List<List<Object>> totalsOf(long feeder) {
        ColumnFilter filter = new ColumnFilter(Readings.FEEDER.fieldId(), feeder, feeder, List.of(feeder));
        return Readings.read(cluster, "n3", FRAGILE, cluster.table.cut(), List.of(filter), "feeder = " + feeder);
    }
}
