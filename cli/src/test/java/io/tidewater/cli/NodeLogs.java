package io.tidewater.cli;

import io.tidewater.cli.local.LocalCluster;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.LifecycleMethodExecutionExceptionHandler;
import org.junit.jupiter.api.extension.TestExecutionExceptionHandler;
import org.opentest4j.TestAbortedException;

/** Adds the ends of the latest {@link TestCluster}'s logs to a failure, since its folder is deleted with the test. */
public final class NodeLogs implements TestExecutionExceptionHandler, LifecycleMethodExecutionExceptionHandler {
    private static volatile @Nullable LocalCluster latest;

    static void watch(LocalCluster cluster) {
        latest = cluster;
    }

    @Override
    public void handleTestExecutionException(ExtensionContext context, Throwable failure) throws Throwable {
        throw withLogs(failure);
    }

    @Override
    public void handleBeforeAllMethodExecutionException(ExtensionContext context, Throwable failure) throws Throwable {
        throw withLogs(failure);
    }

    @Override
    public void handleBeforeEachMethodExecutionException(ExtensionContext context, Throwable failure) throws Throwable {
        throw withLogs(failure);
    }

    private static Throwable withLogs(Throwable failure) {
        LocalCluster cluster = latest;
        if (cluster == null
                || failure instanceof TestAbortedException
                || !cluster.directory().toFile().exists()) {
            return failure;
        }
        String logs = cluster.names().stream()
                .map(name -> "\n--- The end of %s's log:\n%s".formatted(name, cluster.tailOf(name)))
                .collect(Collectors.joining());
        return new AssertionError(failure + logs, failure);
    }
}
