package io.tidewater.cli;

import java.util.concurrent.CountDownLatch;

/** Keeps a server's process alive. */
final class Foreground {
    private Foreground() {}

    /** Blocks until the JVM ends. SIGTERM and Ctrl-C run {@code stop} first. */
    static int serveUntilSignalled(Runnable stop) throws InterruptedException {
        Runtime.getRuntime().addShutdownHook(new Thread(stop, "planned-stop"));
        new CountDownLatch(1).await();
        return 0;
    }
}
