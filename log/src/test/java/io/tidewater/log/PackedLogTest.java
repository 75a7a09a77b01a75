package io.tidewater.log;

import static io.tidewater.log.LoopbackCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Level;
import io.tidewater.core.Position;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.batch.BatchPacker;
import io.tidewater.core.protocol.WriteAck;
import io.tidewater.core.protocol.WriteRequest;
import io.tidewater.spi.log.HotRows;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PackedLogTest {
    private static final int ROWS = 100;

    @Test
    void leadersPackFromTheRaiseOnAndRetriesMatchAcrossItAndAFailover(@TempDir Path folder) {
        try (LoopbackCluster cluster = new LoopbackCluster(folder, 1, Map.of("hot.max_bytes", "4MiB"), _ -> "a")) {
            cluster.featureLevel = BatchPacker.LEVEL - 1;
            assertThat(write(cluster.log("a"), 0).duplicate()).isFalse();
            cluster.featureLevel = BatchPacker.LEVEL;
            assertThat(write(cluster.log("a"), 0).duplicate()).isTrue();
            assertThat(write(cluster.log("a"), 1).duplicate()).isFalse();
            assertThat(write(cluster.log("a"), 1).duplicate()).isTrue();

            cluster.storeDown = true;
            cluster.crash("a");
            cluster.elect(_ -> "b");
            cluster.awaitServing();
            assertThat(write(cluster.log("b"), 1).duplicate()).isTrue();
            PositionRanges both = PositionRanges.of(0, Position.of(1, 0), Position.of(1, 2 * ROWS));
            try (HotRows rows = cluster.log("b").hotTier().pin(TABLE, both)) {
                assertThat(rows.batches()).map(hot -> hot.batch().isPacked()).containsExactly(false, true);
                assertThat(Batches.values(rows))
                        .isEqualTo(LongStream.range(0, 2 * ROWS).boxed().toList());
            }
        }
    }

    private static WriteAck write(LogPart log, long sequence) {
        WriteRequest request = new WriteRequest(
                TABLE, 0, "p", sequence, 0, Level.REPLICATED, 30_000, Batches.counting(sequence * ROWS, ROWS));
        return log.logs().append(request).join();
    }
}
