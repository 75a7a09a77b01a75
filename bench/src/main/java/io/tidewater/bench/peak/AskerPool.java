package io.tidewater.bench.peak;

import java.io.IOException;
import java.sql.SQLException;
import java.util.Deque;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;

/** Connections to each node. A call that finds none idle opens one, and is never tried again. Any thread may call. */
final class AskerPool<A extends Asker> {
    interface Step<T, R> {
        R apply(T value) throws Exception;
    }

    private record Connections<A>(Deque<A> idle, Semaphore room) {}

    private final Balancer balancer;
    private final Step<Balancer.Node, A> opener;
    private final Predicate<Exception> keepsConnection;
    private final int mostForEachNode;
    private final Map<Balancer.Node, Connections<A>> byNode = new ConcurrentHashMap<>();

    AskerPool(
            Balancer balancer,
            Step<Balancer.Node, A> opener,
            Predicate<Exception> keepsConnection,
            int mostForEachNode) {
        this.balancer = balancer;
        this.opener = opener;
        this.keepsConnection = keepsConnection;
        this.mostForEachNode = mostForEachNode;
        balancer.onReturn(node -> {
            Deque<A> idle = connectionsTo(node).idle();
            for (A asker = idle.poll(); asker != null; asker = idle.poll()) {
                discard(asker);
            }
        });
    }

    /** @throws RejectedExecutionException if all the connections that the node may have are in use */
    <R> R call(Step<A, R> work) throws Exception {
        Balancer.Node node = balancer.choose();
        Connections<A> connections = connectionsTo(node);
        if (!connections.room().tryAcquire()) {
            throw new RejectedExecutionException();
        }
        A asker = connections.idle().poll();
        try {
            asker = asker == null ? opener.apply(node) : asker;
            R result = work.apply(asker);
            putBack(asker, connections);
            return result;
        } catch (Exception e) {
            if (asker != null && keepsConnection.test(e)) {
                putBack(asker, connections);
            } else if (asker != null) {
                discard(asker);
            }
            throw e;
        } finally {
            connections.room().release();
        }
    }

    private void putBack(A asker, Connections<A> connections) {
        if (asker.isOpen()) {
            connections.idle().push(asker);
        } else {
            discard(asker);
        }
    }

    private Connections<A> connectionsTo(Balancer.Node node) {
        return byNode.computeIfAbsent(
                node, _ -> new Connections<>(new ConcurrentLinkedDeque<>(), new Semaphore(mostForEachNode)));
    }

    private static void discard(Asker asker) {
        try {
            asker.close();
        } catch (IOException | SQLException _) {
            // It was broken already.
        }
    }
}
