package io.tidewater.server.observe;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.tidewater.core.Deadline;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Times a write and a sync of one page, in a file without a name. It does not need the log, so an idle node has a figure too. */
final class DiskTrial implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(DiskTrial.class);
    private static final long GAP_MILLIS = 1_000;
    /** After a trial of this length, the next follows sooner, so that one slow sync is soon forgotten. */
    private static final long DOUBTFUL_MILLIS = 100;

    private final Trial trial = new Trial();
    private final Path file;
    private final Thread thread;

    DiskTrial(Path folder) {
        file = folder.resolve("trial");
        thread = Thread.ofPlatform().name("disk-trial").daemon().start(this::run);
    }

    int millis() {
        return trial.millis(Deadline.nowMillis());
    }

    private void run() {
        ByteBuffer page = ByteBuffer.allocateDirect(4_096);
        try {
            while (true) {
                tryUntilItFails(page);
                Thread.sleep(GAP_MILLIS);
            }
        } catch (InterruptedException _) {
            // The node is stopping.
        }
    }

    private void tryUntilItFails(ByteBuffer page) throws InterruptedException {
        trial.begin(Deadline.nowMillis());
        try (FileChannel channel = FileChannel.open(file, CREATE, WRITE, DELETE_ON_CLOSE)) {
            while (true) {
                trial.begin(Deadline.nowMillis());
                channel.write(page.clear(), 0);
                channel.force(false);
                trial.succeed(Deadline.nowMillis());
                Thread.sleep(millis() < DOUBTFUL_MILLIS ? GAP_MILLIS : DOUBTFUL_MILLIS);
            }
        } catch (IOException e) {
            LOG.debug("Cannot write {}", file, e);
        }
    }

    @Override
    public void close() {
        thread.interrupt();
    }
}
