package io.tidewater.cli.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.cli.NodeLogs;
import io.tidewater.cli.TestCluster;
import io.tidewater.client.Producer;
import io.tidewater.client.Table;
import io.tidewater.client.TidewaterClient;
import io.tidewater.core.Level;
import io.tidewater.core.PartitionId;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A load writes again only on proof that rows are absent, and succeeds only on proof that they are there. */
@ExtendWith(NodeLogs.class)
class RepeatedLoadTest {
    private static final LoadOptions OPTIONS = new LoadOptions(
            false, Level.REPLICATED, null, null, 0, null, null, null, Set.of(), List.of(), List.of(), false);

    private static TestCluster cluster;
    private static TidewaterClient client;

    @TempDir
    Path files;

    @BeforeAll
    static void start(@TempDir Path directory) {
        cluster = TestCluster.start(directory, 3, Map.of());
        client = TidewaterClient.builder(cluster.nativeAddresses()).build();
    }

    @AfterAll
    static void stop() {
        client.close();
        cluster.close();
    }

    @Test
    void aLookupThatFailsIsNoReasonToWriteAgain() throws IOException {
        cluster.sql("CREATE TABLE unseen (id BIGINT)");
        Path first = write("first.csv", "id\n1\n");
        Path second = write("second.csv", "id\n2\n");
        load("unseen", first, second);
        cluster.sql("DELETE FROM unseen WHERE id = 2");
        cluster.sql("INSERT INTO unseen VALUES (2)");
        PrintWriter silent = new PrintWriter(Writer.nullWriter());
        TidewaterClient reader =
                TidewaterClient.builder(cluster.nativeAddresses()).build();
        RepeatGuard again = new RepeatGuard(reader, cluster.api(), OPTIONS, true, false);
        new Loader(client, "unseen", OPTIONS, again, silent, silent).load(List.of(first));

        reader.close();

        assertThatThrownBy(() -> new Loader(client, "unseen", OPTIONS, again, silent, silent).load(List.of(first)))
                .hasMessageContainingAll("cannot be looked up", "Nothing was added")
                .hasMessageNotContaining("--again");
        assertThat(rowsOf("FROM unseen ORDER BY 1")).isEqualTo("[[1],[2]]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"partitions = 1", "partitions = 1, version = 'v'", "partitions = 64, version = 'v'"})
    void anUpdateIsNotUndone(String options) throws IOException {
        String table = "updated_" + options.length();
        cluster.sql(
                "CREATE TABLE %s (id BIGINT PRIMARY KEY, v BIGINT, tariff TEXT) WITH (%s)".formatted(table, options));
        Path file = write("customers.csv", "id,v,tariff\n1,1,day\n2,1,day\n");
        load(table, file);
        cluster.sql("UPDATE %s SET tariff = 'night' WHERE id = 2".formatted(table));

        assertThat(cluster.command("load", table, file.toString(), "--again").out())
                .contains("loaded 0 rows");
        assertThat(rowsOf("SELECT tariff FROM %s ORDER BY id".formatted(table))).isEqualTo("[[\"day\"],[\"night\"]]");
    }

    @Test
    void rowsThatWereWrittenAnewOrFilledInAreStillThere() throws IOException {
        cluster.sql("CREATE TABLE replaced (id BIGINT)");
        Path file = write("replaced.csv", "id\n1\n2\n");
        load("replaced", file);
        cluster.sql("ALTER TABLE replaced ADD COLUMN site TEXT");
        cluster.sql("INSERT INTO replaced REPLACE WHERE id = 1 SELECT 1, 'north'");

        assertThat(cluster.command("load", "replaced", file.toString(), "--again")
                        .out())
                .contains("loaded 0 rows");
    }

    @ParameterizedTest
    @ValueSource(strings = {"id,v,until\n1,1,\n", "id,v\n1,1\n"})
    void aRowThatLosesToAValueWhereItHasNoneIsNotCalledLoaded(String content) throws IOException {
        String table = "emptied_" + content.length();
        cluster.sql(
                "CREATE TABLE %s (id BIGINT PRIMARY KEY, v BIGINT, until DATE) WITH (version = 'v', partitions = 64)"
                        .formatted(table));
        cluster.sql("INSERT INTO %s VALUES (1, 1, DATE '2027-02-01')".formatted(table));
        Path file = write("paid.csv", content);
        assertThat(PartitionId.ofProducer(FileIdentity.producerId(file, List.of()), 64))
                .isLessThan(63);

        for (int run = 0; run < 2; run++) {
            assertThat(cluster.command("load", table, file.toString()).err()).contains("written but not visible");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"id,wh\n1,5\n", "id,wh\n2,\n", "id\n2\n"})
    void rowsThatDifferOnlyByANullAreNotTakenForAFilesDeletedOnes(String content) throws IOException {
        String table = "nulled_" + content.length();
        cluster.sql("CREATE TABLE %s (id BIGINT) WITH (partitions = 1)".formatted(table));
        cluster.sql("ALTER TABLE %s ADD COLUMN wh BIGINT".formatted(table));
        cluster.sql("INSERT INTO %s VALUES (1, NULL), (2, 7)".formatted(table));
        Path file = write("energy.csv", content);
        load(table, file);
        cluster.sql("DELETE FROM %s WHERE wh = 5 OR (id = 2 AND wh IS NULL)".formatted(table));

        assertThat(cluster.command("load", table, file.toString(), "--again").out())
                .contains("loaded 1 rows");
    }

    @Test
    void eachOfEqualRowsIsLookedFor() throws IOException {
        cluster.sql("CREATE TABLE twins (id BIGINT, note TEXT)");
        // The first and last rows lie in different batches.
        String others = IntStream.range(2, 3_000)
                .mapToObj(id -> id / 2 * 10 + "," + "x".repeat(1_000) + "\n")
                .collect(Collectors.joining());
        Path file = write("twins.csv", "id,note\n1,\n1,\n" + others + "1,\n");
        load("twins", file);
        cluster.sql("INSERT INTO twins REPLACE WHERE id = 1 FROM twins WHERE id = 1");
        assertThat(cluster.command("load", "twins", file.toString(), "--again").out())
                .contains("an earlier run had loaded 3,001");

        cluster.sql("INSERT INTO twins REPLACE WHERE id = 1 FROM twins WHERE id = 1 LIMIT 2");

        assertThat(cluster.command("load", "twins", file.toString()).err()).contains("no longer has 1 of the 3,001");
    }

    @Test
    void aJsonColumnKeepsItsValuesHoweverTheFileSpellsItsName() throws IOException {
        cluster.sql("CREATE TABLE devices (device_tag JSON)");

        load("devices", write("devices.jsonl", "{\"Device Tag\": \"1.20\"}\n{\"Device Tag\": [-0.0]}\n"));

        assertThat(rowsOf("SELECT device_tag::TEXT FROM devices ORDER BY 1"))
                .isEqualTo("[[\"\\\"1.20\\\"\"],[\"[-0.0]\"]]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"id\n1\n", "id\r\n1"})
    void aFileThatHasGrownSinceALoadThatLeftNoMarkerIsRecognised(String before) throws IOException {
        String name = "unmarked_" + before.indexOf('1');
        cluster.sql("CREATE TABLE %s (id BIGINT)".formatted(name));
        Path file = write("today.csv", before);
        try (Producer earlier = client.table(name).producer(FileIdentity.producerId(file, List.of()))) {
            earlier.add(1L);
        }

        assertThat(cluster.command(
                                "load",
                                name,
                                write("today.csv", before + (before.endsWith("\n") ? "2\n" : "\r\n2"))
                                        .toString())
                        .err())
                .contains("has 1 of this one's rows");
        load(name, write("other.csv", "id\n1\n3\n"));
        assertThat(rowsOf("FROM %s ORDER BY 1".formatted(name))).isEqualTo("[[1],[1],[3]]");
    }

    @Test
    void aLongFileThatHasGrownSinceSuchALoadIsRecognisedToo() throws IOException {
        cluster.sql("CREATE TABLE unmarked (id BIGINT)");
        Path file = write("today.csv", "id\n" + "1\n".repeat(300));
        try (Producer earlier = client.table("unmarked").producer(FileIdentity.producerId(file, List.of()))) {
            IntStream.range(0, 300).forEach(_ -> earlier.add(1L));
        }
        write("today.csv", "id\n" + "1\n".repeat(300) + "2\n");

        assertThat(cluster.command("load", "unmarked", file.toString()).err()).contains("has 300 of this one's rows");
    }

    @Test
    void aCopyThatHasTakenTheTablesNameGetsNoFileOrStatementTwice() throws IOException {
        cluster.sql("CREATE TABLE swapped (id BIGINT) WITH (partitions = 1)");
        Path file = write("swapped.csv", "id\n1\n");
        load("swapped", file);
        String[] statement = {"sql", "--producer", "p", "--sequence", "0", "INSERT INTO swapped VALUES (2)"};
        cluster.command(statement);
        cluster.sql("CREATE TABLE swapped_new WITH (partitions = 2) AS SELECT * FROM swapped");
        cluster.sql("DROP TABLE swapped");
        cluster.sql("ALTER TABLE swapped_new RENAME TO swapped");

        // No lookup would find the file's row now.
        cluster.sql("INSERT INTO swapped REPLACE WHERE id IN (1, 10) SELECT 10");

        assertThat(cluster.command("load", "swapped", file.toString()).err()).contains("may be a copy");
        assertThat(cluster.command(
                                "load",
                                "swapped",
                                write("swapped.csv", "id\n1\n5\n").toString())
                        .err())
                .contains("may be a copy");
        write("swapped.csv", "id\n1\n");
        assertThat(cluster.command("load", "swapped", file.toString(), "--allow-missing", "--level", "durable")
                        .out())
                .contains("it is left out", "All rows are durable");
        assertThat(cluster.command(statement).err()).contains("may be a retry");
        load("swapped", file);
        load("swapped", write("swapped.csv", "id\n3\n"), write("other.csv", "id\n1\n4\n"));

        assertThat(rowsOf("FROM swapped ORDER BY 1")).isEqualTo("[[1],[2],[3],[4],[10]]");
    }

    @Test
    void aFileStaysLeftOutOnceTheFormerHolderIsPurgedUntilItIsAskedFor() throws IOException {
        cluster.sql("CREATE TABLE purged (id BIGINT) WITH (partitions = 1)");
        Path file = write("purged.csv", "id\n1\n");
        load("purged", file);
        cluster.sql("ALTER TABLE purged RENAME TO purged_old");
        cluster.sql("CREATE TABLE purged WITH (partitions = 1) AS SELECT * FROM purged_old");
        cluster.command("load", "purged", file.toString(), "--allow-missing");
        cluster.sql("DROP TABLE purged_old PURGE");

        load("purged", file);
        assertThat(rowsOf("FROM purged")).isEqualTo("[[1]]");
        cluster.command("load", "purged", file.toString(), "--again");
        assertThat(rowsOf("FROM purged")).isEqualTo("[[1],[1]]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "PRIMARY KEY"})
    void aTableThatBeganEmptyTakesAllFilesOfItsNamesFormerHolder(String key) throws IOException {
        String name = "nightly_" + key.length();
        Path base = write("base.csv", "id,rate\n1,10\n2,10\n");
        Path more = write("more.csv", key.isEmpty() ? "id,rate\n1,10\n" : "id,rate\n1,99\n");
        for (int night = 0; night < 2; night++) {
            cluster.sql("CREATE TABLE %s (id BIGINT %s, rate BIGINT) WITH (partitions = 1)".formatted(name, key));
            load(name, base, more);
            cluster.sql("ALTER TABLE %s RENAME TO %s_%s".formatted(name, name, night));
        }

        assertThat(rowsOf("FROM %s_1 ORDER BY 1".formatted(name)))
                .isEqualTo(key.isEmpty() ? "[[1,10],[1,10],[2,10]]" : "[[1,99],[2,10]]");
    }

    @Test
    void expectedFailureRowsThatAreCopiedInAfterTheFirstLoadAreNotKnown() throws IOException {
        cluster.sql("CREATE TABLE late (id BIGINT) WITH (partitions = 1)");
        Path file = write("late.csv", "id\n1\n");
        load("late", file);
        cluster.sql("ALTER TABLE late RENAME TO late_old");
        cluster.sql("CREATE TABLE late (id BIGINT) WITH (partitions = 1)");
        load("late", write("new.csv", "id\n2\n"));
        cluster.sql("INSERT INTO late SELECT * FROM late_old");

        load("late", file);

        assertThat(rowsOf("FROM late ORDER BY 1")).isEqualTo("[[1],[1],[2]]");
    }

    @Test
    void aCopyWaitsForTheLoadThatHasClaimedItsContent() throws IOException {
        cluster.sql("CREATE TABLE overlapped (id BIGINT)");
        Table table = client.table("overlapped");
        Path file = write("january.csv", "id\n1\n");
        Path copy = write("january (1).csv", "id\n1\n");
        CompletableFuture<Boolean> isWaiting = new CompletableFuture<>();
        PrintWriter progress = new PrintWriter(Writer.nullWriter()) {
            @Override
            public void write(String text, int offset, int length) {
                if (text.contains("waiting for another load")) {
                    isWaiting.complete(true);
                }
            }
        };
        CompletableFuture<String> second;
        try (Producer first = table.producer(FileIdentity.producerId(file, List.of()))) {
            List<Turn> turns = admit(file, first, table);
            second = CompletableFuture.supplyAsync(() -> {
                try {
                    new Loader(client, "overlapped", OPTIONS, guard(), progress, progress).load(List.of(copy));
                    return "loaded";
                } catch (IOException e) {
                    return String.valueOf(e.getMessage());
                }
            });
            CompletableFuture.anyOf(isWaiting, second).join();
            first.add(1L).join();
            turns.forEach(Turn::end);
        }

        assertThat(second.join()).contains("under another name");
        assertThat(rowsOf("FROM overlapped")).isEqualTo("[[1]]");
    }

    @Test
    void aSilentLoadIsFencedBeforeItsGrownFileIsWritten() throws IOException {
        cluster.sql("CREATE TABLE stalled (id BIGINT)");
        Table table = client.table("stalled");
        Path file = write("today.csv", "id\n1\n");
        Producer stalled = table.producer(FileIdentity.producerId(file, List.of()));
        admit(file, stalled, table).forEach(Turn::abandon);

        load("stalled", write("today.csv", "id\n1\n2\n"));

        stalled.add(1L);
        assertThatThrownBy(stalled::close).isNotNull();
        assertThat(rowsOf("FROM stalled ORDER BY 1")).isEqualTo("[[1],[2]]");
    }

    /** Leaves a load just before its first batch. */
    private static List<Turn> admit(Path file, Producer producer, Table table) throws IOException {
        FileVersion version = FileVersion.of(file);
        ValidatedFile checked =
                new ValidatedFile.Checker(table.schema(), OPTIONS, 0, _ -> {}).check(version, List.of());
        FileIdentity identity =
                new FileIdentity(version, producer.id(), producer.id(), FileIdentity.contentMarkerOf(file, List.of()));
        return guard().admit(checked, identity, producer, 0, table, _ -> {});
    }

    private static RepeatGuard guard() {
        return new RepeatGuard(client, cluster.api(), OPTIONS, false, false);
    }

    private static void load(String table, Path... paths) {
        for (Path file : paths) {
            TestCluster.Result done = cluster.command("load", table, file.toString());
            assertThat(done.exitCode()).as(done.err()).isZero();
        }
    }

    private Path write(String name, String content) throws IOException {
        return Files.writeString(files.resolve(name), content);
    }

    private static String rowsOf(String sql) throws IOException {
        return cluster.sql(sql).get("rows").toString();
    }
}
