package io.tidewater.reads.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.DefaultEventLoop;
import io.netty.util.concurrent.EventExecutor;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.reads.rows.Subject;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.log.PartitionLogs;
import io.tidewater.spi.node.MemoryPool;
import io.tidewater.spi.node.Metrics;
import io.tidewater.spi.node.NodeContext;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class PullServerTest {
    @Test
    @SuppressWarnings("NullAway") // The pull ends before it needs the other parts.
    void aPullFromAnotherThreadRunsOnTheLoopEvenIfTheLoopIsQuickerThanTheCaller() {
        EventExecutor loop = new DefaultEventLoop() {
            @Override
            public void execute(Runnable work) {
                CompletableFuture.runAsync(work, super::execute).join();
            }
        };
        AtomicBoolean wasOnLoop = new AtomicBoolean();
        // The proof reads the state first, on any thread, and the pull last.
        Cluster cluster = answering(Cluster.class, () -> {
            wasOnLoop.set(loop.inEventLoop());
            return ClusterState.UNKNOWN;
        });
        PartitionLogs logs = answering(PartitionLogs.class, () -> CompletableFuture.completedFuture(new long[1]));
        NodeContext node = new NodeContext(
                "n1", 1, null, 1, 0, null, new Metrics(), null, null, MemoryPool.ofNode(1L << 30), new AtomicLong());
        EncodedSubject encodedSubject = EncodedSubject.of(
                new Subject(1, 1, 0, null, List.of(new Column(3, "k", ColumnType.BIGINT, true)), 0, -1, 0, 1));
        try {
            PullProtocol.Part part = new PullProtocol.Part(
                    new MirrorProtocol.Pull(encodedSubject, 1, Subject.ALWAYS),
                    new PullProtocol.Span(new int[1], new long[1]),
                    1);
            assertThat(new PullServer(
                                    new MirrorDependencies(node, cluster, logs, null, null, null),
                                    loop,
                                    new PullBuffer.Budget(0))
                            .pull(new PullProtocol.Parts("n1", List.of(part))))
                    .isCompletedWithValueMatching(results -> results.getFirst().problem() != null);
            assertThat(wasOnLoop).isTrue();
        } finally {
            loop.shutdownGracefully();
        }
    }

    private static <T> T answering(Class<T> type, Supplier<Object> answer) {
        return type.cast(
                Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, (_, _, _) -> answer.get()));
    }
}
