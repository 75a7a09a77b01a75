package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MovedSearchTest {
    private static final int NOTES = 24;

    /** Nothing is sealed, so no piece of the nodes that stood in is saved before the third takes its partitions back. */
    @Test
    void searchesUseAFormerLeadersPiecesAndScanNoNotes(@TempDir Path directory) throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, Map.of("seal.interval", "1h"))) {
            cluster.createTable(0, "t (note TEXT) WITH (partitions = 6)");
            cluster.sql(0, "CREATE SEARCH INDEX notes ON t (note)");
            cluster.stop(2);
            List<String> tokens = IntStream.range(0, NOTES)
                    .mapToObj(each -> cluster.write(
                                    0, "t", "producer=p%d&sequence=0".formatted(each), "{\"note\":\"a fault\"}")
                            .ok()
                            .get("token")
                            .asText())
                    .toList();
            cluster.post(0, "/v1/wait", Map.of("tokens", tokens, "stage", "index:notes"))
                    .ok();
            InProcessCluster.eventually(() -> {
                search(cluster);
                return cluster.metric(0, "trip_reads_total") > 0;
            });

            cluster.start(2);
            InProcessCluster.eventually(() -> cluster.sql(0, "SELECT min(leaders) FROM system.nodes")
                            .at("/rows/0/0")
                            .asInt()
                    == 2);

            InProcessCluster.eventually(() -> {
                long scans = scans(cluster);
                IntStream.range(0, 5).forEach(_ -> search(cluster));
                return scans(cluster) == scans;
            });
        }
    }

    /** Every way in which a read goes through notes that it has no piece of. */
    private static long scans(InProcessCluster cluster) {
        return IntStream.range(0, InProcessCluster.NODES)
                .mapToLong(node -> cluster.metric(node, "piece_read_scans_total")
                        + cluster.metric(node, "piece_read_tails_total")
                        + cluster.metric(node, "trip_remainder_scans_total"))
                .sum();
    }

    private static void search(InProcessCluster cluster) {
        assertThat(cluster.sql(0, "SELECT count(*) FROM t WHERE matches(note, 'fault')")
                        .get("rows"))
                .hasToString("[[%d]]".formatted(NOTES));
    }
}
