package io.tidewater.lake.testing;

import io.tidewater.core.wire.Method;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.node.Peers;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;

/** Has a node wait long for another to prune a manifest, so that who reads it does not depend on the machine's speed. */
final class PatientPlanners {
    private static final long TIMEOUT_MILLIS = 60_000;

    /** A node that would give up sooner is left to do so, where tests can see it. */
    private static final long LEAST_OWN_MILLIS = 5_000;

    private PatientPlanners() {}

    /** @param clockAnswer see {@link LakeCluster#clockAnswer} */
    static NodeContext of(NodeContext node, BiFunction<String, Object, Object> clockAnswer) {
        InvocationHandler patient = (_, called, arguments) -> {
            if (called.getName().equals("call")
                    && arguments[1] instanceof Method<?, ?> method
                    && method.name().equals("lake.prune")
                    && (long) arguments[3] >= LEAST_OWN_MILLIS) {
                arguments[3] = TIMEOUT_MILLIS;
            }
            try {
                Object result = called.invoke(node.peers(), arguments);
                return called.getName().equals("call")
                                && arguments[1] instanceof Method<?, ?> method
                                && method.name().equals("lake.clock")
                        ? ((CompletableFuture<?>) result)
                                .thenApply(answer -> clockAnswer.apply((String) arguments[0], answer))
                        : result;
            } catch (InvocationTargetException e) {
                throw e.getCause();
            }
        };
        return new NodeContext(
                node.nodeId(),
                node.runId(),
                node.directory(),
                node.cores(),
                node.memoryBytes(),
                node.settings(),
                node.metrics(),
                (Peers) Proxy.newProxyInstance(Peers.class.getClassLoader(), new Class<?>[] {Peers.class}, patient),
                node.background(),
                node.memory(),
                new AtomicLong());
    }
}
