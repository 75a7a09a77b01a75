package io.tidewater.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cli.NodeLogs;
import io.tidewater.cli.TestCluster;
import io.tidewater.cli.Tidewater;
import io.tidewater.client.TidewaterClient;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@ExtendWith(NodeLogs.class)
class LoadTest {
    private static TestCluster cluster;

    @TempDir
    Path files;

    @BeforeAll
    static void start(@TempDir Path directory) {
        cluster = TestCluster.start(directory, 3, Map.of());
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void aLoadThatIsInterruptedOrRepeatedAddsEachRowOnce() throws Exception {
        int rows = 600_000;
        Path file = files.resolve("readings.csv.gz");
        try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(file))) {
            out.write(IntStream.range(0, rows)
                    .mapToObj(row -> row + ";0,5\r\n")
                    .collect(Collectors.joining("", "ID;kWh\r\n", ""))
                    .getBytes(UTF_8));
        }
        cluster.sql("CREATE TABLE readings (id BIGINT NOT NULL, kwh DECIMAL(9,1))");

        // Another holder of the same ID fences the first run, which stops it as a crash would.
        CompletableFuture<TestCluster.Result> first =
                CompletableFuture.supplyAsync(() -> cluster.command("load", "readings", file.toString()));
        while (!first.isDone()
                && cluster.sql("SELECT count(*) FROM readings").at("/rows/0/0").asLong() == 0) {
            Thread.onSpinWait();
        }
        try (var client = TidewaterClient.builder(cluster.nativeAddresses()).build()) {
            client.table("readings")
                    .producer(FileIdentity.producerId(file, List.of()))
                    .close();
        }
        first.join();

        assertThat(cluster.command("load", "readings", file.toString(), "--level", "durable")
                        .out())
                .contains("an earlier run had loaded", "durable");
        assertThat(cluster.command("load", "readings", file.toString()).out()).contains("loaded 0 rows");
        assertThat(cluster.sql("SELECT count(*), count(DISTINCT id), sum(kwh)::BIGINT FROM readings")
                        .get("rows")
                        .toString())
                .isEqualTo("[[%d,%d,%d]]".formatted(rows, rows, rows / 2));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rowsThatARestoreHasLostAreNotCalledDurable(boolean areOfAnEarlierRun) throws IOException {
        String table = "lost_" + areOfAnEarlierRun;
        cluster.sql("CREATE TABLE %s (id BIGINT)".formatted(table));
        Path file = Files.writeString(files.resolve("lost.csv"), "id\n1\n");
        cluster.command(
                "load",
                table,
                Files.writeString(files.resolve("kept.csv"), "id\n0\n").toString(),
                "--level",
                "durable");
        cluster.setStoreFaults("{\"down\": true}");
        if (areOfAnEarlierRun) {
            assertThat(cluster.command("load", table, file.toString()).out()).contains("loaded 1 rows");
        }
        PrintWriter restoresOnceLoaded = new PrintWriter(Writer.nullWriter()) {
            @Override
            public void write(String text, int offset, int length) {
                if (text.contains("loaded")) {
                    loseAllDisks();
                }
            }
        };
        StringWriter err = new StringWriter();
        String directory = cluster.processes().directory().toString();

        int exitCode = Tidewater.run(
                restoresOnceLoaded,
                new PrintWriter(err),
                "load",
                table,
                file.toString(),
                "--level",
                "durable",
                "--dir",
                directory);

        assertThat(exitCode).isEqualTo(1);
        assertThat(err.toString()).contains("is lost");
    }

    private static void loseAllDisks() {
        List<String> nodes = cluster.processes().plan().nodeIds();
        cluster.processes().kill(nodes);
        nodes.forEach(cluster.processes()::wipe);
        try {
            cluster.setStoreFaults("{}");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        cluster.up();
    }

    @Test
    void aFileWithOneBadRowWritesNothing() throws IOException {
        Path file = Files.writeString(files.resolve("bad.csv"), "id\n" + "1\n".repeat(200_000) + "one\n");
        cluster.sql("CREATE TABLE bad (id BIGINT)");

        TestCluster.Result result = cluster.command("load", "bad", file.toString());

        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.err()).contains("line 200002, column id", "Nothing of this file was written");
        assertThat(cluster.sql("SELECT count(*) FROM bad").at("/rows/0/0").asLong())
                .isZero();
    }

    @Test
    void filesThatDifferOnlyInTheirFoldersAreBothLoadedOnce() throws IOException {
        String[] load = {"load", "regions", inFolder("region=north"), inFolder("region=a%2Fb+c"), "--create"};

        assertThat(cluster.command(load).exitCode()).isZero();
        assertThat(cluster.command(load).exitCode()).isZero();

        assertThat(cluster.sql("SELECT region, id FROM regions ORDER BY 1")
                        .get("rows")
                        .toString())
                .isEqualTo("[[\"a/b+c\",7],[\"north\",7]]");
    }

    @Test
    void aFileThatWasLoadedWithoutItsFoldersIsNotDoubled() throws IOException {
        cluster.sql("CREATE TABLE moved (id INT, region TEXT)");
        cluster.command("load", "moved", inFolder("plain"));

        assertThat(cluster.command("load", "moved", inFolder("region=north")).err())
                .contains("was loaded before");
        assertThat(cluster.command("load", "moved", inFolder("run=2")).out()).contains("loaded 0 rows");
    }

    @Test
    void aLoadNamesTheColumnsWhoseNanosecondsItCuts() throws IOException, SQLException {
        Path parquet = files.resolve("fine.parquet");
        try (Connection database = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = database.createStatement()) {
            statement.execute("""
                    COPY (SELECT TIMESTAMP_NS '2027-01-05 10:00:00.123456001' AS fine,
                      TIMESTAMP_NS '2027-01-05 10:00:00.123456' AS whole) TO '%s'""".formatted(parquet));
        }
        Path csv = Files.writeString(
                files.resolve("fine.csv"), "fine,whole\n2027-01-05 10:00:00.1234567,2027-01-05 10:00:00.123456000\n");

        for (Path file : List.of(parquet, csv)) {
            assertThat(cluster.command("load", "fine", file.toString(), "--create")
                            .out())
                    .contains("column fine: times were cut to the microsecond")
                    .doesNotContain("column whole");
        }
    }

    @Test
    void aLoadNamesAColumnWhoseNanosecondsItCannotSee() throws IOException {
        Path file = Files.createDirectory(files.resolve("region=north")).resolve("int96.parquet");
        try (InputStream bytes = requireNonNull(getClass().getResourceAsStream("/parquet/int96.parquet"))) {
            Files.copy(bytes, file);
        }

        assertThat(cluster.command("load", "old_times", file.toString(), "--create", "--skip", "unwanted")
                        .out())
                .contains("column fine: INT96 times were cut to the microsecond, if they were finer")
                .doesNotContain("column unwanted", "column id");
    }

    @Test
    void aLoadNamesTheColumnsWhoseDecimalsItRounds() throws IOException, SQLException {
        Path parquet = files.resolve("amounts.parquet");
        try (Connection database = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = database.createStatement()) {
            statement.execute("""
                    COPY (SELECT 1234567.89 AS lost_real, 12345678901234567.89 AS lost_double, 12345678901234567.89 AS kept,
                      0.1::DECIMAL(20, 20) AS kept_real, 1234567.89::DECIMAL(38, 18) AS kept_double) TO '%s'""".formatted(parquet));
        }
        cluster.command(
                "sql",
                "CREATE TABLE amounts (lost_real REAL, lost_double DOUBLE, kept DECIMAL(20, 2), kept_real REAL, kept_double DOUBLE)");

        assertThat(cluster.command("load", "amounts", parquet.toString()).out())
                .contains("column lost_real: decimals were rounded to the digits of a REAL")
                .contains("column lost_double: decimals were rounded to the digits of a DOUBLE")
                .doesNotContain("column kept");
    }

    private String inFolder(String folder) throws IOException {
        return Files.writeString(Files.createDirectory(files.resolve(folder)).resolve("part.csv"), "id\n7\n")
                .toString();
    }

    @Test
    void aTableIsMadeFromParquetWithItsTypes() throws IOException, SQLException {
        Path file = files.resolve("every [type].parquet");
        String values = """
                SELECT true AS "a ""flag\"\"", 7::INTEGER AS i, 9007199254740993 AS big, 0.1::REAL AS r, 1.234::DOUBLE AS d, 12.30::DECIMAL(20,2) AS m,
                  DATE '2027-01-05' AS day, TIMESTAMP '2027-01-05 10:00:00.000001' AS ts, TIMESTAMPTZ '2027-01-05 10:00:00+02' AS tz,
                  '' AS empty, 'NA' AS word, '\\x00\\xFF'::BLOB AS raw, 'f0e1d2c3-b4a5-9687-7869-5a4b3c2d1e0f'::UUID AS id, NULL::INTEGER AS none""";
        try (Connection database = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = database.createStatement()) {
            statement.execute("COPY (%s) TO '%s'".formatted(values, file));
        }

        TestCluster.Result result = cluster.command("load", "made", file.toString(), "--create");

        assertThat(result.exitCode()).as(result.err()).isZero();
        assertThat(List.of("columns", "rows"))
                .allSatisfy(part -> assertThat(
                                cluster.sql("SELECT * FROM made").get(part).toString())
                        .isEqualTo(cluster.sql(values).get(part).toString()));
    }
}
