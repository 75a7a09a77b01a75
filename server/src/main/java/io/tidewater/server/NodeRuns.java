package io.tidewater.server;

import io.tidewater.spi.node.MemoryPlan;
import io.tidewater.spi.node.Settings;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node running through restores. All that a {@link Node} has in memory is of one incarnation, so when that is
 * replaced the whole run ends, and another starts from the folder.
 */
public final class NodeRuns implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(NodeRuns.class);

    private final Supplier<Node> starter;
    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();

    /** Guarded by this. It is null once closed, or after a start has failed. */
    private @Nullable Node current;

    private NodeRuns(Supplier<Node> starter) {
        this.starter = starter;
    }

    /** Starts a node without waiting for any other. An IllegalArgumentException names a bad setting. */
    public static NodeRuns start(Map<String, String> settings) {
        return start(settings, Interposer.NONE);
    }

    /** Throws the IllegalArgumentException that a node with this heap would for its own settings, memory and security. */
    public static void verify(Map<String, String> values, long heapBytes) {
        Settings settings = new Settings(values);
        settings.verify(Node.SETTINGS);
        NodeSettings own = new NodeSettings(settings);
        MemoryPlan.of(own.memoryBytes(), settings).checkFits(heapBytes);
        new SecuritySettings(settings, own.isOnLoopback());
    }

    static NodeRuns start(Map<String, String> settings, Interposer interposer) {
        NodeRuns runs = new NodeRuns(() -> Node.start(settings, interposer));
        runs.begin();
        return runs;
    }

    /** Completes if the node can no longer be trusted with rows, or cannot start again. The process should then end. */
    public CompletableFuture<Throwable> whenFailed() {
        return failure.copy();
    }

    /** A planned stop that fails no client's call, unless that takes long. */
    public synchronized void closeAfterClients() {
        if (current != null) {
            current.seeClientsOff();
        }
        close();
    }

    /** A planned stop. */
    @Override
    public synchronized void close() {
        if (current != null) {
            current.close();
            current = null;
        }
    }

    private synchronized void begin() {
        Node node = starter.get();
        current = node;
        node.whenFailed().thenAccept(failure::complete);
        node.whenReplaced()
                .thenRunAsync(
                        this::startAfresh,
                        task -> Thread.ofPlatform()
                                .name("restart")
                                .daemon(false)
                                .start(task))
                .exceptionally(cause -> {
                    failure.complete(cause);
                    return null;
                });
    }

    private synchronized void startAfresh() {
        if (current != null) {
            LOG.warn(
                    "The cluster has gone on in another incarnation or store, or with another process under this ID, so this node starts afresh");
            current.abandon();
            current = null;
            begin();
        }
    }
}
