package io.tidewater.derived.build;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Level;
import io.tidewater.core.Position;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.wire.Method;
import io.tidewater.derived.node.StageDependencies;
import io.tidewater.spi.task.Task;
import io.tidewater.spi.task.Threads;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Asks each partition's new leader whether the rows in this node's unsaved pieces have survived. Replicated rows are lost
 * with all their replicas' disks, or when an operator declares those gone, and a former leader may outlive that.
 */
public final class SurvivalChecker implements Task.Step {
    private static final long ANSWER_MILLIS = 2_000;
    private static final long FIRST_RETRY_MILLIS = 20;
    private static final long LAST_RETRY_MILLIS = 500;

    public record Question(long tableId, PositionRanges ranges) {}

    /** @param epochs by range, one in which its rows have survived, or -1 if the node does not lead its partition yet */
    public record Answer(int[] epochs) {}

    /** It fails with POSITION_LOST if any of the ranges has lost its last row. */
    public static final Method<Question, Answer> ASK = Method.of(
                    603, "prove ranges", Method.Lane.BULK, Question.class, Answer.class)
            .withDetours();

    private final long tableId;
    private final StageDependencies parts;
    private final DerivationState state;
    private final Runnable onChange;
    private long retryMillis = FIRST_RETRY_MILLIS;

    SurvivalChecker(long tableId, StageDependencies parts, DerivationState state, Runnable onChange) {
        this.tableId = tableId;
        this.parts = parts;
        this.state = state;
        this.onChange = onChange;
    }

    public static CompletableFuture<Answer> answer(Question question, StageDependencies parts) {
        PositionRanges ranges = question.ranges;
        // Read first: the log's answer is for this epoch or a later one, and what a later one has, this one had.
        long[] led = parts.hotTier().ledPositions(question.tableId);
        int[] epochs = IntStream.range(0, ranges.size())
                .map(ranges::partition)
                .map(partition -> partition < led.length && led[partition] >= 0 ? Position.epoch(led[partition]) : -1)
                .toArray();
        List<Token.Mark> ends = IntStream.range(0, ranges.size())
                .filter(range -> epochs[range] >= 0)
                .mapToObj(range -> new Token.Mark(question.tableId, ranges.partition(range), ranges.through(range)))
                .toList();
        return parts.logs()
                .await(ends, Level.REPLICATED, Deadline.afterMillis(ANSWER_MILLIS))
                .thenApply(_ -> new Answer(epochs));
    }

    @Override
    public long run() {
        Map<String, PositionRanges> doubts = state.doubts();
        if (doubts.isEmpty()) {
            retryMillis = FIRST_RETRY_MILLIS;
            return Task.SLEEP;
        }
        if (Threads.inParallel(doubts.entrySet(), doubt -> ask(doubt.getKey(), doubt.getValue()))
                .contains(true)) {
            onChange.run();
        }
        retryMillis = Math.min(2 * retryMillis, LAST_RETRY_MILLIS);
        return retryMillis;
    }

    /** Returns whether it learned anything. */
    private boolean ask(String leader, PositionRanges ranges) {
        try {
            Answer answer = Deadline.afterMillis(ANSWER_MILLIS)
                    .await(parts.node().peers().call(leader, ASK, new Question(tableId, ranges), ANSWER_MILLIS));
            return state.prove(ranges, answer.epochs);
        } catch (TidewaterException e) {
            return e.code() == ErrorCode.POSITION_LOST
                    && state.drop(piece -> UnsavedChain.overlap(piece.ranges(), ranges));
        }
    }
}
