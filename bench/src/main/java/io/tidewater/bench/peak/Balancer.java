package io.tidewater.bench.peak;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/** Stands for a load balancer, which asks each node's {@code /ready} once a second. Any thread may call. */
final class Balancer {
    private static final Duration PERIOD = Duration.ofSeconds(1);

    /** A node on this machine, by its first port. */
    record Node(int port) {
        String http() {
            return "127.0.0.1:" + port;
        }

        String nativeAddress() {
            return "127.0.0.1:" + (port + 1);
        }

        String postgres() {
            return "127.0.0.1:" + (port + 2);
        }
    }

    private final IntSupplier used;
    private final CopyOnWriteArrayList<Node> ready;
    private final List<Consumer<Node>> listeners = new CopyOnWriteArrayList<>();

    /** @param used how many of the ready nodes get calls */
    Balancer(List<Node> nodes, IntSupplier used) {
        this.used = used;
        ready = new CopyOnWriteArrayList<>(nodes);
        nodes.forEach(node -> Thread.startVirtualThread(() -> watch(node)));
    }

    Node choose() throws IOException {
        List<Node> nodes = List.copyOf(ready);
        if (nodes.isEmpty()) {
            throw new IOException("No node is ready");
        }
        return nodes.get(ThreadLocalRandom.current().nextInt(Math.min(nodes.size(), used.getAsInt())));
    }

    /** The listener hears of a node just before that gets calls again. */
    void onReturn(Consumer<Node> listener) {
        listeners.add(listener);
    }

    private void watch(Node node) {
        while (true) {
            if (!isReady(node)) {
                ready.remove(node);
            } else if (!ready.contains(node)) {
                listeners.forEach(listener -> listener.accept(node));
                ready.add(node);
            }
            LockSupport.parkNanos(PERIOD.toNanos());
        }
    }

    private static boolean isReady(Node node) {
        try {
            var connection = (HttpURLConnection)
                    URI.create("http://" + node.http() + "/ready").toURL().openConnection();
            connection.getInputStream().close();
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
