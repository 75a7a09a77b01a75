package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.client.Producer;
import io.tidewater.client.Query;
import io.tidewater.client.Table;
import io.tidewater.client.TidewaterClient;
import io.tidewater.core.KafkaMarkers;
import java.nio.charset.StandardCharsets;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/** Which table and which row wins when writes follow a swap of names, or one another. */
class StaleWritesTest extends PostgresFixture {
    @Test
    void aWriteWithATableIdFollowsARenameAndIsRefusedWhileAnotherTableHasTheName() throws SQLException {
        run("CREATE TABLE h (n BIGINT) WITH (partitions = 2); CREATE TABLE h_new (n BIGINT) WITH (partitions = 1)");
        String id =
                run("SELECT table_id::TEXT FROM system.tables WHERE name = 'h'").getFirst();
        String sequence = "table_id=" + id + "&producer=p&sequence=";
        run("ALTER TABLE h RENAME TO h_old");
        cluster.write(0, "h", sequence + 0, "{\"n\":0}").ok();
        run("ALTER TABLE h_new RENAME TO h");

        for (int node = 0; node < InProcessCluster.NODES; node++) {
            cluster.write(node, "h", sequence + 1, "{\"n\":1}").error(404, "NOT_FOUND");
            cluster.write(node, "h", "table_id=" + id, "{\"n\":1}").error(404, "NOT_FOUND");
            assertThat(cluster.write(node, "h", sequence + 0, "{\"n\":0}").ok().get("duplicate"))
                    .hasToString("true");
        }
        assertThat(cluster.post(1, "/v1/tables/h/status", Map.of("table_id", id, "producer", "p", "sequence", 0))
                        .ok()
                        .get("state")
                        .asText())
                .isEqualTo("written");
        cluster.write(1, "h_old", sequence + 1, "{\"n\":2}").ok();

        run("ALTER TABLE h RENAME TO h_new; ALTER TABLE h_old RENAME TO h");
        cluster.write(2, "h", sequence + 2, "{\"n\":3}").ok();
        assertThat(run("SELECT n FROM h ORDER BY n")).containsExactly("0", "2", "3");
    }

    @Test
    void aStatementWithASequenceStaysWithItsTableThroughASwap() throws SQLException {
        run("CREATE TABLE s (n BIGINT) WITH (partitions = 1); CREATE TABLE s_new (n BIGINT) WITH (partitions = 1)");
        run("INSERT INTO s VALUES (1), (2)");
        run("INSERT INTO s_new VALUES (7), (8), (9)");
        String id = cluster.post(0, "/v1/sql", Map.of("sql", "SHOW TARGET OF DELETE FROM s"))
                .ok()
                .at("/rows/0/1")
                .asText();
        BiFunction<String, Integer, Map<String, Object>> once =
                (sql, sequence) -> Map.of("sql", sql, "producer", "p", "sequence", sequence, "table_id", id);
        cluster.post(0, "/v1/sql", once.apply("DELETE FROM s", 0)).ok();
        cluster.post(0, "/v1/sql", once.apply("INSERT INTO s VALUES (3)", 1)).ok();
        run("ALTER TABLE s RENAME TO s_old; ALTER TABLE s_new RENAME TO s");

        assertThat(cluster.post(1, "/v1/sql", once.apply("DELETE FROM s", 0))
                        .ok()
                        .get("rows"))
                .hasToString("2");
        assertThat(cluster.post(2, "/v1/sql", once.apply("INSERT INTO s VALUES (3)", 1))
                        .ok()
                        .get("rows"))
                .hasToString("1");
        cluster.post(1, "/v1/sql", once.apply("DELETE FROM s", 2)).error(404, "NOT_FOUND");
        try (TidewaterClient client = cluster.client().build()) {
            Query retry = Query.of("DELETE FROM s").once("p", 0).onTable(Long.parseLong(id));
            assertThat(client.query(retry).toList().getFirst().getLong("rows")).isEqualTo(2);
            client.query(Query.of("DELETE FROM s WHERE n = $1", 9).once("q", 0));
        }
        assertThat(run("SELECT n FROM s ORDER BY n")).containsExactly("7", "8");
        assertThat(run("SELECT n FROM s_old")).containsExactly("3");
    }

    @Test
    void aJavaProducerFollowsARenameAndStopsOnceAnotherTableHasTheName() throws SQLException {
        run("CREATE TABLE j (n BIGINT) WITH (partitions = 2)");
        try (TidewaterClient client = cluster.client().build()) {
            Table table = client.table("j");
            Producer producer = table.producer("p");
            run("ALTER TABLE j RENAME TO j_old");
            producer.send(table.newBatch().addRow(0L).build()).join();
            run("CREATE TABLE j (n BIGINT) WITH (partitions = 1)");

            assertThatThrownBy(producer.send(table.newBatch().addRow(1L).build())::join)
                    .hasMessageContaining("Another table now has the name j");
            assertThatThrownBy(producer::close).hasMessageContaining("Another table");
            assertThat(table.status("p", 0).join().written()).isTrue();
            try (Producer byNewName = client.table("j_old").producer("p")) {
                byNewName.add(2L);
            }
        }
        assertThat(run("SELECT n FROM j_old ORDER BY n")).containsExactly("0", "2");
    }

    @Test
    void aProducerThatHasFollowedARenameStopsOnceAnotherTableHasThatName() throws SQLException {
        run("CREATE TABLE opened (n BIGINT) WITH (partitions = 1)");
        try (TidewaterClient client = cluster.client().build()) {
            Table table = client.table("opened");
            Producer producer = table.producer("p");
            run("ALTER TABLE opened RENAME TO later; ALTER TABLE later RENAME TO retired");
            producer.add(0L).join();
            run("CREATE TABLE later (n BIGINT) WITH (partitions = 1)");

            assertThatThrownBy(producer.add(1L)::join).hasMessageContaining("Another table now has the name later");
            assertThatThrownBy(producer::close).hasMessageContaining("Another table");
            cluster.write(0, "opened", "table_id=" + table.id(), "{\"n\":1}").error(404, "NOT_FOUND");
            cluster.write(0, "retired", "table_id=" + table.id(), "{\"n\":2}").ok();
        }
        assertThat(run("SELECT n FROM retired ORDER BY n")).containsExactly("0", "2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"ALTER TABLE %1$s RENAME TO %1$s_old", "DROP TABLE %s"})
    void aBatchThatAFormerHolderOfTheNameHasSeenIsRefusedWithoutATableId(String retire) throws SQLException {
        String name = "b" + retire.length();
        run("CREATE TABLE %s (n BIGINT) WITH (partitions = 1)".formatted(name));
        cluster.write(0, name, "producer=p&sequence=0", "{\"n\":0}").ok();
        cluster.write(0, name, "producer=p&sequence=1", "{\"n\":1}").ok();
        cluster.write(0, name, "producer=q&sequence=0", "{\"n\":2}").ok();
        run("CREATE TABLE %1$s_new WITH (partitions = 2) AS SELECT * FROM %1$s".formatted(name));
        run(retire.formatted(name));
        run("ALTER TABLE %1$s_new RENAME TO %1$s".formatted(name));

        cluster.write(1, name, "producer=p&sequence=0", "{\"n\":0}").error(400, "INVALID_REQUEST");
        cluster.write(1, name, "producer=p&sequence=1", "{\"n\":1}").error(400, "INVALID_REQUEST");
        cluster.write(1, name, "producer=p&sequence=2", "{\"n\":3}").error(409, "SEQUENCE_GAP");
        cluster.write(1, name, "producer=p&sequence=0", "{\"n\":3}").ok();
        String id = run("SELECT table_id::TEXT FROM system.tables WHERE name = '%s'".formatted(name))
                .getFirst();
        cluster.write(2, name, "producer=q&sequence=0&table_id=" + id, "{\"n\":2}")
                .ok();
        cluster.write(2, name, "producer=q&sequence=0", "{\"n\":2}").ok();

        assertThat(run("SELECT n FROM %s ORDER BY n".formatted(name))).containsExactly("0", "1", "2", "2", "3");
    }

    /** A retry and the next run of a job that makes its table anew have the same bytes. */
    @Test
    void aStatementThatAFormerHolderOfTheNameHasSeenIsRefusedWithoutATableId() throws SQLException {
        BiFunction<Integer, Integer, Map<String, Object>> insert = (sequence, value) ->
                Map.of("sql", "INSERT INTO night VALUES (%s)".formatted(value), "producer", "p", "sequence", sequence);
        String create = "CREATE TABLE night (n BIGINT) WITH (partitions = 1)";
        run(create);
        cluster.post(0, "/v1/sql", insert.apply(0, 1)).ok();
        run("DROP TABLE night; " + create);
        cluster.post(0, "/v1/sql", insert.apply(0, 1)).ok();
        cluster.post(0, "/v1/sql", insert.apply(1, 2)).ok();
        run("ALTER TABLE night RENAME TO last_night; " + create);

        cluster.post(1, "/v1/sql", insert.apply(0, 1)).error(400, "INVALID_REQUEST");
        cluster.post(1, "/v1/sql", insert.apply(1, 2)).error(400, "INVALID_REQUEST");
        cluster.post(1, "/v1/sql", insert.apply(0, 3)).ok();
        cluster.post(1, "/v1/sql", insert.apply(1, 2)).ok();

        assertThat(run("SELECT n FROM night ORDER BY n")).containsExactly("2", "3");
    }

    /** It sends the ID that it has just looked up, as the next run of a job that makes its table anew must. */
    @Test
    void expectedFailureANewClientRepeatsAStatementInTheCopyThatHasTakenTheName() throws SQLException {
        run("CREATE TABLE rerun (n BIGINT) WITH (partitions = 1)");
        Query insert = Query.of("INSERT INTO rerun VALUES (1)").once("p", 0);
        try (TidewaterClient first = cluster.client().build();
                TidewaterClient second = cluster.client().build()) {
            first.query(insert).close();
            run("CREATE TABLE rerun_new WITH (partitions = 1) AS SELECT * FROM rerun");
            run("ALTER TABLE rerun RENAME TO rerun_old; ALTER TABLE rerun_new RENAME TO rerun");
            second.query(insert).close();
        }
        assertThat(run("SELECT n FROM rerun")).containsExactly("1", "1");
    }

    @Test
    void theSinksClaimTellsHowFarAFormerHolderOfTheNameHasItsTopicUnlessTheTableBeganEmpty() throws SQLException {
        run("CREATE TABLE sunk (n BIGINT) WITH (partitions = 1)");
        cluster.write(0, "sunk", "producer=kafka:t:0&sequence=0&bookmark=ten", "{\"n\":0}")
                .ok();
        try (TidewaterClient client = cluster.client().build()) {
            Supplier<String> told = () -> client.table("sunk")
                    .producer(KafkaMarkers.claim("kafka:t:0"))
                    .bookmark();
            run("ALTER TABLE sunk RENAME TO sunk_old");
            run("CREATE TABLE sunk WITH (partitions = 1) AS SELECT * FROM sunk_old");
            assertThat(told.get()).isEqualTo("ten");

            run("DROP TABLE sunk; CREATE TABLE sunk (n BIGINT) WITH (partitions = 1)");
            assertThat(told.get()).isEmpty();
            run("INSERT INTO sunk VALUES (1)");
            assertThat(told.get()).isEmpty();
        }
    }

    @Test
    void ofEqualVersionsABatchWinsOverAnEarlierEditInEveryPartition() throws SQLException {
        run("CREATE TABLE e (id BIGINT, v BIGINT, n BIGINT, PRIMARY KEY (id)) WITH (partitions = 2, version = 'v')");
        for (int id = 0; id < 2; id++) {
            String producer = TiedWrites.producerIn(id, 2);
            String insert = "INSERT INTO e VALUES (%s, 1, 0)".formatted(id);
            cluster.post(0, "/v1/sql", Map.of("sql", insert, "producer", producer, "sequence", 0))
                    .ok();
            cluster.write(0, "e", "sequence=1&producer=" + producer, "{\"id\":%s,\"v\":1,\"n\":1}".formatted(id))
                    .ok();
        }
        assertThat(run("SELECT n FROM e ORDER BY id")).containsExactly("1", "1");
    }

    /** The row that the edit has replaced lies in the last log, as every write without a producer does. */
    @Test
    void expectedFailureABatchLosesToTheUpdateOfAnInsertedRowOfItsVersion() throws SQLException {
        run("CREATE TABLE ins (id BIGINT PRIMARY KEY, v BIGINT, n BIGINT) WITH (partitions = 2, version = 'v')");
        run("INSERT INTO ins VALUES (1, 1, 0)");
        run("UPDATE ins SET n = 1");
        cluster.write(0, "ins", "sequence=0&producer=" + TiedWrites.producerIn(0, 2), "{\"id\":1,\"v\":1,\"n\":2}")
                .ok();
        assertThat(run("SELECT n FROM ins")).containsExactly("1");
    }

    @Test
    void everyKindOfReadAgreesOnTiesBetweenBatchesAndEdits() {
        new TiedWrites(cluster, 1).run();
    }

    @Test
    void aPreparedInsertFollowsTheNameAndAnOpenCopyIsRefused() throws SQLException {
        run("CREATE TABLE g (n BIGINT) WITH (partitions = 1); CREATE TABLE g_new (n BIGINT) WITH (partitions = 1)");
        try (PreparedStatement insert = connection.prepareStatement("INSERT INTO g VALUES (?)")) {
            insert.setLong(1, 0);
            for (int run = 0; run < 8; run++) {
                insert.execute();
            }
            CopyIn copy = connection.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY g FROM STDIN");
            run(other, "ALTER TABLE g RENAME TO g_old; ALTER TABLE g_new RENAME TO g");
            copy.writeToCopy("1\n".getBytes(StandardCharsets.UTF_8), 0, 2);
            assertThatThrownBy(copy::endCopy).hasMessageContaining("was altered");
            insert.setLong(1, 2);
            insert.execute();
        }
        assertThat(run("SELECT n FROM g")).containsExactly("2");
        assertThat(run("SELECT max(n) FROM g_old")).containsExactly("0");
    }

    @Test
    void ofEqualVersionsTheLaterWriteWithoutAProducerWins() throws SQLException {
        run("CREATE TABLE k (id BIGINT, v BIGINT, n BIGINT, PRIMARY KEY (id)) WITH (partitions = 6, version = 'v')");
        cluster.write(0, "k", "producer=p&sequence=0", "{\"id\":1,\"v\":1,\"n\":-1}")
                .ok();
        for (int n = 0; n < 12; n++) {
            String insert = "INSERT INTO k VALUES (1, 1, %d)".formatted(n);
            switch (n % 4) {
                case 0 -> run(insert);
                case 1 -> run(other, insert);
                case 2 -> cluster.sql(n % 3, insert);
                default ->
                    cluster.write(n % 3, "k", "", "{\"id\":1,\"v\":1,\"n\":%d}".formatted(n))
                            .ok();
            }
            assertThat(run("SELECT n FROM k")).containsExactly(Integer.toString(n));
        }
    }
}
