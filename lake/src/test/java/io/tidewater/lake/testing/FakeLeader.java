package io.tidewater.lake.testing;

import io.tidewater.core.PositionRanges;
import io.tidewater.spi.log.HotRows;
import io.tidewater.spi.log.HotTier;
import io.tidewater.spi.log.LogMark;
import io.tidewater.spi.log.SealSource;
import io.tidewater.spi.log.UnsealedRecords;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;

/** One node's side of a {@link FakeLog}. Several may believe that they lead a partition. */
public final class FakeLeader implements SealSource, HotTier {
    public final Set<Integer> led = ConcurrentHashMap.newKeySet();
    public final AtomicInteger openTakes = new AtomicInteger();
    public volatile long budgetBytes = Long.MAX_VALUE;

    private final FakeLog log;
    private final Map<Integer, LogMark> durable = new ConcurrentHashMap<>();
    private volatile LongConsumer listener = _ -> {};

    public FakeLeader(FakeLog log) {
        this.log = log;
        log.onRecord(this::progress);
    }

    public void progress() {
        listener.accept(Tables.ID);
    }

    public LogMark durableEnd(int partition) {
        return durable.getOrDefault(partition, LogMark.START);
    }

    @Override
    public CompletableFuture<UnsealedRecords> unsealed(long tableId, Map<Integer, LogMark> after, Limit limit) {
        Map<Integer, LogMark> marks = new HashMap<>();
        led.stream()
                .filter(limit.partitions()::test)
                .forEach(partition -> marks.put(
                        partition, later(durableEnd(partition), after.getOrDefault(partition, LogMark.START))));
        openTakes.incrementAndGet();
        UnsealedRecords taken = log.take(marks, limit.bytes(), openTakes::decrementAndGet);
        boolean isCutShort =
                taken.deltas().stream().anyMatch(delta -> log.bytesAfter(delta.partition(), delta.to()) > 0);
        return CompletableFuture.completedFuture(new UnsealedRecords(taken.deltas(), taken.rows(), isCutShort));
    }

    @Override
    public long backlogBytes(long tableId, IntPredicate partitions) {
        return led.stream()
                .filter(partitions::test)
                .mapToLong(partition -> log.bytesAfter(partition, durableEnd(partition)))
                .sum();
    }

    @Override
    public double pressure() {
        return Math.min(1, (double) backlogBytes(Tables.ID) / budgetBytes);
    }

    @Override
    public void markDurable(long tableId, List<LogMark> ends) {
        for (int partition = 0; partition < ends.size(); partition++) {
            durable.merge(partition, ends.get(partition), FakeLeader::later);
        }
    }

    @Override
    public HotRows pin(long tableId, PositionRanges wanted) {
        throw new AssertionError("The lake takes rows through SealSource");
    }

    @Override
    public long[] ledPositions(long tableId) {
        throw new AssertionError("The lake takes positions through SealSource");
    }

    @Override
    public void onProgress(LongConsumer value) {
        listener = value;
    }

    private static LogMark later(LogMark first, LogMark second) {
        return first.recordNumber() >= second.recordNumber() ? first : second;
    }
}
