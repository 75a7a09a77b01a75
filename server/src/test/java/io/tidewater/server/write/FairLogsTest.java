package io.tidewater.server.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.netty.util.concurrent.GlobalEventExecutor;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Level;
import io.tidewater.core.Outcome;
import io.tidewater.core.Problem;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.protocol.StatusRequest;
import io.tidewater.core.protocol.WriteAck;
import io.tidewater.core.protocol.WriteRequest;
import io.tidewater.core.protocol.WriteStatus;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.spi.log.LedPartition;
import io.tidewater.spi.log.OriginalBatch;
import io.tidewater.spi.log.PartitionLogs;
import io.tidewater.spi.node.Metrics;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.node.Peers;
import io.tidewater.spi.node.Settings;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The node is so small that three of a flood's batches fill its window, and three more its share of the queue. */
@Timeout(60)
class FairLogsTest implements PartitionLogs {
    private static final int FLOOD_BYTES = 100_000;
    private static final int RECOVERING = 1;
    private static final Peers PEERS = (Peers) Proxy.newProxyInstance(
            Peers.class.getClassLoader(), new Class<?>[] {Peers.class}, (_, _, _) -> GlobalEventExecutor.INSTANCE);

    private record Passed(WriteRequest request, CompletableFuture<WriteAck> answer) {
        void acknowledge() {
            answer.complete(new WriteAck(Level.REPLICATED, 1, 0, request.sequence(), 1, false));
        }
    }

    private final BlockingQueue<Passed> passed = new LinkedBlockingQueue<>();

    @AutoClose
    private final FairLogs logs = new FairLogs(
            new NodeContext("n1", 1, Path.of(""), 1, 16 << 20, new Settings(Map.of()), new Metrics(), PEERS),
            this,
            new ProducerRates(_ -> new LongAdder(), 0));

    @Test
    void aVirtualThreadNeverWaitsInLineForTheLockThatTheLogNeeds() throws InterruptedException {
        synchronized (logs) {
            Thread caller = Thread.startVirtualThread(() -> write("quiet", 0, 10, 30_000));
            assertThat(caller.join(Duration.ofSeconds(30))).isTrue();
        }
        assertThat(passed.take().request().producer()).isEqualTo("quiet");
    }

    @Test
    void aQuietWriteOvertakesAFloodWhoseWritesKeepTheirOrder() throws InterruptedException {
        List<CompletableFuture<WriteAck>> flood = new ArrayList<>();
        LongStream.range(0, 6).forEach(sequence -> flood.add(write("flood", sequence, FLOOD_BYTES, 30_000)));
        CompletableFuture<WriteAck> quiet = write("quiet", 0, 10, 30_000);

        List<Passed> seen = new ArrayList<>();
        do {
            seen.add(passed.take());
        } while (!seen.getLast().request().producer().equals("quiet"));
        assertThat(seen).hasSize(4);
        seen.forEach(Passed::acknowledge);
        while (seen.size() < 7) {
            seen.add(passed.take());
            seen.getLast().acknowledge();
        }

        assertThat(quiet.join().level()).isEqualTo(Level.REPLICATED);
        assertThat(flood).map(answer -> answer.join().position()).containsExactly(0L, 1L, 2L, 3L, 4L, 5L);
        assertThat(seen.stream()
                        .map(Passed::request)
                        .filter(request -> request.producer().equals("flood")))
                .map(WriteRequest::sequence)
                .isSorted();
    }

    @Test
    void writesThatWaitForARecoveryLeaveTheWindowToOthers() {
        LongStream.range(0, 6).forEach(number -> write(RECOVERING, "moved" + number, 0, FLOOD_BYTES, 30_000));
        write("staying", 0, FLOOD_BYTES, 30_000);

        assertThat(passed).hasSize(7);
    }

    @Test
    void ofWritesThatAreLargerThanAllItsMemoryOneIsLetInAtATime() throws InterruptedException {
        logs.requireRoom(1 << 20);
        write(RECOVERING, "large", 0, 1 << 20, 30_000);

        Problem problem = catchThrowableOfType(TidewaterException.class, () -> logs.requireRoom(1 << 20))
                .problem();
        assertThat(problem.code()).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(problem.outcome()).isEqualTo(Outcome.NOT_WRITTEN);
        assertThat(problem.retryAfterMillis()).isPositive();
        logs.requireRoom(FLOOD_BYTES);

        passed.take().acknowledge();
        logs.requireRoom(1 << 20);
    }

    @Test
    void aQuietWriteOvertakesOneThatIsLargerThanTheQueue() throws InterruptedException {
        LongStream.range(0, 3).forEach(sequence -> write("flood", sequence, FLOOD_BYTES, 30_000));
        write("large", 0, 1 << 20, 30_000);

        CompletableFuture<WriteAck> quiet = write("quiet", 0, 10, 30_000);

        assertThat(quiet).isNotDone();
        Passed last;
        do {
            last = passed.take();
        } while (!last.request().producer().equals("quiet"));
        last.acknowledge();
        assertThat(quiet.join().level()).isEqualTo(Level.REPLICATED);
    }

    @Test
    void writesWithoutRoomOrTimeAreRefusedWithAHintAndNeverPassedOn() {
        List<CompletableFuture<WriteAck>> flood = new ArrayList<>();
        LongStream.range(0, 20).forEach(sequence -> flood.add(write("flood", sequence, FLOOD_BYTES, 300)));

        for (CompletableFuture<WriteAck> refused : flood.subList(3, 20)) {
            Problem problem = refused.handle(
                            (_, failure) -> TidewaterException.from(failure).problem())
                    .join();
            assertThat(problem.code()).isEqualTo(ErrorCode.OVERLOADED);
            assertThat(problem.outcome()).isEqualTo(Outcome.NOT_WRITTEN);
            assertThat(problem.retryAfterMillis()).isPositive();
        }
        assertThat(passed).allMatch(write -> write.request().sequence() < 3);
    }

    private CompletableFuture<WriteAck> write(String producer, long sequence, int bytes, int timeoutMillis) {
        return write(0, producer, sequence, bytes, timeoutMillis);
    }

    private CompletableFuture<WriteAck> write(
            int partition, String producer, long sequence, int bytes, int timeoutMillis) {
        BatchBuilder batch = new BatchBuilder(List.of(new Column(3, "text", ColumnType.TEXT, true)));
        return logs.append(new WriteRequest(
                1,
                partition,
                producer,
                sequence,
                0,
                Level.REPLICATED,
                timeoutMillis,
                batch.addRow("x".repeat(bytes)).build()));
    }

    @Override
    public CompletableFuture<WriteAck> append(WriteRequest request) {
        Passed write = new Passed(request, new CompletableFuture<>());
        passed.add(write);
        return write.answer();
    }

    @Override
    public boolean serves(long tableId, int partition) {
        return partition != RECOVERING;
    }

    @Override
    public CompletableFuture<WriteStatus> status(StatusRequest request) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<OriginalBatch> recall(StatusRequest request) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<List<LedPartition>> prove(long tableId) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<long[]> provePositions(long tableId) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<long[]> provePositionsFor(long tableId, String leaderId) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Void> awaitDurable(long tableId, int partition, Deadline deadline) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Void> await(List<Token.Mark> marks, Level level, Deadline deadline) {
        throw new UnsupportedOperationException();
    }
}
