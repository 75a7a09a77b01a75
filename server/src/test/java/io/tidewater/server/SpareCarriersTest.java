package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SpareCarriersTest {
    private static final CompletableFuture<Void> PINNED = new CompletableFuture<>();
    private static final CompletableFuture<Void> RELEASED = new CompletableFuture<>();

    @Test
    void aVirtualThreadRunsThoughTheOnlyCarrierIsPinnedUntilItHas() throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Djdk.virtualThreadScheduler.parallelism=1",
                        "-cp",
                        System.getProperty("java.class.path"),
                        OneCarrier.class.getName())
                .start();
        try {
            assertThat(process.waitFor(60, TimeUnit.SECONDS)).isTrue();
            assertThat(process.exitValue()).isZero();
        } finally {
            process.destroyForcibly();
        }
    }

    static final class OneCarrier {
        private OneCarrier() {}

        public static void main(String[] ignored) throws InterruptedException {
            SpareCarriers.start();
            Thread pinned = Thread.startVirtualThread(Pinning::initialise);
            PINNED.join();
            for (int other = 0; other < 100; other++) {
                Thread.startVirtualThread(() -> {});
            }
            Thread.startVirtualThread(() -> RELEASED.complete(null));
            pinned.join();
        }
    }

    private static final class Pinning {
        static {
            PINNED.complete(null);
            RELEASED.join();
        }

        static void initialise() {}
    }
}
