package io.tidewater.log.wal;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class FileDiskTest {
    @Test
    void theLogLeavesRoomToSealItsLargestRecord(@TempDir Path folder) {
        LongSupplier freeBytes = () -> 100_000
                - Stream.of(folder.toFile().listFiles()).mapToLong(File::length).sum();
        try (FileDisk disk = new FileDisk(folder, Runnable::run, freeBytes)) {
            assertThat(disk.allocate(51_000)).isNull();
            assertThat(disk.allocate(30_000)).isNotNull();
            assertThat(Stream.generate(() -> disk.allocate(10_000)).limit(20).takeWhile(Objects::nonNull))
                    .hasSize(4);
            assertThat(disk.isFullOrHung()).isTrue();
        }
    }

    @Test
    void aSyncThatHangsShowsUntilItEnds(@TempDir Path folder) throws InterruptedException {
        CompletableFuture<Void> fsync = new CompletableFuture<>();
        FileDisk disk = new FileDisk(folder, Runnable::run);
        try (disk) {
            assertThat(disk.isFullOrHung()).isFalse();
            disk.sync(fsync::join, () -> {});
            try {
                while (!disk.isFullOrHung()) {
                    Thread.sleep(20);
                }
            } finally {
                fsync.complete(null);
            }
        }
        assertThat(disk.isFullOrHung()).isFalse();
    }
}
