package io.tidewater.lake.seal;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.lake.commit.CommitPlan;
import io.tidewater.lake.commit.TableUpdate;
import io.tidewater.lake.format.Root;
import io.tidewater.lake.testing.Tables;
import io.tidewater.spi.log.LogMark;
import io.tidewater.spi.log.PartitionState;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SealQueueTest {
    private static final SealQueue.Load SOME_ROWS = new SealQueue.Load(1_000, 1_000, 0);
    private static final SealQueue.Load HUGE_BACKLOG = new SealQueue.Load(1L << 40, 1L << 40, 1);

    private final SealQueue queue = new SealQueue(Tables.settings("seal.min_gap", "250ms"), 0);

    private TableUpdate.Append take(long from, long to, long nowMillis) {
        List<TableUpdate.Span> spans = List.of(new TableUpdate.Span(0, new LogMark(from, from), new LogMark(to, to)));
        TableUpdate.Append append = new TableUpdate.Append(spans, new byte[0], List.of());
        queue.uploaded(queue.taken(spans, 10, false, nowMillis), append);
        return append;
    }

    /** Version 1, whose only partition ends at this record. */
    private static Root endingAt(long end) {
        CommitPlan plan = new CommitPlan(Root.beforeFirst(Tables.readings(1)), _ -> List.of(), Tables.settings());
        plan.offer(Tables.append(
                List.of(new PartitionState(0, LogMark.START, new LogMark(end, end), new long[0], List.of())), null));
        return plan.prepare(0, 0, key -> key).root();
    }

    @Test
    void waitsForDurableShareASealWhileOneIsInFlight() {
        queue.hurry();
        assertThat(queue.shouldTake(SOME_ROWS, 0)).isTrue();
        take(0, 1, 0);
        queue.hurry();
        assertThat(queue.shouldTake(SOME_ROWS, 249)).isFalse();
        assertThat(queue.shouldTake(SOME_ROWS, 250)).isTrue();
    }

    @Test
    void behindAnAnnouncedSealAFewAwaitedRowsAreTakenWhenACommitEnds() {
        take(0, 5, 0);
        assertThat(queue.uploading(1, 0)).isTrue();
        assertThat(queue.uploading(1, 0)).as("a second attempt").isFalse();
        queue.hurry();
        assertThat(queue.shouldTake(SOME_ROWS, 300)).isFalse();
        assertThat(List.of(queue.tellsOfHolding(), queue.tellsOfHolding())).containsExactly(true, false);
        assertThat(queue.shouldTake(new SealQueue.Load(3 << 20, 3 << 20, 0), 300))
                .isTrue();
        queue.settle(endingAt(1));
        assertThat(queue.shouldTake(SOME_ROWS, 1)).isTrue();
    }

    @Test
    void noSealIsAnnouncedAfterASlowUploadUntilOneIsQuick() {
        long[] tookMillis = {2_000, 50, 50};
        for (int seal = 1; seal <= 3; seal++) {
            take(seal - 1, seal, 0);
            assertThat(queue.uploading(seal, 0)).isEqualTo(seal != 2);
            queue.timeUpload(seal, tookMillis[seal - 1]);
            queue.toSend(0);
        }
    }

    @Test
    void nodesSealATrickleTogetherWheneverItsRowsCame() {
        for (long firstRowMillis : new long[] {0, 9_000, 18_000}) {
            SealQueue node = new SealQueue(Tables.settings("seal.interval", "15s", "seal.max_bytes", "64MiB"), 0);
            node.align(5_000);
            assertThat(node.shouldTake(SOME_ROWS, firstRowMillis)).isFalse();
            assertThat(node.shouldTake(SOME_ROWS, 19_999)).isFalse();
            assertThat(node.shouldTake(SOME_ROWS, 20_000)).isTrue();
        }
    }

    @Test
    void moreThanATrickleKeepsTheInterval() {
        SealQueue node = new SealQueue(Tables.settings("seal.interval", "15s", "seal.max_bytes", "64MiB"), 0);
        SealQueue.Load stream = new SealQueue.Load(1 << 20, 1 << 20, 0);
        node.align(20_000);
        assertThat(node.shouldTake(SOME_ROWS, 0)).isFalse();
        assertThat(node.shouldTake(stream, 14_999)).isFalse();
        assertThat(node.shouldTake(stream, 15_000)).isTrue();
    }

    @Test
    void nodesThatBeganAFastStreamTogetherTakeTurns() {
        for (int number = 0; number < 3; number++) {
            SealQueue node = new SealQueue(Tables.settings("seal.interval", "15s"), 0);
            node.align(1_000);
            node.setTurn(number, 3);
            List<Long> takes = new ArrayList<>(List.of(0L));
            for (long nowMillis = 0; takes.size() < 5; nowMillis += 100) {
                long bytes = (nowMillis - takes.getLast()) * 10_000;
                if (node.shouldTake(new SealQueue.Load(bytes, bytes, 0), nowMillis)) {
                    node.taken(List.of(), bytes, false, nowMillis);
                    takes.add(nowMillis);
                }
            }
            assertThat(takes.get(1)).isLessThanOrEqualTo(15_000);
            assertThat((takes.getLast() + 1_000) % 15_000).isEqualTo(5_000L * number);
            assertThat(takes.get(4) - takes.get(3)).isEqualTo(15_000);
        }
    }

    @Test
    void manyLeadersTakeTurnsWithSmallSealsToo() {
        SealQueue node = new SealQueue(Tables.settings("seal.interval", "15s"), 0);
        node.setTurn(20, 30);
        long nowMillis = 100;
        while (!node.shouldTake(new SealQueue.Load(500 * nowMillis, 500 * nowMillis, 0), nowMillis)) {
            nowMillis += 100;
        }
        assertThat(nowMillis).isEqualTo(10_000);
    }

    @Test
    void aHurriedSealIsDueWhenTheGapEnds() {
        take(0, 1, 0);
        assertThat(queue.millisToWait(200, 100)).isEqualTo(100);
        queue.hurry();
        assertThat(queue.millisToWait(200, 100)).isEqualTo(50);
        assertThat(queue.millisToWait(0, 100)).isEqualTo(100);
    }

    @Test
    void aBacklogDrainsAFewSealsAtATime() {
        for (int seal = 0; seal < SealQueue.MAX_IN_FLIGHT; seal++) {
            assertThat(queue.shouldTake(HUGE_BACKLOG, 0)).isTrue();
            take(seal, seal + 1, 0);
        }
        assertThat(queue.shouldTake(HUGE_BACKLOG, 60_000)).isFalse();
        queue.settle(endingAt(1));
        assertThat(queue.shouldTake(HUGE_BACKLOG, 60_000)).isTrue();
    }

    @Test
    void aSealThatLosesToADeposedLeaderIsMadeAgainAtOnceWithThoseAfterIt() {
        take(0, 5, 0);
        take(5, 9, 0);
        assertThat(queue.settle(endingAt(3))).isEqualTo(2);
        assertThat(queue.marks(endingAt(3))).containsEntry(0, new LogMark(3, 3));
        assertThat(queue.shouldTake(SOME_ROWS, 1)).isTrue();
    }

    @Test
    void aSealThatCouldStillBeTakenIsLostOnlyByTheCommittersAnswer() {
        take(3, 5, 0);
        take(5, 9, 0);
        List<SealQueue.Attempt> sent = queue.toSend(0);
        assertThat(queue.settle(endingAt(3))).isZero();
        queue.answered(sent.getFirst(), 1);
        assertThat(queue.settle(endingAt(3))).isEqualTo(2);
    }

    @Test
    void aRefusalBehindAnUnansweredSealLosesNothing() {
        TableUpdate.Append first = take(0, 5, 0);
        TableUpdate.Append second = take(5, 9, 0);
        List<SealQueue.Attempt> sent = queue.toSend(0);
        queue.unanswered(sent.getFirst(), 0);
        queue.answered(sent.getLast(), 1);
        assertThat(queue.toSend(1_000)).extracting(SealQueue.Attempt::append).containsExactly(first, second);
        assertThat(queue.settle(endingAt(5))).isZero();
        assertThat(queue.marks(endingAt(5))).containsEntry(0, new LogMark(9, 9));
    }
}
