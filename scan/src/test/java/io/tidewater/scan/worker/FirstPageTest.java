package io.tidewater.scan.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.PositionRanges;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.task.ScanProtocol;
import io.tidewater.scan.task.ScanSpec;
import io.tidewater.spi.lake.ColumnFilter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class FirstPageTest extends ScanFixture {
    @Test
    void aTaskThatLacksAFileSaysSoUnlessItMayFetch() {
        write(10, 300);
        table.seal("n1");
        FakeNode node = nodes.get(1);
        node.cache.announcesWaits = true;
        ColumnFilter key = new ColumnFilter(KEY.fieldId(), 7L, 7L, List.of());
        ScanSpec job = ScanSpec.of(table.definition, new ScanRequest(table.cut(), null, COLUMNS, List.of(key), null));
        List<ScanProtocol.StoredFile> files = table.version(0).files().stream()
                .map(file -> new ScanProtocol.StoredFile(file.key(), file.sizeBytes(), file.rowCount()))
                .toList();

        assertThat(node.worker.readFirstPage(job, PositionRanges.EMPTY, files, false, soon()))
                .isEqualTo(ScanProtocol.Page.FETCHING);
        assertThat(node.worker
                        .readFirstPage(job, PositionRanges.EMPTY, files, true, soon())
                        .batches())
                .isNotEmpty();
    }

    @Test
    void aBatchDoesNotWaitForScansThatAreSlowToPin() throws InterruptedException {
        write(60, 3);
        FakeNode node = nodes.getFirst();
        int permits = Math.max(2, node.network.context().cores());
        CountDownLatch pinning = new CountDownLatch(permits);
        CompletableFuture<Void> released = new CompletableFuture<>();
        node.held = ranges -> {
            if (Thread.currentThread().getName().matches("scan-[0-9]+")) {
                pinning.countDown();
                released.join();
            }
            return ranges;
        };
        ScanRequest request = new ScanRequest(table.cut(), null, COLUMNS, List.of(), null);
        PositionRanges hot = PositionRanges.upTo(table.cut().positions());
        try (ExecutorService callers = Executors.newVirtualThreadPerTaskExecutor()) {
            try {
                for (int each = 0; each < permits; each++) {
                    callers.execute(() -> scan(request).drain());
                }
                assertThat(pinning.await(30, TimeUnit.SECONDS)).isTrue();

                assertThat(node.worker
                                .readFirstPage(ScanSpec.of(table.definition, request), hot, List.of(), false, soon())
                                .batches())
                        .isNotEmpty();
            } finally {
                released.complete(null);
            }
        }
    }
}
