package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Eight whole nodes that pull through hubs. Row N has the ID N, and all rows have one key. */
class CopiedMirrorsTest {
    private static final int NODES = 8;

    private final List<Integer> running =
            new ArrayList<>(IntStream.range(0, NODES).boxed().toList());
    private InProcessCluster cluster;
    private int rowCount;

    @Test
    void aNewOwnerCopiesItsTwinAndEveryReadHasEveryRowOnce(@TempDir Path directory) throws IOException {
        Map<String, String> settings = Map.of("query.direct_nodes", "1", "node.cores", "1", "node.memory", "512MiB");
        try (InProcessCluster started = new InProcessCluster(directory, settings, Interposer.NONE, NODES)) {
            cluster = started;
            cluster.sql(0, "CREATE TABLE t (id BIGINT, k INTEGER) WITH (partitions = 24, key = 'k')");
            InProcessCluster.eventually(() -> writeAndRead() && owners().size() >= 2);

            int leaver = owners().getFirst();
            running.removeIf(node -> node == leaver);
            long copies = sum("mirror_copies_total");
            cluster.stop(leaver);
            InProcessCluster.eventually(() -> writeAndRead() && sum("mirror_copies_total") > copies);

            for (int owner : owners()) {
                long before = cluster.metric(owner, "short_reads_total");
                InProcessCluster.eventually(
                        () -> writeAndRead(owner) && cluster.metric(owner, "short_reads_total") > before + 5);
            }
        }
    }

    private boolean writeAndRead() {
        return running.stream().allMatch(this::writeAndRead);
    }

    /** The read carries no token, so only its cut makes it see the write. */
    private boolean writeAndRead(int reader) {
        int id = ++rowCount;
        int writer = running.get(id % running.size());
        cluster.write(writer, "t", "producer=p%d&sequence=0".formatted(id), "{\"id\":%d,\"k\":1}".formatted(id))
                .ok();
        JsonNode rows = cluster.sql(reader, "SELECT count(*), sum(id)::BIGINT FROM t WHERE k = 1")
                .get("rows");
        assertThat(rows).hasToString("[[%d,%d]]".formatted(id, id * (id + 1L) / 2));
        return true;
    }

    private List<Integer> owners() {
        return running.stream()
                .filter(node -> cluster.metric(node, "mirrors") > 0)
                .toList();
    }

    private long sum(String metric) {
        return running.stream().mapToLong(node -> cluster.metric(node, metric)).sum();
    }
}
