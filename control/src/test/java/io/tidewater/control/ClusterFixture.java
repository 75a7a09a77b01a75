package io.tidewater.control;

import static io.tidewater.control.TestCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidewater.control.store.ClusterRecord;
import io.tidewater.control.store.RecordStore;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.table.TableDefinition;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

abstract class ClusterFixture {
    static final String RECORD = "cluster/record.json";
    static final TableDefinition READINGS = Tables.table(11, "readings", 30);

    @TempDir
    Path root;

    TestCluster nodes;

    @BeforeEach
    void prepare() {
        nodes = new TestCluster(root);
    }

    @AfterEach
    void stop() {
        nodes.close();
    }

    ClusterState startWithTable() {
        nodes.start(TestCluster.VOTERS);
        TestCluster.VOTERS.forEach(nodes::awaitVoting);
        nodes.create(READINGS);
        return nodes.awaitLeaders();
    }

    void plant(ClusterRecord backup, Instant takenAt) {
        nodes.store.delete(List.of(RECORD), soon());
        new RecordStore(nodes.store).plant(backup, takenAt);
    }

    ObjectNode record() {
        try {
            ObjectNode record = (ObjectNode) new ObjectMapper()
                    .readTree(nodes.store.get(RECORD, soon()).orElseThrow().bytes());
            return record.without("crc32c");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static void assertFails(CompletableFuture<?> future, ErrorCode code, String text) {
        assertThatThrownBy(() -> TestCluster.get(future))
                .isInstanceOfSatisfying(
                        TidewaterException.class,
                        failure -> assertThat(failure.code()).isEqualTo(code))
                .hasMessageContaining(text);
    }
}
