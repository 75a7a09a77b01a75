package io.tidewater.lake.seal;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Position;
import io.tidewater.lake.commit.CommitPlan;
import io.tidewater.lake.commit.TableUpdate;
import io.tidewater.lake.format.Root;
import io.tidewater.lake.testing.Tables;
import io.tidewater.spi.log.LogMark;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SealChainsTest {
    private static final int PARTITIONS = 3;
    private static final long BYTES = 1 << 20;
    private static final SealQueue.Load ROWS = new SealQueue.Load(4 * BYTES, 4 * BYTES, 0);

    private final SealChains chains =
            new SealChains(Tables.settings("seal.interval", "15s", "seal.max_bytes", "384MiB"), 0);
    private final SealQueue hurried = chains.queues().getFirst();
    private final SealQueue bulk = chains.queues().getLast();
    private Root root = Root.beforeFirst(Tables.readings(PARTITIONS));

    @Test
    void aWaitHurriesOnlyItsPartition() {
        chains.hurry(1, 0);

        assertThat(hurried.shouldTake(ROWS, 0)).isTrue();
        assertThat(bulk.shouldTake(ROWS, 0)).isFalse();
        assertThat(partitionsOf(hurried)).containsExactly(1);
        assertThat(partitionsOf(bulk)).containsExactly(0, 2);
    }

    @Test
    void aGainedPartitionLeavesTheBulkToItsOwnTime() {
        chains.gained(1, 3);
        chains.hurryAfterMove();

        assertThat(hurried.shouldTake(ROWS, 0)).isTrue();
        assertThat(bulk.shouldTake(ROWS, 0)).isFalse();
    }

    @Test
    void aLostPartitionIsLeftToItsNewLeaderWhileTheRestIsHurried() {
        chains.lost(1);
        chains.hurryAfterMove();

        assertThat(bulk.shouldTake(ROWS, 0)).isTrue();
        assertThat(partitionsOf(bulk)).containsExactly(0, 2);
        assertThat(partitionsOf(hurried)).isEmpty();

        chains.gained(1, 3);
        assertThat(partitionsOf(hurried)).containsExactly(1);
    }

    @Test
    void aPartitionFromAnotherLeaderIsSealedApartUntilTheCatalogHasItsEpoch() {
        chains.gained(1, 3);
        chains.hurryAfterMove();
        assertThat(hurried.shouldTake(ROWS, 0)).isTrue();
        take(hurried, 0);
        assertThat(take(bulk, 0)).extracting(TableUpdate.Span::partition).containsExactly(0, 2);

        commit(List.of(new TableUpdate.Span(1, root.end(1), new LogMark(5, Position.of(2, 5)))));
        chains.endContests(root.boundary(), _ -> true);

        assertThat(hurried.isEmpty()).as("the old leader's seal has won").isTrue();
        assertThat(bulk.isEmpty()).isFalse();
        chains.review();
        chains.taken(hurried, List.of(), 0, false, 1);
        assertThat(partitionsOf(hurried)).containsExactly(1);

        commit(List.of(new TableUpdate.Span(1, root.end(1), new LogMark(6, Position.of(3, 1)))));
        chains.endContests(root.boundary(), _ -> true);
        assertThat(partitionsOf(bulk)).containsExactly(0, 1, 2);
    }

    @Test
    void aWaitBehindABulkSealGoesOnWhenThatIsCommitted() {
        List<TableUpdate.Span> inFlight = take(bulk, 0);
        chains.hurry(1, 0);
        chains.hurry(2, 500);
        assertThat(take(hurried, 500)).isEmpty();

        commit(inFlight);

        assertThat(partitionsOf(hurried)).as("the next wait meets no bulk seal").containsExactly(0, 1, 2);
        assertThat(hurried.shouldTake(ROWS, 501)).isTrue();
        commit(take(hurried, 15_500));
        assertThat(partitionsOf(bulk)).containsExactly(0, 1, 2);
    }

    @Test
    void oneWaitForAWholeTableDoesNotKeepItHurried() {
        List<TableUpdate.Span> inFlight = take(bulk, 0);
        IntStream.range(0, PARTITIONS).forEach(partition -> chains.hurry(partition, partition));
        commit(inFlight);
        commit(take(hurried, 3_000));

        assertThat(partitionsOf(bulk)).containsExactly(0, 1, 2);
    }

    @Test
    void aPartitionGoesBackToTheBulkOnceWaitsHaveStoppedAndItsSealsAreDone() {
        chains.hurry(0, 0);
        chains.hurry(1, 0);
        chains.hurry(1, 1_000);
        commit(take(hurried, SealChains.FIRST_HURRIED_MILLIS));
        assertThat(partitionsOf(hurried)).containsExactly(1);

        List<TableUpdate.Span> last = take(hurried, 1_000 + SealChains.HURRIED_MILLIS);
        assertThat(partitionsOf(bulk)).containsExactly(0, 2);
        commit(last);
        assertThat(partitionsOf(bulk)).containsExactly(0, 1, 2);
    }

    @Test
    void theRowsOfAFailedHurriedSealAreStillHurried() {
        chains.hurryAll(PARTITIONS);
        take(hurried, 0);

        hurried.failed(hurried.firstPendingId(), 0);

        assertThat(partitionsOf(hurried)).containsExactly(0, 1, 2);
        assertThat(hurried.shouldTake(ROWS, SealQueue.PROBE_MILLIS)).isTrue();
    }

    @Test
    void aHurriedSealThatFailsBehindAnotherIsMadeAgainAtOnce() {
        chains.hurry(1, 0);
        List<TableUpdate.Span> earlier = take(hurried, SealChains.FIRST_HURRIED_MILLIS);
        chains.hurryAll(PARTITIONS);
        take(hurried, 3_000);

        hurried.failed(hurried.firstPendingId() + 1, 3_000);
        chains.review();
        if (bulk.shouldTake(ROWS, 3_000)) {
            commit(take(bulk, 3_000));
        }
        commit(earlier);

        assertThat(chains.queues())
                .anyMatch(queue ->
                        partitionsOf(queue).contains(1) && queue.shouldTake(ROWS, 3_000 + SealQueue.PROBE_MILLIS));
    }

    @Test
    void whatATimelySealLeavesBehindDoesNotWaitAgain() {
        assertThat(bulk.shouldTake(ROWS, 0)).isFalse();
        chains.taken(bulk, List.of(), 300 << 20, true, 15_000);

        assertThat(bulk.shouldTake(ROWS, 15_000)).isTrue();
    }

    private List<Integer> partitionsOf(SealQueue queue) {
        chains.review();
        return IntStream.range(0, PARTITIONS)
                .filter(chains.partitionsOf(queue))
                .boxed()
                .toList();
    }

    /** A record of each partition that it may take. */
    private List<TableUpdate.Span> take(SealQueue queue, long nowMillis) {
        List<TableUpdate.Span> spans = partitionsOf(queue).stream()
                .map(partition -> new TableUpdate.Span(
                        partition,
                        root.end(partition),
                        new LogMark(root.end(partition).recordNumber() + 1, 0)))
                .toList();
        chains.taken(queue, spans, BYTES, false, nowMillis);
        return spans;
    }

    private void commit(List<TableUpdate.Span> spans) {
        CommitPlan plan = new CommitPlan(root, _ -> List.of(), Tables.settings());
        assertThat(plan.offer(new TableUpdate.Append(spans, new byte[0], List.of())))
                .isTrue();
        root = plan.prepare(0, 0, key -> key).root();
        chains.queues().forEach(queue -> queue.settle(root));
    }
}
