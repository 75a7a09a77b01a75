package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.client.Table;
import io.tidewater.client.TidewaterClient;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A Java program holds a table whose name goes to another. */
class SwappedTableTest {
    @Test
    void itsWatermarksStayItsOwn(@TempDir Path directory) throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, Map.of());
                TidewaterClient client = cluster.client().build()) {
            cluster.sql(0, "CREATE TABLE t (id BIGINT) WITH (partitions = 1)");
            Table held = client.table("t");
            cluster.sql(0, "ALTER TABLE t RENAME TO earlier");
            cluster.sql(0, "CREATE TABLE t (id BIGINT) WITH (partitions = 2)");

            assertThat(held.watermarks().stages().get("durable").positions()).hasSize(1);

            cluster.sql(0, "DROP TABLE earlier");
            assertThatThrownBy(held::watermarks)
                    .isInstanceOfSatisfying(
                            TidewaterException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.NOT_FOUND));
        }
    }
}
