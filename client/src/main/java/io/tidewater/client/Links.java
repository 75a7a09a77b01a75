package io.tidewater.client;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.Outcome;
import io.tidewater.core.Problem;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.wire.Connection;
import io.tidewater.core.wire.Hello;
import io.tidewater.core.wire.Method;
import io.tidewater.core.wire.Network;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;

/** At most one connection to each node, opened on demand, all on one event loop. Any thread may call. */
final class Links {
    private final Network network;
    private final Hello hello;
    private final NodeHealth health;
    private final Map<String, Connection> connections = new HashMap<>();

    /** The network must have a single thread. */
    Links(Network network, Hello hello, NodeHealth health) {
        this.network = network;
        this.hello = hello;
        this.health = health;
    }

    /** Links on the same event loop that share no connection with these. */
    Links separate() {
        return new Links(network, hello, health);
    }

    ScheduledExecutorService loop() {
        return network.loops().next();
    }

    <Q, R> CompletableFuture<R> call(String address, Method<Q, R> method, Q request, long timeoutMillis) {
        Connection connection = connect(address);
        if (connection == null) {
            return CompletableFuture.failedFuture(unreachable(address).toException());
        }
        // A dependent future would wrap each failure with a stack trace, and a node's death fails thousands at once.
        CompletableFuture<R> reported = new CompletableFuture<>();
        connection.call(method, request, timeoutMillis).handle((answer, failure) -> {
            report(address, connection, failure);
            return failure == null ? reported.complete(answer) : reported.completeExceptionally(failure);
        });
        return reported;
    }

    static Problem unreachable(String address) {
        return Problem.of(ErrorCode.UNAVAILABLE, "Cannot reach " + address).withOutcome(Outcome.NOT_WRITTEN);
    }

    /** Null while the node is known to be unreachable and it is not this caller's turn to try it again. */
    synchronized @Nullable Connection connect(String address) {
        Connection connection = connections.get(address);
        if (connection == null || !connection.isOpen()) {
            if (!health.mayDial(address)) {
                return null;
            }
            connection = new Connection(network, Network.parseAddress(address), hello);
            connections.put(address, connection);
        }
        return connection;
    }

    synchronized void checkAlive(String address) {
        Connection connection = connections.get(address);
        if (connection != null) {
            connection.checkAlive();
        }
    }

    /** See {@link Connection#unresponsiveNanos}. */
    synchronized long unresponsiveNanos(String address, long quietSinceNanos) {
        Connection connection = connections.get(address);
        return connection == null ? 0 : connection.unresponsiveNanos(quietSinceNanos);
    }

    /** Closes the connections. Later calls open new ones. */
    void disconnect() {
        List<Connection> open;
        synchronized (this) {
            open = List.copyOf(connections.values());
            connections.clear();
        }
        open.forEach(Connection::close);
    }

    private void report(String address, Connection connection, @Nullable Throwable failure) {
        ErrorCode code =
                failure == null ? null : TidewaterException.from(failure).code();
        if (code == ErrorCode.TIMEOUT) {
            health.silent(address);
        } else if (code != ErrorCode.UNAVAILABLE || connection.isOpen()) {
            health.answered(address);
        } else if (isCurrent(address, connection)) {
            health.unreachable(address);
        }
    }

    /** A connection that this side gave up says nothing about its node. */
    @SuppressWarnings("ReferenceEquality")
    private synchronized boolean isCurrent(String address, Connection connection) {
        return connections.get(address) == connection;
    }
}
