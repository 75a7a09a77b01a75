package io.tidewater.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.table.TableDefinition;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

abstract class ClusterFixture {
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

    static void assertFails(CompletableFuture<?> future, ErrorCode code, String text) {
        assertThatThrownBy(() -> TestCluster.get(future))
                .isInstanceOfSatisfying(
                        TidewaterException.class,
                        failure -> assertThat(failure.code()).isEqualTo(code))
                .hasMessageContaining(text);
    }
}
