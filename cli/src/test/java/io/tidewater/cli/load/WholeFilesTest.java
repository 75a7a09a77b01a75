package io.tidewater.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.cli.NodeLogs;
import io.tidewater.cli.TestCluster;
import io.tidewater.cli.Tidewater;
import io.tidewater.client.Producer;
import io.tidewater.client.Table;
import io.tidewater.client.TidewaterClient;
import io.tidewater.core.Level;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A file is loaded whole and unchanged, or not at all. */
@ExtendWith(NodeLogs.class)
class WholeFilesTest {
    private static final String LONGER_THAN_IS_READ_AHEAD = "pad,v\n" + ("x".repeat(2_000) + ",1\n").repeat(8_000);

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
    void aValueThatOnlyAWriteRefusesIsFoundBeforeAnyRowIsWritten() throws IOException {
        cluster.sql("CREATE TABLE tariffs (until TIMESTAMP)");
        String file =
                write("t.csv", "until\n" + "2027-01-01T00:00:00\n".repeat(50_000) + "9999-12-31T23:59:59-05:00\n");

        assertThat(cluster.command("load", "tariffs", file).err())
                .contains("line 50002, column until", "years 1 to 9999", "Nothing of this file was written");
        assertThat(rowsOf("SELECT count(*) FROM tariffs")).isEqualTo("[[0]]");
    }

    @Test
    void aNarrowFileLoadsIntoAWideTable() throws IOException {
        cluster.sql(IntStream.range(0, 400)
                .mapToObj("c%d BIGINT"::formatted)
                .collect(Collectors.joining(", ", "CREATE TABLE wide (", ")")));

        assertThat(cluster.command("load", "wide", write("w.csv", "c7\n" + "1\n".repeat(20_000)))
                        .err())
                .doesNotContain("Error");
        assertThat(rowsOf("SELECT sum(c7) FROM wide")).isEqualTo("[[20000]]");
    }

    @Test
    void exportedEnergyIsNotTakenForImported() throws IOException {
        cluster.sql("CREATE TABLE energy (id BIGINT, \"A+\" DOUBLE)");

        assertThat(cluster.command("load", "energy", write("e.csv", "id,A-\n1,2.5\n"))
                        .err())
                .contains("has no column 'A-'");
    }

    @Test
    void aNewTableHoldsTheValuesOfAllItsFiles() throws IOException {
        String berlin = write("berlin.csv", "postcode,register,kwh,n\n10115,1.5,1,1\n");
        String dresden = write("dresden.csv", "Postcode,register,kwh,n\n01067,12345678901234567.89,0.5,2\n");

        assertThat(cluster.command("load", "meters", berlin, dresden, "--create")
                        .out())
                .contains("\"kwh\" DOUBLE, \"n\" BIGINT");
        assertThat(rowsOf("FROM meters ORDER BY n"))
                .isEqualTo("[[\"10115\",\"1.5\",1.0,1],[\"01067\",\"12345678901234567.89\",0.5,2]]");
    }

    @Test
    void aLaterFileOfANewTableIsReadAsIfItWereTheFirst() throws IOException {
        String january = write("jan.csv", "meter,kwh\n7,3\n");
        String commas = write("feb.csv", "meter\tkwh\n7\t1,234\n");
        String points = write("mar.csv", "meter,kwh\n7,2.500\n");

        assertThat(cluster.command("load", "months", january, commas, "--create")
                        .err())
                .contains("feb.csv", "'1,234' could be 1234 or 1.234");
        cluster.command("load", "months", january, commas, "--create", "--decimal", "comma");
        cluster.command("load", "pointed", january, points, "--create");

        assertThat(rowsOf("SELECT kwh FROM months ORDER BY 1")).isEqualTo("[[1.234],[3.0]]");
        assertThat(rowsOf("SELECT kwh FROM pointed ORDER BY 1")).isEqualTo("[[2.5],[3.0]]");
    }

    @Test
    void aFileThatWasReadOtherwiseIsNotReportedAsLoaded() throws IOException {
        cluster.sql("CREATE TABLE reread (a INTEGER, b TEXT)");
        String padded = write("padded.csv", "a,b\n1,2\n,\n,\n");
        // Its first batch ends at the same row either way, so only that batch differs.
        String gap = write("gap.csv", "a,b\n1,x\n,\n" + ("2," + "y".repeat(2_000) + "\n").repeat(600));

        for (String file : List.of(padded, gap)) {
            cluster.command("load", "reread", file, "--empty-rows", "skip");
            assertThat(cluster.command("load", "reread", file, "--empty-rows", "keep")
                            .err())
                    .contains("read it otherwise");
            assertThat(cluster.command("load", "reread", file, "--empty-rows", "skip")
                            .out())
                    .contains("loaded 0 rows");
        }
        assertThat(rowsOf("SELECT count(*) FROM reread")).isEqualTo("[[602]]");
    }

    @Test
    void aDifferenceBeforeTheRememberedBatchesIsNoticed() throws IOException {
        cluster.sql("CREATE TABLE forgotten (a INTEGER, b TEXT)");
        String file = longFileWithAnEmptyRow();
        cluster.command("load", "forgotten", file, "--empty-rows", "skip");
        cluster.sql("ALTER TABLE forgotten ALTER COLUMN a TYPE BIGINT");

        assertThat(cluster.command("load", "forgotten", file, "--empty-rows", "keep")
                        .err())
                .contains("read it otherwise");
        assertThat(cluster.command("load", "forgotten", file, "--empty-rows", "skip")
                        .out())
                .contains("an earlier run had loaded 16,386");
        assertThat(rowsOf("SELECT count(*) FROM forgotten")).isEqualTo("[[16386]]");
    }

    /** The table lacks the row of nulls, and nothing is left of that batch to show it. */
    @Test
    void aFileStopsTheLoadIfAnEarlierReleasesBatchesCannotBeCompared() throws IOException {
        cluster.sql("CREATE TABLE untrailed (a INTEGER, b TEXT)");
        String file = longFileWithAnEmptyRow();
        begin("untrailed", file, Long.MAX_VALUE, true);

        assertThat(cluster.command("load", "untrailed", file, "--empty-rows", "keep")
                        .err())
                .contains("too long to compare", "Nothing was added");
        assertThat(rowsOf("SELECT count(*) FROM untrailed")).isEqualTo("[[16386]]");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFileThatWasFinishedUnderOtherColumnsStaysLoaded(boolean isOfAnEarlierRelease) throws IOException {
        String table = "finished_" + isOfAnEarlierRelease;
        cluster.sql("CREATE TABLE %s (id INTEGER, note TEXT)".formatted(table));
        String file = write("f.csv", "id,note\n" + "1,x\n".repeat(100_000));
        begin(table, file, 2, isOfAnEarlierRelease);
        cluster.sql("ALTER TABLE %s RENAME COLUMN note TO remark".formatted(table));

        for (String said : List.of("an earlier run had loaded", "loaded 0 rows")) {
            assertThat(cluster.command("load", table, file, "--skip", "note").out())
                    .contains(said);
        }
        assertThat(rowsOf("SELECT count(*) FROM " + table)).isEqualTo("[[100000]]");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anInterruptedLoadOfParquetGoesOnAsItWasCut(boolean wasAllText) throws IOException, SQLException {
        String table = "recut_" + wasAllText;
        cluster.sql("CREATE TABLE %s (id INTEGER, kwh DOUBLE, note TEXT)".formatted(table));
        String file = parquet(
                "recut.parquet",
                "SELECT i AS id, i / 7 AS kwh, nullif(repeat('ü', i % 90), '') AS note FROM range(40000) t(i)");
        begin(table, file, 2, false, wasAllText);
        cluster.sql("ALTER TABLE %s ALTER COLUMN id TYPE BIGINT".formatted(table));

        assertThat(cluster.command("load", table, file).out())
                .contains("an earlier run had loaded")
                .doesNotContain("loaded 0 rows");
        cluster.sql("ALTER TABLE %s DROP COLUMN note".formatted(table));
        assertThat(cluster.command("load", table, file, "--skip", "note").out()).contains("loaded 0 rows");
        assertThat(rowsOf("SELECT count(*), count(DISTINCT id) FROM %s WHERE kwh = id / 7".formatted(table)))
                .isEqualTo("[[40000,40000]]");
    }

    @Test
    void filesAreLoadedOnceEachAndUpToTheFirstWrongOne() throws IOException, SQLException {
        cluster.sql("CREATE TABLE several (id BIGINT NOT NULL)");
        String first = write("first.csv", "id\n" + "1\n".repeat(100_000));
        String wrong = parquet("wrong.parquet", "SELECT nullif(i, 299999) AS id FROM range(300000) t(i)");

        TestCluster.Result result = cluster.command(
                "load", "several", first, first, write("second.csv", "id\n2\n"), wrong, write("last.csv", "id\n3\n"));

        assertThat(result.out())
                .containsSubsequence("loaded 100,000 rows", "loaded 0 rows", "second.csv: loaded 1 rows");
        assertThat(result.err()).contains("wrong.parquet: row 300000, column id: a value is required");
        assertThat(rowsOf("SELECT count(*), max(id) FROM several")).isEqualTo("[[100001,2]]");
    }

    @Test
    void floatsThatAnEarlierReleaseLoadedByTheirSpellingStayLoaded() throws IOException, SQLException {
        cluster.sql("CREATE TABLE spelled (v DOUBLE)");
        String file = parquet("spelled.parquet", "SELECT unnest([0.1, pow(2, 30)])::REAL AS v");
        begin("spelled", file, 1, true);

        assertThat(cluster.command("load", "spelled", file).out()).contains("an earlier run had loaded 2");
        assertThat(rowsOf("SELECT min(v) FROM spelled")).isEqualTo("[[0.1]]");
    }

    @Test
    void aLoadedFileStaysLoadedWhenTheTableGainsItsFoldersColumn() throws IOException {
        cluster.sql("CREATE TABLE regions (id INTEGER)");
        Files.createDirectory(files.resolve("region=north"));
        String file = write("region=north/part.csv", "id\n1\n");
        cluster.command("load", "regions", file);
        cluster.sql("ALTER TABLE regions ADD COLUMN region TEXT");

        assertThat(cluster.command("load", "regions", file).out()).contains("an earlier run had loaded 1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"DELETE", "ERASE"})
    void rowsThatWereRemovedAreNotReportedAsLoaded(String verb) throws IOException {
        String table = "thinned_" + verb;
        cluster.sql("CREATE TABLE %s (id INTEGER)".formatted(table));
        String file = write("thinned.csv", "id\n1\n2\n");
        cluster.command("load", table, file);
        cluster.sql("%s FROM %s WHERE id = 2".formatted(verb, table));

        assertThat(cluster.command("load", table, file).err()).contains("no longer has 1 of the 2", "--again");
        assertThat(cluster.command("load", table, file, "--allow-missing").out())
                .contains("no longer has 1 of the 2");
        assertThat(rowsOf("FROM " + table)).isEqualTo("[[1]]");

        cluster.sql("%s FROM %s WHERE id = 1".formatted(verb, table));
        assertThat(cluster.command("load", table, file, "--again").out()).contains("loaded 2 rows");
        assertThat(cluster.command("load", table, file, "--again").out()).contains("loaded 0 rows");
        assertThat(rowsOf("FROM %s ORDER BY 1".formatted(table))).isEqualTo("[[1],[2]]");
    }

    @Test
    void anInterruptedLoadOfAnyTypeGoesOnAfterADeleteOfOtherRows() throws IOException {
        cluster.sql(
                "CREATE TABLE typed (id BIGINT, b BOOLEAN, r REAL, d DOUBLE, m DECIMAL(38,20), day DATE, ts TIMESTAMP,"
                        + " tz TIMESTAMPTZ, t TEXT, raw BLOB, u UUID, nothing TEXT)");
        String file = write(
                "typed.csv",
                "id,b,r,d,m,day,ts,tz,t,raw,u,nothing\n1,,,NaN,,,,,,,,\n"
                        + ("2,true,0.1,1e-300,123456789012345678.12345678901234567891,2027-01-05,2027-01-05 10:00:00.000001,"
                                        + "2027-01-05 10:00:00+02,it's,AP8=,f0e1d2c3-b4a5-9687-7869-5a4b3c2d1e0f,\n")
                                .repeat(5_000));
        begin("typed", file, 1, false);
        cluster.sql("INSERT INTO typed (id) VALUES (3)");
        cluster.sql("DELETE FROM typed WHERE id = 3");

        TestCluster.Result again = cluster.command("load", "typed", file);

        assertThat(again.exitCode()).as(again.err()).isZero();
        assertThat(rowsOf("SELECT count(*) FROM typed")).isEqualTo("[[5001]]");
    }

    @Test
    void anotherFileOfALoadedNameIsAddedOnlyIfItsRowsAreNew() throws IOException {
        cluster.sql("CREATE TABLE exports (id BIGINT)");
        cluster.command("load", "exports", write("export.csv", "id\n1\n2\n"));

        for (String changed : List.of("id\n1\n2\n3\n", "id\n0\n2\n", "id\n1\n" + "7\n".repeat(70_000))) {
            assertThat(cluster.command("load", "exports", write("export.csv", changed))
                            .err())
                    .contains("of this one's rows already", "--again");
        }
        assertThat(cluster.command("load", "exports", write("export.csv", "id\n3\n"))
                        .exitCode())
                .isZero();
        cluster.command("load", "exports", write("export.csv", "id\n3\n4\n"), "--again");

        assertThat(rowsOf("FROM exports ORDER BY 1")).isEqualTo("[[1],[2],[3],[3],[4]]");
    }

    @Test
    void aLoadedFileIsRecognisedUnderAnotherName() throws IOException {
        cluster.sql("CREATE TABLE copies (id BIGINT)");
        String first = write("march.csv", "id\n1\n2\n");
        String copy = write("march (1).csv", "id\n1\n2\n");

        assertThat(cluster.command("load", "copies", first, copy).err())
                .contains("march (1).csv", "under another name", "2 of this one's rows already", "--again");
        assertThat(cluster.command("load", "copies", copy).err()).contains("under another name");
        assertThat(rowsOf("FROM copies ORDER BY 1")).isEqualTo("[[1],[2]]");

        cluster.sql("DELETE FROM copies WHERE id < 3");
        assertThat(cluster.command("load", "copies", copy).out()).contains("loaded 2 rows");
        cluster.command("load", "copies", write("march (2).csv", "id\n1\n2\n"), "--again");
        assertThat(rowsOf("FROM copies ORDER BY 1")).isEqualTo("[[1],[1],[2],[2]]");
    }

    @Test
    void aGrownFileIsRecognisedAfterItsTableWasAltered() throws IOException {
        cluster.sql("CREATE TABLE altered (id BIGINT, kw REAL)");
        String file = write("altered.csv", "id,kw,b\n1,0.1,x\n");
        cluster.command("load", "altered", file, "--skip", "b");
        cluster.sql("ALTER TABLE altered ALTER COLUMN kw TYPE DOUBLE");
        cluster.sql("ALTER TABLE altered ADD COLUMN b TEXT");

        assertThat(cluster.command("load", "altered", file, "--skip", "b").out())
                .contains("loaded 0 rows");
        assertThat(cluster.command("load", "altered", write("altered.csv", "id,kw,b\n1,0.1,x\n2,0.7,y\n"))
                        .err())
                .contains("has 1 of this one's rows");
    }

    @Test
    void rowsThatLoseToADeletedKeyAreNotReportedAsLoaded() throws IOException {
        cluster.sql("CREATE TABLE restated (id BIGINT PRIMARY KEY, wh BIGINT, v BIGINT) WITH (version = 'v')");
        String first = write("first.csv", "id,wh,v\n1,5,1\n2,5,1\n2,6,1\n2,7,2\n");
        TestCluster.Result loaded =
                cluster.command("load", "restated", first, first, write("same.csv", "id,wh,v\n1,5,1\n"));
        assertThat(loaded.exitCode()).as(loaded.err()).isZero();
        cluster.sql("DELETE FROM restated WHERE id = 1");

        assertThat(cluster.command("load", "restated", write("first.csv", "id,wh,v\n1,9,1\n3,9,1\n"))
                        .err())
                .contains("1 of its 2 rows are written but not visible", "higher v");
        assertThat(cluster.command("load", "restated", write("first.csv", "id,wh,v\n1,9,2\n"))
                        .exitCode())
                .isZero();
    }

    @Test
    void aGzipFileThatIsCutOffBetweenItsMembersIsRefused() throws IOException {
        cluster.sql("CREATE TABLE zipped (id BIGINT)");
        ByteArrayOutputStream member = new ByteArrayOutputStream();
        try (OutputStream out = new GZIPOutputStream(member)) {
            out.write("id\n1\n".getBytes(UTF_8));
        }
        member.write(member.toByteArray(), 0, 5);
        Path file = Files.write(files.resolve("z.csv.gz"), member.toByteArray());

        assertThat(cluster.command("load", "zipped", file.toString()).err())
                .contains("Nothing of this file was written")
                .doesNotContain("null");
    }

    @Test
    void aLoadDoesNotGoOnFromBatchesThatWereCutOtherwise() throws IOException {
        cluster.sql("CREATE TABLE resumed (id BIGINT)");
        String file = write("r.csv", "id\n" + "1\n".repeat(50_000));
        try (TidewaterClient client =
                TidewaterClient.builder(cluster.nativeAddresses()).build()) {
            Table table = client.table("resumed");
            try (Producer earlier = table.producer(FileIdentity.producerId(Path.of(file), List.of()))) {
                BatchBuilder all = table.newBatch();
                IntStream.range(0, 50_000).forEach(_ -> all.addRow(1L));
                earlier.send(all.buildForWrite());
            }
        }

        assertThat(cluster.command("load", "resumed", file).err()).contains("read it otherwise");
        assertThat(rowsOf("SELECT count(*) FROM resumed")).isEqualTo("[[50000]]");
    }

    @Test
    void anInterruptedLoadIsFinishedAfterAWidening() throws IOException {
        cluster.sql("CREATE TABLE widened (id INTEGER)");
        Path file = Path.of(write("i.csv", "id\n" + "1\n".repeat(50_000)));
        LoadOptions options = new LoadOptions(
                false, Level.REPLICATED, null, null, 0, null, null, null, Set.of(), List.of(), List.of(), false);
        try (TidewaterClient client =
                        TidewaterClient.builder(cluster.nativeAddresses()).build();
                RecordReader records = RecordReader.open(file, options, null)) {
            Table table = client.table("widened");
            try (Producer killed = table.producer(FileIdentity.producerId(file, List.of()))) {
                BatchBuilder first = table.newBatch();
                IntStream.range(0, records.nextChunk().size()).forEach(_ -> first.addRow(1));
                killed.send(first.buildForWrite());
            }
        }
        cluster.sql("ALTER TABLE widened ALTER COLUMN id TYPE BIGINT");

        assertThat(cluster.command("load", "widened", file.toString()).out()).contains("an earlier run had loaded");
        assertThat(rowsOf("SELECT count(*) FROM widened")).isEqualTo("[[50000]]");
    }

    @Test
    void anEarlyDateInTheOldCalendarIsRefused() throws IOException, SQLException {
        cluster.sql("CREATE TABLE founded (day DATE, days TEXT)");
        String old = "(KV_METADATA {'org.apache.spark.legacyDateTime': ''})";

        for (String early : List.of("DATE '1500-01-01' AS day", "[DATE '1500-01-01'] AS days")) {
            assertThat(cluster.command("load", "founded", parquet("early.parquet", "SELECT " + early, old))
                            .err())
                    .contains("old calendar");
        }
        cluster.command("load", "founded", parquet("late.parquet", "SELECT DATE '2027-01-05' AS day", old));

        assertThat(rowsOf("SELECT day FROM founded")).isEqualTo("[[\"2027-01-05\"]]");
    }

    @Test
    void aDeclaredTypeMustKeepTheValuesOfLaterFiles() throws IOException, SQLException {
        String first = parquet("first.parquet", "SELECT 10115 AS code, 1.5::REAL AS kwh");

        for (String later : List.of("code\n01067\n", "kwh\n1234567.891234\n")) {
            assertThat(cluster.command("load", "declared", first, write("later.csv", later), "--create")
                            .err())
                    .contains("could change the values of a later file");
        }
        assertThat(cluster.command("load", "declared", first, write("later.csv", "code\n7\n"), "--create")
                        .exitCode())
                .isZero();
    }

    @Test
    void laterParquetIntegersGoIntoADoubleUnlessItWouldRoundThem() throws IOException, SQLException {
        String gaps = parquet("gaps.parquet", "SELECT 420::DOUBLE AS wh");
        String small = parquet("small.parquet", "SELECT 421::BIGINT AS wh");
        String large = parquet("large.parquet", "SELECT 9007199254740993 AS wh");

        assertThat(cluster.command("load", "floats", gaps, write("l.csv", "wh\n9007199254740993\n"), "--create")
                        .err())
                .contains("could change the values of a later file");
        assertThat(cluster.command("load", "floats", gaps, small, large, "--create")
                        .err())
                .contains("9007199254740993 does not fit in DOUBLE");
        assertThat(rowsOf("FROM floats ORDER BY 1")).isEqualTo("[[420.0],[421.0]]");
    }

    @Test
    void aColumnThatAnotherFileMakesTextStillProvesItsFilesSpelling() throws IOException {
        String words = write("words.csv", "began,ended,kwh,peak\n2026-11-20,open,0.5,high\n");
        String dots = write("dots.csv", "began,ended\n01.02.2027,12.31.2027\n");
        String slashes = write("slashes.csv", "began\tended\tkwh\tpeak\n01/03/2027\t12/31/2027\t1,234\t2,5\n");

        for (int run = 0; run < 2; run++) {
            assertThat(cluster.command("load", "proof_later", words, dots, slashes, "--create")
                            .exitCode())
                    .isZero();
            assertThat(cluster.command("load", "proof_first", slashes, dots, words, "--create")
                            .exitCode())
                    .isZero();
        }

        for (String table : List.of("proof_later", "proof_first")) {
            assertThat(rowsOf("SELECT began, kwh FROM %s ORDER BY 1".formatted(table)))
                    .isEqualTo("[[\"2026-11-20\",0.5],[\"2027-01-02\",null],[\"2027-01-03\",1.234]]");
        }
    }

    @Test
    void aLoadedFileStaysLoadedWhenTheTableLosesItsColumns() throws IOException {
        cluster.sql("CREATE TABLE slimmed (id INTEGER, note TEXT, kwh DOUBLE, site TEXT)");
        Files.createDirectory(files.resolve("site=north"));
        String old = write("site=north/old.csv", "id;note;kwh\n1;x;0,5\n;;\n");
        String fresh = write("site=north/new.csv", "id;note;kwh\n2;y;1,5\n");
        cluster.command("load", "slimmed", old);

        cluster.sql("ALTER TABLE slimmed DROP COLUMN site");
        assertThat(cluster.command("load", "slimmed", old).out()).contains("an earlier run had loaded 1");
        cluster.sql("ALTER TABLE slimmed DROP COLUMN note");
        cluster.sql("ALTER TABLE slimmed RENAME COLUMN kwh TO energy");
        for (int run = 0; run < 2; run++) {
            assertThat(cluster.command("load", "slimmed", old, fresh, "--skip", "note", "--skip", "kwh")
                            .exitCode())
                    .isZero();
        }

        assertThat(cluster.command("load", "slimmed", old, "--skip", "note", "--skip", "kwh", "--empty-rows", "keep")
                        .err())
                .contains("read it otherwise");
        assertThat(rowsOf("FROM slimmed ORDER BY 1")).isEqualTo("[[1,0.5],[2,null]]");
    }

    @Test
    void ofTwoFilesWithOneKeyTheLaterWins() throws IOException {
        cluster.sql("CREATE TABLE ordered (id BIGINT PRIMARY KEY, tariff TEXT) WITH (partitions = 1)");
        String register = write(
                "register.csv",
                IntStream.rangeClosed(1, 10_000)
                        .mapToObj(id -> id + "," + "flat".repeat(500) + "\n")
                        .collect(Collectors.joining("", "id,tariff\n", "")));

        cluster.command("load", "ordered", register, write("changes.csv", "id,tariff\n10000,night\n"));

        assertThat(rowsOf("SELECT tariff[1:5] FROM ordered WHERE id = 10000")).isEqualTo("[[\"night\"]]");
    }

    /** The statement is printed between the file's check and its sending. */
    @Test
    void aFileThatIsReplacedAfterItsCheckAddsNothing() throws IOException {
        String file = write("swapped.csv", "id\n1\n");
        Path newer = Path.of(write("newer.csv", "id\n2\n"));
        Files.setLastModifiedTime(newer, Files.getLastModifiedTime(Path.of(file)));
        PrintWriter replaces = new PrintWriter(Writer.nullWriter()) {
            @Override
            public void write(String text, int offset, int length) {
                if (text.startsWith("CREATE TABLE")) {
                    Uncheck.run(() -> Files.move(newer, Path.of(file), StandardCopyOption.ATOMIC_MOVE));
                }
            }
        };
        StringWriter err = new StringWriter();
        String directory = cluster.processes().directory().toString();

        Tidewater.run(replaces, new PrintWriter(err), "load", "swapped", file, "--create", "--dir", directory);

        assertThat(err.toString()).contains("changed after its check", "Nothing was added");
        cluster.command("load", "swapped", file);
        assertThat(rowsOf("FROM swapped")).isEqualTo("[[2]]");
    }

    @Test
    void aFileThatIsEditedWhileItIsSentAddsOnlyCheckedRows() throws IOException {
        cluster.sql("CREATE TABLE edited (pad TEXT, v INTEGER)");
        Path file = Path.of(write("edited.csv", LONGER_THAN_IS_READ_AHEAD));

        assertThatThrownBy(() -> sendAndOverwrite("edited", file, Files.size(file) - 2, "2"))
                .hasMessageContainingAll("changed while it was being loaded", "of its 8,000 rows were sent");

        assertThat(rowsOf("SELECT max(v) FROM edited")).isEqualTo("[[1]]");
        cluster.command("load", "edited", write("edited.csv", LONGER_THAN_IS_READ_AHEAD));
        assertThat(rowsOf("SELECT sum(v) FROM edited")).isEqualTo("[[8000]]");
    }

    @Test
    void aFileThatGrowsWhileItIsSentIsLoadedAsItWasChecked() throws IOException {
        cluster.sql("CREATE TABLE grown (pad TEXT, v INTEGER)");
        Path file = Path.of(write("grown.csv", LONGER_THAN_IS_READ_AHEAD));

        sendAndOverwrite("grown", file, Files.size(file), "x,2\n");

        assertThat(rowsOf("SELECT sum(v) FROM grown")).isEqualTo("[[8000]]");
    }

    /** Sends a file that is too large to keep, and writes into it after its first batch. */
    private static void sendAndOverwrite(String name, Path file, long position, String text) throws IOException {
        LoadOptions options = new LoadOptions(
                false, Level.REPLICATED, null, null, 0, null, null, null, Set.of(), List.of(), List.of(), false);
        try (TidewaterClient client =
                        TidewaterClient.builder(cluster.nativeAddresses()).build();
                FileChannel bytes = FileChannel.open(file, StandardOpenOption.WRITE)) {
            Table table = client.table(name);
            ValidatedFile checked = new ValidatedFile.Checker(table.schema(), options, 0, _ -> {})
                    .check(FileVersion.of(file), List.of());
            try (Producer producer = table.producer(FileIdentity.producerId(file, List.of()))) {
                new FileSender(checked, table, producer, options)
                        .send(_ -> Uncheck.run(() -> bytes.write(UTF_8.encode(text), position)));
            }
        }
    }

    @Test
    void aLoadedFileStaysLoadedWhenARequiredColumnIsRenamed() throws IOException, SQLException {
        cluster.sql("CREATE TABLE rekeyed (id BIGINT PRIMARY KEY, wh BIGINT) WITH (partitions = 1)");
        Files.createDirectory(files.resolve("id=4"));
        String csv = write("old.csv", "id,wh\n1,5\n");
        String json = write("old.jsonl", "{\"id\": 2}");
        String parquet = parquet("old.parquet", "SELECT 3 AS id, 5 AS wh");
        String inFolder = write("id=4/old.csv", "wh\n5\n");
        cluster.command("load", "rekeyed", csv, json, parquet, inFolder);
        cluster.sql("ALTER TABLE rekeyed RENAME COLUMN id TO meter");

        TestCluster.Result again = cluster.command(
                "load", "rekeyed", csv, json, parquet, inFolder, write("new.csv", "meter,wh\n5,5\n"), "--skip", "id");

        assertThat(again.exitCode()).as(again.err()).isZero();
        assertThat(cluster.command("load", "rekeyed", write("late.csv", "id,wh\n6,5\n"), "--skip", "id")
                        .err())
                .contains("column meter: a value is required");
        assertThat(rowsOf("SELECT meter FROM rekeyed ORDER BY 1")).isEqualTo("[[1],[2],[3],[4],[5]]");
    }

    @Test
    void aPartOfAFileIsNotTakenForAllWhenARequiredColumnIsRenamed() throws IOException {
        cluster.sql("CREATE TABLE halted (id BIGINT NOT NULL, wh BIGINT)");
        String file = write("half.csv", "id,wh\n" + "1,5\n".repeat(50_000));
        begin("halted", file, 1, false);
        cluster.sql("ALTER TABLE halted RENAME COLUMN id TO meter");

        assertThat(cluster.command("load", "halted", file, "--skip", "id").err())
                .contains("of its 50,000 rows", "column meter");

        cluster.sql("ALTER TABLE halted RENAME COLUMN meter TO id");
        cluster.command("load", "halted", file);
        assertThat(rowsOf("SELECT count(*) FROM halted")).isEqualTo("[[50000]]");
    }

    @Test
    void aTableIsMadeFromMoreFilesThanTheHeapHolds() throws Exception {
        List<String> parts = new ArrayList<>();
        for (int number = 0; number < 80; number++) {
            parts.add(parquet(
                    number + ".parquet", "SELECT " + number + " AS id, repeat('x', 1000) AS pad FROM range(1100)"));
        }

        createOnSmallHeap("parts", "--skip=pad", parts);

        assertThat(rowsOf("SELECT count(*) FROM parts")).isEqualTo("[[88000]]");
    }

    @Test
    void aParquetFileLoadsAlthoughTheHeapCannotHoldOneOfDuckDbsChunks() throws Exception {
        String file = parquet("pages.parquet", "SELECT 1 AS id, repeat('x', 70000) AS page FROM range(2000)");

        createOnSmallHeap("pages", "--skip=id", List.of(file));

        assertThat(rowsOf("SELECT count(*) FROM pages")).isEqualTo("[[2000]]");
    }

    private void createOnSmallHeap(String table, String option, List<String> paths) throws Exception {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@src/main/resources/jvm.options",
                "-Xmx128m",
                "-XX:ActiveProcessorCount=4",
                "-cp",
                System.getProperty("java.class.path"),
                Tidewater.class.getName(),
                "load",
                "--create",
                option,
                "--dir=" + cluster.processes().directory(),
                table));
        command.addAll(paths);
        Process load = new ProcessBuilder(command).redirectErrorStream(true).start();
        String printed = new String(load.getInputStream().readAllBytes(), UTF_8);
        assertThat(load.waitFor()).as(printed).isZero();
    }

    /** Its first batch ends at the same row whether that row is kept or not, and 32 more follow. */
    private String longFileWithAnEmptyRow() throws IOException {
        return write("long.csv", "a,b\n1,x\n,\n" + ("2," + "y".repeat(2_000) + "\n").repeat(512 * 32 + 1));
    }

    /** Leaves what a load does that skips empty rows, and is killed after some batches. */
    private static void begin(String name, String path, long batches, boolean isOfAnEarlierRelease) throws IOException {
        begin(name, path, batches, isOfAnEarlierRelease, isOfAnEarlierRelease);
    }

    private static void begin(String name, String path, long batches, boolean isOfAnEarlierRelease, boolean isAllText)
            throws IOException {
        Path file = Path.of(path);
        LoadOptions options = new LoadOptions(
                false, Level.REPLICATED, null, null, 0, null, null, false, Set.of(), List.of(), List.of(), false);
        try (TidewaterClient client =
                TidewaterClient.builder(cluster.nativeAddresses()).build()) {
            Table table = client.table(name);
            try (RecordReader surveyed = RecordReader.open(file, options, table.schema());
                    RecordReader records = RecordReader.open(file, options, table.schema(), isAllText);
                    Producer killed = table.producer(FileIdentity.producerId(file, List.of()))) {
                Survey.Findings found = Survey.of(surveyed, table.schema(), options, null, _ -> {})
                        .findings(List.of());
                Conversion conversion = new Conversion(table.schema(), found.readings(), options, isOfAnEarlierRelease);
                PrefixDigest digest = PrefixDigest.EMPTY;
                for (ColumnBatch batch : Chunks.of(records)
                        .limit(batches)
                        .map(conversion::toBatch)
                        .toList()) {
                    digest = digest.followedBy(batch);
                    killed.send(batch, isOfAnEarlierRelease ? "" : digest.bookmark());
                }
            }
        }
    }

    private String parquet(String name, String select) throws SQLException {
        return parquet(name, select, "");
    }

    private String parquet(String name, String select, String options) throws SQLException {
        String file = files.resolve(name).toString();
        try (Connection database = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = database.createStatement()) {
            statement.execute("COPY (%s) TO '%s' %s".formatted(select, file, options));
        }
        return file;
    }

    private String write(String name, String content) throws IOException {
        return Files.writeString(files.resolve(name), content).toString();
    }

    private static String rowsOf(String sql) throws IOException {
        return cluster.sql(sql).get("rows").toString();
    }
}
