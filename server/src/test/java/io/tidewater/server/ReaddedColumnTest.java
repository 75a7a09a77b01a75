package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.client.Producer;
import io.tidewater.client.Table;
import io.tidewater.client.TidewaterClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReaddedColumnTest {
    /** A known issue: the first value should be stored or refused. */
    @Test
    void expectedFailureOfAJavaValueForAColumnThatWasDroppedAndAddedAgain(@TempDir Path directory) throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, Map.of());
                TidewaterClient client = cluster.client().build()) {
            cluster.createTable(0, "t (id BIGINT, note TEXT) WITH (partitions = 1)");
            Table before = client.table("t");
            client.query("ALTER TABLE t DROP COLUMN note").close();
            client.query("ALTER TABLE t ADD COLUMN note TEXT").close();

            try (Producer earlier = before.producer("earlier");
                    Producer later = client.table("t").producer("later")) {
                earlier.add(1L, "fuse blown").join();
                later.add(2L, "oil leak").join();
            }

            assertThat(cluster.sql(0, "SELECT note FROM t ORDER BY id").get("rows"))
                    .hasToString("[[null],[\"oil leak\"]]");
        }
    }
}
