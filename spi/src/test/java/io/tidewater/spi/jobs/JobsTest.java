package io.tidewater.spi.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.wire.Method;
import io.tidewater.spi.node.Peers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;

class JobsTest {
    private static final Method<Jobs.Ask, Jobs.Answer> METHOD = Jobs.method(798, "test.job");

    /** Whatever breaks under a job as its node stops says nothing of the job. */
    @Test
    void aJobRunsAgainIfItsNodeStopsOrItsDiskFails() {
        CompletableFuture<Boolean> begun = new CompletableFuture<>();
        Map<String, Jobs.Work<String, String>> nodes = Map.of(
                "stopping",
                        (_, _) -> {
                            begun.complete(true);
                            while (!Thread.interrupted()) {
                                LockSupport.park();
                            }
                            throw new IllegalStateException("closed");
                        },
                "full",
                        (_, _) -> {
                            throw new UncheckedIOException(new IOException("No space left on device"));
                        },
                "sound", (job, _) -> job + " done");
        Map<String, Object> handlers = new HashMap<>();
        Map<String, Jobs<String, String>> jobs = new HashMap<>();
        nodes.forEach((node, work) ->
                jobs.put(node, new Jobs<>(peersOf(node, handlers), METHOD, String.class, String.class, 1, work)));
        begun.thenRunAsync(jobs.get("stopping")::close);
        List<String> results = new ArrayList<>();

        jobs.get("sound")
                .runAll(
                        List.of("a").iterator(),
                        List.of("stopping", "full", "sound"),
                        () -> {},
                        (_, result) -> results.add(result));

        assertThat(results).containsExactly("a done");
        jobs.values().forEach(Jobs::close);
    }

    @SuppressWarnings("unchecked")
    private static Peers peersOf(String node, Map<String, Object> handlers) {
        return (Peers) Proxy.newProxyInstance(
                Peers.class.getClassLoader(),
                new Class<?>[] {Peers.class},
                (_, method, arguments) -> switch (method.getName()) {
                    case "serve" -> handlers.put(node, arguments[1]);
                    case "call" ->
                        ((BiFunction<Jobs.Ask, String, ?>) handlers.get((String) arguments[0]))
                                .apply((Jobs.Ask) arguments[2], node);
                    default -> null;
                });
    }
}
