package io.tidewater.log.wal;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class FileDiskTest {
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
