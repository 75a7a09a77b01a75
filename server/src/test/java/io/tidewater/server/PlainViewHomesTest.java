package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A plain view belongs to the table that it reads now, whichever had that name when it was made. */
class PlainViewHomesTest extends ClientFixture {

    @BeforeAll
    static void start(@TempDir Path directory) throws IOException {
        startCluster(directory, Map.of());
    }

    @BeforeEach
    void renameATableThatHasViews() {
        Stream.of("keyed", "readings", "old").forEach(table -> run("DROP TABLE IF EXISTS " + table + " CASCADE PURGE"));
        client.query("SELECT DISTINCT #1 FROM system.dropped_tables")
                .toList()
                .forEach(row -> run("PURGE TABLE " + row.get(0)));
        run(
                "CREATE TABLE readings (wh BIGINT) WITH (partitions = 1)",
                "CREATE TABLE keyed (wh BIGINT) WITH (partitions = 1)",
                "CREATE VIEW charges AS SELECT wh * 3 AS due FROM Readings",
                "CREATE VIEW dues AS SELECT count(*) AS n FROM charges",
                "ALTER TABLE readings RENAME TO old",
                "CREATE VIEW archive AS FROM old");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE keyed RENAME TO readings",
                "CREATE TABLE readings (wh BIGINT) WITH (partitions = 1)",
                "CREATE VIEW readings AS FROM keyed",
                "CREATE MATERIALIZED VIEW readings AS SELECT wh FROM keyed GROUP BY wh"
            })
    void viewsOutliveATableWhoseNameHasPassedOn(String takeName) {
        run(takeName, "DROP TABLE old PURGE");

        assertThat(rows("FROM dues")).isEqualTo("[[0]]");
        assertThatThrownBy(() -> rows("FROM archive")).hasMessageContaining("named \"archive\"");
    }

    @Test
    void viewsAreDroppedAndBroughtBackWithTheTableThatTheyNowRead() {
        run("ALTER TABLE keyed RENAME TO readings");
        assertThat(homes()).isEqualTo("[[archive, old], [charges, readings], [dues, readings]]");
        assertThatThrownBy(() -> run("DROP TABLE readings RESTRICT")).hasMessageContaining("has views");

        run("DROP TABLE readings");
        assertThat(homes()).isEqualTo("[[archive, old]]");

        run("UNDROP TABLE readings");
        assertThat(rows("FROM dues")).isEqualTo("[[0]]");
    }

    @Test
    void viewsThatComeBackGoToTheTableThatHasTheNameByThen() {
        run("DROP TABLE old CASCADE", "ALTER TABLE keyed RENAME TO readings", "UNDROP TABLE old");

        assertThat(homes()).isEqualTo("[[archive, old], [charges, readings], [dues, readings]]");
    }

    private static void swapWithoutRoomForTheViews() {
        String large = "SELECT '" + "x".repeat(600_000) + "' AS due";
        run(
                "ALTER TABLE old RENAME TO readings",
                "CREATE OR REPLACE VIEW charges AS " + large + " FROM readings",
                "CREATE VIEW filler AS " + large + " FROM keyed",
                "ALTER TABLE readings RENAME TO old",
                "ALTER TABLE keyed RENAME TO readings");
    }

    @Test
    void aTableThatHasNoRoomForViewsCanBeDropped() {
        swapWithoutRoomForTheViews();

        run("DROP TABLE readings CASCADE", "ALTER TABLE old RENAME TO readings");

        assertThat(rows("FROM dues")).isEqualTo("[[0]]");
    }

    @Test
    void viewsThatCannotMoveHoldUpNoOthers() {
        swapWithoutRoomForTheViews();
        run(
                "CREATE VIEW later AS FROM old",
                "DROP VIEW archive",
                "ALTER TABLE old RENAME TO keyed",
                "CREATE TABLE old (wh BIGINT) WITH (partitions = 1)");

        assertThat(rows("SELECT #3 FROM system.tables WHERE #1 = 'later'")).isEqualTo("[[old]]");
    }

    @Test
    void aTableIsNotDroppedBeforeItsSuccessorsViewsHaveMoved() {
        swapWithoutRoomForTheViews();

        assertThatThrownBy(() -> run("DROP TABLE old")).hasMessageContainingAll("charges, dues", "CASCADE");
        assertThatThrownBy(() -> run("DROP TABLE old PURGE")).hasMessageContainingAll("charges, dues", "CASCADE");

        run("DROP VIEW filler", "DROP TABLE old PURGE");
        assertThat(rows("FROM dues")).isEqualTo("[[0]]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "PURGE"})
    void aDropBetweenTheRenamesNeedsCascade(String how) {
        assertThatThrownBy(() -> run("DROP TABLE old " + how)).hasMessageContainingAll("charges, dues", "CASCADE");

        run("DROP TABLE old CASCADE " + how, "ALTER TABLE keyed RENAME TO readings");
        assertThat(homes()).isEqualTo("[]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "PURGE"})
    void undoingASwapGivesTheViewsBack(String how) {
        run("ALTER TABLE keyed RENAME TO readings", "DROP TABLE readings " + how, "ALTER TABLE old RENAME TO readings");

        assertThat(rows("FROM dues")).isEqualTo("[[0]]");
    }

    @Test
    void undoingTwoSwapsGivesTheViewsBack() {
        run("ALTER TABLE keyed RENAME TO readings", "ALTER TABLE readings RENAME TO keyed");
        run(
                "CREATE TABLE readings (wh BIGINT) WITH (partitions = 1)",
                "DROP TABLE readings",
                "ALTER TABLE old RENAME TO readings");

        assertThat(rows("FROM dues")).isEqualTo("[[0]]");
    }

    @Test
    void viewsReturnAfterTwoNewTablesWereDropped() {
        run(
                "ALTER TABLE keyed RENAME TO readings",
                "DROP TABLE readings",
                "CREATE TABLE readings (wh BIGINT) WITH (partitions = 1)");
        run("DROP TABLE readings", "ALTER TABLE old RENAME TO readings");

        assertThat(rows("FROM dues")).isEqualTo("[[0]]");
    }

    @Test
    void aViewComesBackOnlyOnce() {
        run("ALTER TABLE keyed RENAME TO readings", "DROP TABLE readings", "ALTER TABLE old RENAME TO readings");
        run("DROP VIEW dues", "DROP VIEW charges", "DROP VIEW archive");

        run("ALTER TABLE readings RENAME TO old", "ALTER TABLE old RENAME TO readings");

        assertThat(homes()).isEqualTo("[]");
    }

    @Test
    void viewsReturnAfterADropAndALaterPurge() {
        run(
                "ALTER TABLE keyed RENAME TO readings",
                "DROP TABLE readings",
                "PURGE TABLE readings",
                "ALTER TABLE old RENAME TO readings");

        assertThat(homes()).isEqualTo("[[archive, readings], [charges, readings], [dues, readings]]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"DROP TABLE readings PURGE", "DROP TABLE readings; PURGE TABLE readings"})
    void viewsReturnWithAnOldTableThatIsUndroppedAfterThePurge(String purge) {
        run("ALTER TABLE keyed RENAME TO readings", "DROP TABLE old");
        run(purge.split(";"));
        assertThat(homes()).isEqualTo("[]");

        run("UNDROP TABLE old", "ALTER TABLE old RENAME TO readings");

        assertThat(homes()).isEqualTo("[[archive, readings], [charges, readings], [dues, readings]]");
    }

    @Test
    void aPurgeGivesADroppedTableNoSecondViewOfOneName() {
        run("ALTER TABLE keyed RENAME TO readings", "DROP TABLE readings");
        run("CREATE VIEW dues AS FROM old", "DROP TABLE old", "PURGE TABLE readings");

        run("UNDROP TABLE old");

        assertThat(homes()).isEqualTo("[[archive, old], [dues, old]]");
    }

    @Test
    void aViewThatWasReplacedReturnsWithItsNewText() {
        run(
                "ALTER TABLE keyed RENAME TO readings",
                "CREATE OR REPLACE VIEW charges AS SELECT count(*) AS due FROM readings");
        run("DROP TABLE readings", "ALTER TABLE old RENAME TO readings");

        assertThat(rows("FROM dues")).isEqualTo("[[1]]");
    }

    @Test
    void aViewThatNowReadsTheTableItselfReturnsToo() {
        run(
                "ALTER TABLE keyed RENAME TO readings",
                "CREATE OR REPLACE VIEW dues AS SELECT count(*) AS n FROM readings");
        run("DROP TABLE readings", "ALTER TABLE old RENAME TO readings");

        assertThat(rows("FROM dues")).isEqualTo("[[0]]");
    }

    @Test
    void aPurgeBringsBackNoViewThatWasDroppedByCascade() {
        run("ALTER TABLE keyed RENAME TO readings", "DROP TABLE readings CASCADE", "PURGE TABLE readings");

        assertThat(homes()).isEqualTo("[[archive, old]]");
    }

    @Test
    void aPurgeGivesNoViewToAThirdTableOfTheName() {
        run("ALTER TABLE keyed RENAME TO readings", "DROP TABLE readings");
        run("CREATE TABLE readings (wh BIGINT) WITH (partitions = 1)", "PURGE TABLE readings");

        assertThat(homes()).isEqualTo("[[archive, old]]");
    }

    @Test
    void aViewOfADroppedViewHoldsUpNoDrop() {
        run(
                "ALTER TABLE old RENAME TO readings",
                "DROP VIEW charges",
                "DROP VIEW archive",
                "DROP TABLE readings PURGE");

        assertThat(homes()).isEqualTo("[]");
    }

    @Test
    void aTablesOwnViewsStayDroppedWhenAnotherTakesItsName() {
        run(
                "DROP VIEW archive",
                "ALTER TABLE old RENAME TO readings",
                "DROP TABLE readings",
                "ALTER TABLE keyed RENAME TO readings");

        assertThat(homes()).isEqualTo("[]");
    }

    private static String homes() {
        return rows("SELECT #1, #3 FROM system.tables WHERE #1 IN ('archive', 'charges', 'dues') ORDER BY 1");
    }
}
