package io.tidewater.cli.local;

import io.tidewater.core.Deadline;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalInt;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Blocks of consecutive loopback ports. */
final class Ports {
    private static final int CHOICES = 12_000;
    private static final int USUAL_FIRST_EPHEMERAL = 32_768;

    private static final int TRIES = 100;

    private Ports() {}

    static int findFree(int count) {
        int end = firstEphemeral();
        return ThreadLocalRandom.current()
                .ints(TRIES, end - CHOICES, end - count)
                .filter(first -> firstBusy(first, count).isEmpty())
                .findFirst()
                .orElseThrow(() -> new LaunchException("Found no " + count + " free ports in a row"));
    }

    /** Outgoing connections take ports from here on, and could take a node's while it is down. */
    private static int firstEphemeral() {
        try {
            String range = Files.readAllLines(Path.of("/proc/sys/net/ipv4/ip_local_port_range"))
                    .getFirst();
            int first = Integer.parseInt(range.split("\\s", 2)[0]);
            return first - CHOICES > 1_024 ? first : USUAL_FIRST_EPHEMERAL;
        } catch (IOException _) {
            return USUAL_FIRST_EPHEMERAL;
        }
    }

    /** Waits, since a process that has just been killed keeps its ports for a moment. */
    static void requireFree(int first, int count, Deadline deadline) {
        if (!Polling.until(deadline, () -> firstBusy(first, count).isEmpty())) {
            throw new LaunchException("Port %s is in use. Stop what listens there, or give a new cluster another --port"
                    .formatted(firstBusy(first, count).orElse(first)));
        }
    }

    static OptionalInt firstBusy(int first, int count) {
        return IntStream.range(first, first + count).filter(Ports::isBusy).findFirst();
    }

    private static boolean isBusy(int port) {
        try (ServerSocket socket = new ServerSocket()) {
            socket.bind(new InetSocketAddress(ClusterSpec.HOST, port));
            return false;
        } catch (IOException _) {
            return true;
        }
    }
}
