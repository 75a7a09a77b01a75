package io.tidewater.scan.batch;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.scan.ReadQueue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ReadBatcherTest {
    private static final ReadBatcher.Limits LIMITS = new ReadBatcher.Limits(2, 3);
    private static final long NEVER = Long.MAX_VALUE;

    private final List<Integer> refused = new ArrayList<>();
    private final List<Integer> declined = new ArrayList<>();
    private final List<Integer> shed = new ArrayList<>();
    private final List<Integer> dropped = new ArrayList<>();
    private final ReadBatcher<Read> batcher = new ReadBatcher<>();

    private final class Read implements ReadBatcher.Read {
        final int number;
        private final @Nullable Object exclusiveKey;

        private final long untilMillis;

        Read(int number, @Nullable Object exclusiveKey, long untilMillis) {
            this.number = number;
            this.exclusiveKey = exclusiveKey;

            this.untilMillis = untilMillis;
        }

        @Override
        public @Nullable Object exclusiveKey() {
            return exclusiveKey;
        }

        @Override
        public Object caller() {
            return "ann";
        }

        @Override
        public long untilMillis() {
            return untilMillis;
        }

        @Override
        public boolean isOverloaded() {
            return false;
        }

        @Override
        public boolean isShed() {
            return shed.contains(number);
        }

        @Override
        public boolean begin() {
            return !isShed();
        }

        @Override
        public void drop() {
            dropped.add(number);
        }

        @Override
        public void decline() {
            declined.add(number);
        }

        @Override
        public void refuse() {
            refused.add(number);
        }
    }

    @Test
    void readsThatComeWhileBatchesRunShareTheNextAndOtherQueuesStillStart() {
        ReadBatcher.Batch<Read> first = start("a", 0, 0);
        start("a", 1, 0);
        IntStream.range(2, 8).forEach(read -> add("a", read, 0));
        assertThat(batcher.next(LIMITS, 0)).isNull();
        assertThat(numbers(start("b", 8, 0))).containsExactly(8);
        assertThat(start("c", 9, 0)).isNull();

        batcher.ended(first);
        assertThat(numbers(batcher.next(LIMITS, 0))).containsExactly(2, 3, 4);
        assertThat(refused).isEmpty();
    }

    @Test
    void aStandingBacklogGoesNewestFirstAndAReadWhoseTimeIsGoneNeverStarts() {
        batcher.add("a", new Read(0, null, 100), 0);
        IntStream.range(1, 12).forEach(read -> batcher.add("a", new Read(read, null, read == 5 ? 2_000 : NEVER), 0));

        assertThat(numbers(batcher.next(LIMITS, ReadQueue.TARGET_MILLIS))).containsExactly(11, 10, 9, 8, 7, 6);
        batcher.expire(2_001);
        assertThat(refused).containsExactly(0, 5);
        assertThat(numbers(batcher.next(LIMITS, 2_001))).containsExactly(1, 4);
    }

    @Test
    void exclusiveReadsStartOnlyWithTheirEqualsAndTakeNoMorePlacesThanOtherShapes() {
        IntStream.range(0, 9).forEach(read -> batcher.add("rollup", new Read(read, read % 3, NEVER), 0));

        assertThat(numbers(batcher.next(LIMITS, 0))).containsExactly(0, 3, 6);
        assertThat(numbers(batcher.next(LIMITS, 0))).containsExactly(1, 4, 7);
        assertThat(numbers(start("lookup", 9, 0))).containsExactly(9);
    }

    @Test
    void aReadThatHasBeenShedNeverStartsAndIsNotKept() {
        IntStream.range(0, 6).forEach(read -> add("a", read, 0));
        shed.addAll(List.of(0, 5));
        assertThat(numbers(batcher.next(LIMITS, 0))).containsExactly(1, 2, 3);
        batcher.expire(0);
        assertThat(dropped).containsExactly(5);
        assertThat(refused).isEmpty();
    }

    @Test
    void readsWaitOutAFailoverBehindTheRunningBatchesAndNoneIsRunByItself() {
        IntStream.range(0, 100).forEach(read -> add("a", read, 0));
        Deque<ReadBatcher.Batch<Read>> running =
                new ArrayDeque<>(List.of(batcher.next(LIMITS, 0), batcher.next(LIMITS, 0)));
        running.forEach(batch -> batch.lacksLeader = true);
        long nowMillis = 0;
        for (int read = 100; read < 110; read++) {
            nowMillis += 500;
            add("a", read, nowMillis);
            batcher.expire(nowMillis);
            assertThat(batcher.next(LIMITS, nowMillis)).isNull();
        }

        List<Integer> answered = new ArrayList<>();
        while (!running.isEmpty()) {
            answered.addAll(numbers(running.getFirst()));
            batcher.ended(running.removeFirst());
            Optional.ofNullable(batcher.next(LIMITS, nowMillis)).ifPresent(running::add);
        }
        assertThat(answered).hasSize(110).doesNotHaveDuplicates();
        assertThat(declined).isEmpty();
        assertThat(refused).isEmpty();
    }

    @Test
    void aReadThatWaitsInVainForALeaderIsNotToldOfAnOverload() {
        start("a", 0, 0).lacksLeader = true;
        start("a", 1, 0);
        batcher.add("a", new Read(2, null, 1_000), 0);

        batcher.expire(1_001);

        assertThat(declined).containsExactly(2);
        assertThat(refused).isEmpty();
    }

    private void add(String queueKey, int read, long nowMillis) {
        batcher.add(queueKey, new Read(read, null, NEVER), nowMillis);
    }

    private ReadBatcher.Batch<Read> start(String queueKey, int read, long nowMillis) {
        add(queueKey, read, nowMillis);
        return batcher.next(LIMITS, nowMillis);
    }

    private static List<Integer> numbers(ReadBatcher.Batch<Read> batch) {
        return batch.reads.stream().map(read -> read.number).toList();
    }
}
