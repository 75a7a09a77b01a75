package io.tidewater.core.wire;

import io.netty.resolver.AddressResolver;
import io.netty.resolver.AddressResolverGroup;
import io.netty.resolver.InetNameResolver;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * Looks host names up as the system does, each on a thread of its own. That can take many seconds, which must hold up only the
 * connections to that host.
 */
final class NameLookups extends AddressResolverGroup<InetSocketAddress> {
    /** It may block. */
    interface Directory {
        InetAddress[] find(String host) throws UnknownHostException;
    }

    private final Directory directory;
    private final Map<String, CompletableFuture<List<InetAddress>>> underWay = new ConcurrentHashMap<>();

    NameLookups(Directory directory) {
        this.directory = directory;
    }

    @Override
    protected AddressResolver<InetSocketAddress> newResolver(EventExecutor loop) {
        return new InetNameResolver(loop) {
            @Override
            protected void doResolve(String host, Promise<InetAddress> promise) {
                answer(host, loop, promise, List::getFirst);
            }

            @Override
            protected void doResolveAll(String host, Promise<List<InetAddress>> promise) {
                answer(host, loop, promise, Function.identity());
            }
        }.asAddressResolver();
    }

    private <T> void answer(String host, EventExecutor loop, Promise<T> promise, Function<List<InetAddress>, T> pick) {
        lookUp(host).thenApply(pick).whenComplete((found, failure) -> {
            if (loop.isShuttingDown()) {
                return;
            }
            if (failure == null) {
                promise.trySuccess(found);
            } else {
                promise.tryFailure(failure);
            }
        });
    }

    private CompletableFuture<List<InetAddress>> lookUp(String host) {
        CompletableFuture<List<InetAddress>> found = new CompletableFuture<>();
        CompletableFuture<List<InetAddress>> earlier = underWay.putIfAbsent(host, found);
        if (earlier != null) {
            return earlier;
        }
        Thread.ofPlatform().name("lookup-" + host).daemon().start(() -> {
            try {
                found.complete(List.of(directory.find(host)));
            } catch (UnknownHostException | RuntimeException e) {
                found.completeExceptionally(e);
            } finally {
                underWay.remove(host);
            }
        });
        return found;
    }
}
