package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tidewater.client.Producer;
import io.tidewater.client.Table;
import io.tidewater.client.TidewaterClient;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Level;
import io.tidewater.core.Outcome;
import io.tidewater.core.Problem;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.protocol.ClientProtocol;
import io.tidewater.core.protocol.WriteAck;
import io.tidewater.core.protocol.WriteRequest;
import io.tidewater.core.wire.Connection;
import io.tidewater.core.wire.Hello;
import io.tidewater.core.wire.Network;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Java producers and batches that outlive the columns which they were made for. */
class AlteredColumnsTest {
    @AutoClose
    private static InProcessCluster cluster;

    @AutoClose
    private static TidewaterClient client;

    @BeforeAll
    static void start(@TempDir Path directory) throws IOException {
        cluster = new InProcessCluster(directory, Map.of());
        client = cluster.client().build();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            readded     | DROP COLUMN note; ADD COLUMN NOTE TEXT
            renamed_off | RENAME COLUMN note TO old; ADD COLUMN note TEXT; DROP COLUMN old
            renamed_on  | ADD COLUMN next TEXT; DROP COLUMN note; RENAME COLUMN next TO note
            """)
    void valuesForTheDroppedColumnAreRefusedWithAllThatFollows(String name, String changes) {
        Table before = create(name);
        Producer earlier = before.producer("p");
        alter(name, changes);

        earlier.send(before.newBatch().addRow(0L, null).build()).join();
        var refused = earlier.send(before.newBatch().addRow(1L, "fuse blown").build());
        assertIsRefused(refused);
        assertThatThrownBy(() -> earlier.add(2L, null)).hasMessageContaining("has stopped");
        assertThatThrownBy(earlier::close).hasMessageContaining("Look the table up again");

        try (Producer later = client.table(name).producer("p")) {
            assertThat(later.nextSequence()).isOne();
            later.add(1L, "fuse blown");
        }
        assertThat(cluster.sql(0, "SELECT id, note FROM %s ORDER BY id".formatted(name))
                        .get("rows"))
                .hasToString("[[0,null],[1,\"fuse blown\"]]");
    }

    @Test
    void aBatchFromAnEarlierLookupIsRefusedThoughItsProducerIsNew() {
        Table before = create("mixed");
        alter("mixed", "DROP COLUMN note; ADD COLUMN note TEXT");
        Producer producer = client.table("mixed").producer("p");

        assertIsRefused(producer.send(before.newBatch().addRow(1L, "fuse blown").build()));
        assertThatThrownBy(producer::close).isInstanceOf(TidewaterException.class);
    }

    @Test
    void aChangeThatHarmsNoValueStopsNoProducer() {
        create("migrated");
        alter("migrated", "RENAME COLUMN note TO old; ADD COLUMN note TEXT; ADD COLUMN n INTEGER");
        Table before = client.table("migrated");
        try (Producer producer = before.producer("p")) {
            alter("migrated", "DROP COLUMN old; RENAME COLUMN note TO remark; ALTER COLUMN n TYPE BIGINT");
            producer.add(1L, null, "kept", 7);
        }
        try (Producer later = client.table("migrated").producer("p")) {
            later.send(before.newBatch().addRow(2L, null, "too", 8).build());
        }
        assertThat(cluster.sql(0, "FROM migrated ORDER BY id").get("rows"))
                .hasToString("[[1,\"kept\",7],[2,\"too\",8]]");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            widened   | ALTER COLUMN wh TYPE DOUBLE
            dropped   | DROP COLUMN wh
            set_aside | RENAME COLUMN wh TO old; ADD COLUMN wh REAL
            """)
    void aValueThatWouldNotLandUnchangedUnderItsNameIsRefused(String name, String changes) {
        cluster.createTable(0, name + " (id BIGINT, wh REAL) WITH (partitions = 1)");
        Producer producer = client.table(name).producer("p");
        alter(name, changes);

        assertIsRefused(producer.add(1L, 123456789.25));
        assertThatThrownBy(producer::close).hasMessageContaining("column wh");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            shifted | id BIGINT, volts REAL, wh REAL
            wider   | id BIGINT, wh DOUBLE
            """)
    void aBatchOfAnEarlierTableOfTheSameNameIsRefused(String name, String columns) {
        cluster.createTable(0, name + " (id BIGINT, wh REAL) WITH (partitions = 1)");
        ColumnBatch batch =
                client.table(name).newBatch().addRow(1L, 123456789.25).build();
        cluster.sql(0, "DROP TABLE " + name);
        cluster.createTable(0, name + " (" + columns + ") WITH (partitions = 1)");
        Producer producer = client.table(name).producer("p");

        assertIsRefused(producer.send(batch));
        assertThatThrownBy(producer::close).hasMessageContaining("Look the table up again");
    }

    @Test
    void aBatchOfSomeColumnsFollowsARenameUntilAnotherColumnTakesTheName() {
        Table before = create("subset");
        BatchBuilder ids = new BatchBuilder(before.schema().columns().subList(0, 1));
        BatchBuilder reversed = new BatchBuilder(before.schema().columns().reversed());
        alter("subset", "RENAME COLUMN id TO meter");
        Producer producer = client.table("subset").producer("p");

        producer.send(ids.addRow(1L).build()).join();
        producer.send(reversed.addRow("a", 2L).build()).join();
        producer.send(reversed.addRow(null, 3L).buildForWrite()).join();
        alter("subset", "ADD COLUMN id BIGINT");

        assertIsRefused(producer.send(ids.addRow(4L).build()));
        assertThatThrownBy(producer::close).hasMessageContaining("has given its name to another");
        assertThat(cluster.sql(0, "SELECT meter FROM subset ORDER BY 1").get("rows"))
                .hasToString("[[1],[2],[3]]");
    }

    @Test
    void aRetryOfAWrittenBatchIsStillAcknowledged() {
        Table before = create("retried");
        ColumnBatch batch = before.newBatch().addRow(1L, "fuse blown").build();
        WriteAck original = send(before, batch, before.schema().fingerprint()).join();
        alter("retried", "DROP COLUMN note; ADD COLUMN note TEXT");

        WriteAck retry = send(before, batch, before.schema().fingerprint()).join();

        assertThat(retry.duplicate()).isTrue();
        assertThat(retry.position()).isEqualTo(original.position());
    }

    /** A client from before 0.4.0 sends field IDs alone, which a restored backup can give to other columns. */
    @Test
    void aWriteThatNamesNoColumnsIsRefused() {
        Table table = create("unnamed");

        assertThatThrownBy(send(table, table.newBatch().addRow(1L, "a").build(), 0)::join)
                .hasMessageContaining("Upgrade the Java client");
        assertThat(cluster.sql(0, "FROM unnamed").get("rows")).isEmpty();
    }

    private static Table create(String name) {
        cluster.createTable(0, name + " (id BIGINT, note TEXT) WITH (partitions = 1)");
        return client.table(name);
    }

    private static void alter(String name, String changes) {
        Stream.of(changes.split(";", -1)).forEach(change -> cluster.sql(0, "ALTER TABLE " + name + " " + change));
    }

    private static void assertIsRefused(CompletableFuture<WriteAck> write) {
        Problem problem = TidewaterException.from(catchThrowable(write::join)).problem();
        assertThat(problem.code()).isEqualTo(ErrorCode.INVALID_ROW);
        assertThat(problem.outcome()).isEqualTo(Outcome.NOT_WRITTEN);
    }

    /** Offers a producer's first batch to each node in turn, and gives the first answer that is not NOT_LEADER. */
    private static CompletableFuture<WriteAck> send(Table table, ColumnBatch batch, int columns) {
        WriteRequest request =
                new WriteRequest(table.id(), 0, "p", 0, 0, 0, Level.REPLICATED, 30_000, batch, "", columns, null, null);
        try (Network network = new Network("test", 1)) {
            for (int node = 0; ; node = (node + 1) % InProcessCluster.NODES) {
                InetSocketAddress address = new InetSocketAddress("127.0.0.1", cluster.port(node) + 1);
                var answer = new Connection(network, address, Hello.ofClient(null))
                        .call(ClientProtocol.WRITE, request, 30_000);
                Throwable failure = catchThrowable(answer::join);
                if (failure == null || TidewaterException.from(failure).code() != ErrorCode.NOT_LEADER) {
                    return answer;
                }
            }
        }
    }
}
