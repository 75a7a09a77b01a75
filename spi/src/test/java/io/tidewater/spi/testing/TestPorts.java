package io.tidewater.spi.testing;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Ports for nodes that stop and start again. A port that is merely free could go to a test in another process while its node is down.
 * So each process owns a range, by listening on its first port, and no outgoing connection takes a port this low.
 */
public final class TestPorts {
    private static final int FIRST = 12_000;
    private static final int RANGES = 64;
    private static final int PORTS_PER_RANGE = 125;

    private static @Nullable ServerSocket guard;
    private static int used;

    private TestPorts() {}

    /** The first of this many free ports in a row. They come round again only after all the others of the range. */
    public static synchronized int take(int count) {
        for (int tries = 0; tries < 10 * PORTS_PER_RANGE; tries++) {
            if (guard == null) {
                guard = listen(
                        FIRST + PORTS_PER_RANGE * ThreadLocalRandom.current().nextInt(RANGES));
                continue;
            }
            used = used + count < PORTS_PER_RANGE ? used : 0;
            int first = guard.getLocalPort() + 1 + used;
            used += count;
            if (IntStream.range(first, first + count).allMatch(TestPorts::isFree)) {
                return first;
            }
        }
        throw new AssertionError("Found no " + count + " free ports in a row");
    }

    private static boolean isFree(int port) {
        try (ServerSocket socket = listen(port)) {
            return socket != null;
        } catch (IOException _) {
            return false;
        }
    }

    private static @Nullable ServerSocket listen(int port) {
        try {
            return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
        } catch (IOException _) {
            return null;
        }
    }
}
