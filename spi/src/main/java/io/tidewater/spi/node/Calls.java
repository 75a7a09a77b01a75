package io.tidewater.spi.node;

import io.tidewater.core.wire.Method;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** Calls from one node straight to another, on which a {@link Fanout} is built. */
public interface Calls {
    /** Fails with a {@code TidewaterException}: the handler's own, or UNAVAILABLE or TIMEOUT with an outcome. */
    <Q, R> CompletableFuture<R> call(String nodeId, Method<Q, R> method, Q request, long timeoutMillis);

    /** The handler gets the request and the caller's node ID. */
    <Q, R> void serve(Method<Q, R> method, BiFunction<Q, String, CompletableFuture<R>> handler);
}
