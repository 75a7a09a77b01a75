package io.tidewater.reads.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.tidewater.core.Token;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.reads.rows.Subject;
import io.tidewater.spi.node.Metrics;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.node.Peers;
import io.tidewater.spi.node.Settings;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadForwarderTest {
    private static final EncodedSubject SUBJECT = EncodedSubject.of(
            new Subject(1, 1, 0, null, List.of(new Column(3, "k", ColumnType.BIGINT, true)), 0, -1, 0, 1));

    /** The least wait before another owner is asked is 10 ms. In a flood it grows to seconds. */
    private static final long READ_MILLIS = 5;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aReadLeavesSilentOwnersWhenItsOwnTimeIsUp(int ownerCount, @TempDir Path directory)
            throws InterruptedException {
        Peers silent = (Peers) Proxy.newProxyInstance(
                Peers.class.getClassLoader(), new Class<?>[] {Peers.class}, (_, _, _) -> new CompletableFuture<>());
        NodeContext node =
                new NodeContext("self", 1, directory, 1, 1 << 30, new Settings(Map.of()), new Metrics(), silent);
        EmbeddedChannel clock = new EmbeddedChannel();
        clock.freezeTime();
        ReadForwarder forwarder = new ReadForwarder(
                new MirrorDependencies(node, null, null, null, null, null), clock.eventLoop(), () -> false, _ -> {});
        CompletableFuture<LookupResult> found = new CompletableFuture<>();

        forwarder.run(
                new ReadForwarder.Shard(SUBJECT, List.of("a", "b", "c").subList(0, ownerCount), List.of()),
                new WaitingReads.Read(
                        new LookupKeys(SUBJECT, new long[1], 0),
                        found::complete,
                        System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(READ_MILLIS)));
        Thread.sleep(2 * READ_MILLIS);
        clock.advanceTimeBy(READ_MILLIS, TimeUnit.MILLISECONDS);
        clock.runPendingTasks();

        assertThat(found).isCompletedWithValue(null);
    }

    @Test
    void theParkedReadsOfAllShardsShareOneProbeAndGoOnTogether(@TempDir Path directory) {
        AtomicInteger calls = new AtomicInteger();
        AtomicReference<LookupResult> rows = new AtomicReference<>();
        Peers owners = (Peers) Proxy.newProxyInstance(
                Peers.class.getClassLoader(), new Class<?>[] {Peers.class}, (_, _, _) -> {
                    calls.incrementAndGet();
                    return CompletableFuture.completedFuture(
                            new MirrorProtocol.Reply(rows.get(), 0, MirrorProtocol.Prospect.LATE));
                });
        NodeContext node =
                new NodeContext("self", 1, directory, 1, 1 << 30, new Settings(Map.of()), new Metrics(), owners);
        EmbeddedChannel clock = new EmbeddedChannel();
        clock.freezeTime();
        ReadForwarder forwarder = new ReadForwarder(
                new MirrorDependencies(node, null, null, null, null, null), clock.eventLoop(), () -> false, _ -> {});
        List<LookupResult> found = new ArrayList<>();
        for (int shard = 0; shard < 64; shard++) {
            forwarder.run(
                    new ReadForwarder.Shard(
                            EncodedSubject.of(SUBJECT.subject.inShard(shard, 64)), List.of("a", "b"), List.of()),
                    new WaitingReads.Read(
                            new LookupKeys(SUBJECT, new long[1], 0),
                            found::add,
                            System.nanoTime() + TimeUnit.HOURS.toNanos(1)));
        }
        IntConsumer tick = count -> IntStream.range(0, count).forEach(_ -> {
            clock.runPendingTasks();
            clock.advanceTimeBy(100, TimeUnit.MILLISECONDS);
            clock.runPendingTasks();
        });
        tick.accept(1);

        calls.set(0);
        tick.accept(10);
        assertThat(calls).as("calls in a second").hasValueLessThanOrEqualTo(20);
        assertThat(found).isEmpty();

        rows.set(new LookupResult(Token.of(1, 0, 1), 0, List.of()));
        tick.accept(2);
        assertThat(found).hasSize(64).containsOnly(rows.get());
    }
}
