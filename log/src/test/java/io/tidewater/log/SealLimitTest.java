package io.tidewater.log;

import static io.tidewater.log.LoopbackCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Level;
import io.tidewater.core.protocol.WriteRequest;
import io.tidewater.spi.log.HotBatch;
import io.tidewater.spi.log.LogMark;
import io.tidewater.spi.log.SealSource.Limit;
import io.tidewater.spi.log.UnsealedRecords;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class SealLimitTest {
    private final long[] sequences = new long[2];
    private LoopbackCluster cluster;

    @BeforeEach
    void start(@TempDir Path folder) {
        cluster = new LoopbackCluster(folder, 2, Map.of("hot.max_bytes", "4MiB"), _ -> "a");
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void aSealOfTinyRecordsIsBoundedByTheirNumber() {
        for (int number = 0; number < 25; number++) {
            write(number % 2, 1);
        }

        List<List<Integer>> seals = sealAll(new Limit(64 << 20, 8, Long.MAX_VALUE));

        assertThat(seals).allMatch(seal -> seal.size() <= 8);
        assertThat(seals.stream().mapToInt(List::size).sum()).isEqualTo(25);
    }

    @Test
    void manyTinyRecordsAndAFewLargeOnesShareASealIfEachKindFits() {
        for (int number = 0; number < 30; number++) {
            write(0, 1);
        }
        for (int number = 0; number < 8; number++) {
            write(1, 1_000);
        }

        assertThat(sealAll(new Limit(80_000, 42, Long.MAX_VALUE))).hasSize(1);
    }

    @Test
    void aRecordOfVeryManyRowsIsSealedAloneAndHoldsUpNoOtherPartition() {
        write(0, 1);
        for (int number = 0; number < 4; number++) {
            write(0, 1_000);
            write(1, 60);
        }

        List<List<Integer>> seals = sealAll(new Limit(64 << 20, 1_000, 100));

        assertThat(seals).filteredOn(seal -> seal.contains(1_000)).hasSize(4).containsOnly(List.of(1_000));
        assertThat(seals.subList(seals.indexOf(List.of(1_000)), seals.lastIndexOf(List.of(1_000))))
                .anyMatch(seal -> seal.contains(60));
        assertThat(seals.stream().flatMap(List::stream).mapToInt(rows -> rows).sum())
                .isEqualTo(4_241);
    }

    private void write(int partition, int rows) {
        WriteRequest request = new WriteRequest(
                TABLE, partition, "p", sequences[partition]++, 0, Level.REPLICATED, 30_000, Batches.counting(0, rows));
        cluster.log("a").logs().append(request).join();
    }

    /** The rows of each batch of each seal, until one says that it has left nothing behind. */
    private List<List<Integer>> sealAll(Limit limit) {
        List<List<Integer>> seals = new ArrayList<>();
        Map<Integer, LogMark> marks = new HashMap<>();
        for (boolean more = true; more; ) {
            try (UnsealedRecords taken =
                    cluster.log("a").sealSource().unsealed(TABLE, marks, limit).join()) {
                taken.deltas().forEach(delta -> marks.put(delta.partition(), delta.to()));
                seals.add(
                        taken.rows().batches().stream().map(HotBatch::rowCount).toList());
                more = taken.isCutShort();
            }
        }
        return seals;
    }
}
