package io.tidewater.scan.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Cut;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.BatchPacker;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.ScanStatistics;
import io.tidewater.scan.Scans;
import io.tidewater.spi.lake.ColumnFilter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Scans for given values of a column other than the key. */
class SoughtScanTest extends ScanFixture {
    private static final int AMOUNTS = 1_000;

    @Test
    void hotRowsAreIndexedByAColumnOnceItIsSeenToFindFew() {
        writeAmounts(12_000, 3, AMOUNTS);
        assertFinds(7);
        writeAmounts(100, 3, AMOUNTS);
        assertThat(assertFinds(8).hot().rows()).isBetween(1L, 500L);
    }

    @Test
    void aColumnThatFindsManyRowsIsNeitherIndexedNorCopied() {
        writeAmounts(40, 1_000, 3);
        table.seal("n1");
        writeAmounts(12_000, 3, 3);
        for (int scan = 0; scan < 3; scan++) {
            ScanStatistics read = assertFinds(1);
            assertThat(read.hot().rows() + read.cold().rows()).isEqualTo(76_000);
        }
    }

    @Test
    void aColumnThatFollowsTheKeyIsSoughtThoughItFillsThePagesThatAreRead() {
        writeSitesOfKeys(200, 1_000);
        table.seal("n1");
        assertFinds(7);
        writeSitesOfKeys(12_000, 3);
        assertFinds(7);
        assertThat(assertFinds(7).hot().rows()).isBetween(1L, 3_000L);
    }

    @Test
    void theFewRowsOfBothTiersShareOneStatement() {
        writeAmounts(10, 1_000, AMOUNTS);
        table.seal("n1");
        writeAmounts(30, 1_000, AMOUNTS);
        ScanStatistics read = assertFinds(7);
        assertThat(read.hot().fragments() + read.cold().fragments()).isEqualTo(IDS.size());
    }

    @Test
    void aFileIsCopiedOnceItsScansHaveCostAsMuchAndTheCopyGivesTheSameRowsAtEveryCut() {
        writeAmounts(50, 1_000, AMOUNTS);
        Cut earlier = table.cut();
        writeAmounts(50, 1_000, AMOUNTS);
        table.seal("n1");
        SortedCopies sorted = nodes.get(1).worker.sorted;
        assertFinds(7);
        assertThat(sorted.sizeBytes()).isZero();
        await(() -> assertFinds(7).cold().rows() <= 2 * 4_096);

        for (int amount : List.of(0, 1, 500, AMOUNTS - 1, AMOUNTS)) {
            assertThat(assertFinds(table.cut(), amount).cold().rows()).isLessThanOrEqualTo(2 * 4_096);
            assertFinds(earlier, amount);
        }
        assertThat(copies()).hasSize(1);
        IntStream.rangeClosed(0, SortedCopies.MAX_IDLE_SWEEPS).forEach(_ -> sorted.sweep());
        await(() -> copies().isEmpty());
        assertThat(assertFinds(7).cold().rows()).isEqualTo(100_000);
    }

    @Test
    void aDamagedCopyIsDroppedAndTheFileIsRead() throws IOException {
        copyOneFile();
        Path copy = copies().getFirst();
        Files.write(copy, new byte[(int) Files.size(copy)]);
        assertFinds(7);
        await(() -> !Files.exists(copy));
    }

    @Test
    void copiesThatAreDroppedForAnErasureAreNotMadeAgainAtOnce() {
        copyOneFile();
        await(nodes.get(1).worker::dropSortedCopies);
        assertThat(copies()).isEmpty();
        IntStream.range(0, 3 * SortedCopies.COPYING_COST).forEach(_ -> assertFinds(7));
        assertThat(nodes.get(1).worker.sorted.sizeBytes()).isZero();
    }

    @Test
    void packedHotBatchesOutsideARangeAreNotRead() {
        BatchBuilder builder = new BatchBuilder(SCHEMA.columns());
        for (int amount = 0; amount < 2_000; amount++) {
            builder.addRow(1L, Instant.EPOCH, amount % 10 == 3 ? null : amount, "");
            if (amount % 100 == 99) {
                table.append(amount / 100 % PARTITIONS, BatchPacker.pack(builder.buildForWrite()));
            }
        }
        ColumnFilter range = new ColumnFilter(AMOUNT.fieldId(), 499L, 600L, List.of());
        String sql = "FROM r WHERE \"%s\" BETWEEN 499 AND 600".formatted(AMOUNT.name());
        Scans.Result result = scan(new ScanRequest(table.cut(), null, COLUMNS, List.of(range), fragment(sql)));
        assertThat(sorted(result)).hasSize(92);
        assertThat(result.statistics().hot().rows()).isEqualTo(300);
    }

    private void copyOneFile() {
        writeAmounts(40, 1_000, AMOUNTS);
        table.seal("n1");
        await(() -> assertFinds(7).cold().rows() <= 2 * 4_096);
    }

    private List<Path> copies() {
        try (Stream<Path> files = Files.list(nodes.get(1).cache.scratchFile().getParent())) {
            return files.filter(file -> file.toString().endsWith(".scratch")).toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void writeAmounts(int batches, int rows, int amounts) {
        BatchBuilder builder = new BatchBuilder(SCHEMA.columns());
        for (int batch = 0; batch < batches; batch++) {
            for (int row = 0; row < rows; row++) {
                Integer amount = random.nextInt(20) == 0 ? null : random.nextInt(amounts);
                builder.addRow((long) random.nextInt(KEYS), Instant.EPOCH, amount, "");
            }
            table.append(random.nextInt(PARTITIONS), builder.buildForWrite());
        }
    }

    /** A run of keys has each of 100 amounts. */
    private void writeSitesOfKeys(int batches, int rows) {
        BatchBuilder builder = new BatchBuilder(SCHEMA.columns());
        for (int batch = 0; batch < batches; batch++) {
            for (int row = 0; row < rows; row++) {
                int key = random.nextInt(10_000);
                builder.addRow((long) key, Instant.EPOCH, key / 100, "");
            }
            table.append(random.nextInt(PARTITIONS), builder.buildForWrite());
        }
    }

    private ScanStatistics assertFinds(int amount) {
        return assertFinds(table.cut(), amount);
    }

    private ScanStatistics assertFinds(Cut cut, int amount) {
        ColumnFilter filter = new ColumnFilter(AMOUNT.fieldId(), null, null, List.of(amount));
        String sql = "FROM r WHERE \"%s\" = %d".formatted(AMOUNT.name(), amount);
        Scans.Result result = scan(new ScanRequest(cut, null, COLUMNS, List.of(filter), fragment(sql)));
        assertThat(sorted(result))
                .isEqualTo(expected(cut, null).stream()
                        .filter(row -> Objects.equals(row.get(3), amount))
                        .toList());
        return result.statistics();
    }
}
