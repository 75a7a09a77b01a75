package io.tidewater.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.Level;
import io.tidewater.core.Outcome;
import io.tidewater.core.Problem;
import io.tidewater.core.Token;
import io.tidewater.core.protocol.WriteAck;
import io.tidewater.core.protocol.WriteStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SendWindowTest {
    private static final long DELIVERY_MILLIS = 60_000;
    private static final Token TOKEN = Token.of(ModelPartition.TABLE_ID, 0, 99);
    private static final Problem CUT_OFF =
            Problem.of(ErrorCode.UNAVAILABLE, "Cut off").withOutcome(Outcome.UNKNOWN);

    private SendWindow window = windowOf(0);

    @Test
    void aRefusedBatchWaitsOutItsHintAndThenGoesAlone() {
        SendStep.Write first = send(5).getFirst();
        window.onFailure(first, refusal(ErrorCode.OVERLOADED).withRetryAfterMillis(800), 0);

        assertThat(stepsAt(0)).isEmpty();
        assertThat(stepsAt(799)).isEmpty();
        assertThat(writesAt(1_000)).extracting(SendStep.Write::batch).containsExactly(first.batch());
    }

    @Test
    void aSilentLeaderIsQuestionedAndItsSuccessorGetsTheBatchAtOnce() {
        SendStep.Write first = send(1).getFirst();

        assertThat(stepsAt(250)).containsExactly(new SendStep.FindLeader(true));
        window.onLeaderChanged(MILLISECONDS.toNanos(260));
        assertThat(writesAt(260)).extracting(SendStep.Write::batch).containsExactly(first.batch());
    }

    @Test
    void alreadyWrittenIsSuccessOnARetry() {
        window.onFailure(retryOfFirst(), alreadyWritten(1), MILLISECONDS.toNanos(100));

        assertThat(stepsAt(100)).singleElement().isInstanceOf(SendStep.Replicated.class);
    }

    @Test
    void alreadyWrittenIsAFailureWhenSomeoneElseHasUsedTheSequences() {
        window.onFailure(retryOfFirst(), alreadyWritten(500), MILLISECONDS.toNanos(100));

        assertThat(failuresAt(100)).extracting(Problem::code).containsExactly(ErrorCode.ALREADY_WRITTEN);
    }

    @Test
    void aFencedBatchIsNeverSentAgain() {
        window.onFailure(send(1).getFirst(), refusal(ErrorCode.FENCED), 0);

        assertThat(failuresAt(0)).extracting(Problem::outcome).containsExactly(Outcome.NOT_WRITTEN);
        window.onLeaderChanged(0);
        assertThat(stepsAt(DELIVERY_MILLIS)).isEmpty();
    }

    @Test
    void rowsWrittenByASuccessorAreNotTakenForOurs() {
        send(1);
        assertThat(stepsAt(DELIVERY_MILLIS)).containsExactly(new SendStep.Settle(0));
        window.onStatus(
                new WriteStatus(false, Level.REPLICATED, null, 1, 1, 1, false, null),
                MILLISECONDS.toNanos(DELIVERY_MILLIS));

        assertThat(failuresAt(DELIVERY_MILLIS)).extracting(Problem::outcome).containsExactly(Outcome.NOT_WRITTEN);
    }

    @Test
    void aBatchThatWasWrittenBeforeItsProducerWasFencedSucceeds() {
        window.onFailure(retryOfFirst(), refusal(ErrorCode.FENCED).withGeneration(1), MILLISECONDS.toNanos(100));
        assertThat(stepsAt(100)).containsExactly(new SendStep.Settle(0));
        window.onStatus(
                new WriteStatus(true, Level.REPLICATED, TOKEN, 90, 1, 1, false, null), MILLISECONDS.toNanos(100));

        assertThat(stepsAt(100)).singleElement().isInstanceOf(SendStep.Replicated.class);
    }

    @Test
    void aProducerThatIsOpenedAgainSendsOneBatchAndThenTwo() {
        window = windowOf(2);
        List<SendStep.Write> first = send(5);
        assertThat(first).hasSize(1);

        acknowledge(first.getFirst(), 5);
        assertThat(stepsAt(5)).filteredOn(SendStep.Write.class::isInstance).hasSize(2);
    }

    @Test
    void aBatchWhoseTimeRanOutBehindOthersIsNotSentAndFailsWithAHint() {
        window = windowOf(2);
        acknowledge(send(3).getFirst(), DELIVERY_MILLIS);

        List<SendStep> steps = stepsAt(DELIVERY_MILLIS);
        assertThat(steps).hasSize(3).first().isInstanceOf(SendStep.Replicated.class);
        assertThat(steps.subList(1, 3))
                .map(step -> ((SendStep.Failed) step).problem())
                .allSatisfy(problem -> {
                    assertThat(problem.code()).isEqualTo(ErrorCode.TIMEOUT);
                    assertThat(problem.outcome()).isEqualTo(Outcome.NOT_WRITTEN);
                    assertThat(problem.retryAfterMillis()).isPositive();
                });
    }

    @Test
    void anAnswerJustAfterTheDeadlineSparesTheStatusCall() {
        SendStep.Write last = sentJustBeforeTheDeadline();

        window.onFailure(last, refusal(ErrorCode.OVERLOADED).withRetryAfterMillis(800), 0);
        assertThat(failuresAt(DELIVERY_MILLIS + 100))
                .extracting(Problem::outcome, Problem::retryAfterMillis)
                .containsExactly(tuple(Outcome.NOT_WRITTEN, 800L));
    }

    @Test
    void anAttemptJustBeforeTheDeadlineIsSettledAfterASecond() {
        sentJustBeforeTheDeadline();

        assertThat(stepsAt(DELIVERY_MILLIS + 989)).containsExactly(new SendStep.FindLeader(true));
        assertThat(window.wakeNanos()).hasValue(MILLISECONDS.toNanos(DELIVERY_MILLIS + 990));
        assertThat(stepsAt(DELIVERY_MILLIS + 990)).containsExactly(new SendStep.Settle(1));
    }

    @Test
    void aProducerIsBehindFromWhenItsOldestBatchIsASecondLate() {
        List<SendStep.Write> writes = send(2);
        assertThat(window.behindFromNanos()).hasValue(MILLISECONDS.toNanos(1_000));

        acknowledge(writes.getFirst(), 300);
        stepsAt(300);
        assertThat(window.behindFromNanos()).hasValue(MILLISECONDS.toNanos(1_300));

        acknowledge(writes.getLast(), 9_000);
        stepsAt(9_000);
        assertThat(window.behindFromNanos()).isEmpty();
    }

    @Test
    void aBacklogGoesToALateLeaderHalfAWindowAtATime() {
        List<SendStep.Write> writes = send(100);
        acknowledge(writes.getFirst(), 5);
        assertThat(stepsAt(5)).filteredOn(SendStep.Write.class::isInstance).hasSize(1);

        for (SendStep.Write write : writes.subList(1, 16)) {
            acknowledge(write, 500);
            assertThat(stepsAt(500)).singleElement().isInstanceOf(SendStep.Replicated.class);
        }
        acknowledge(writes.get(16), 500);
        assertThat(stepsAt(500)).filteredOn(SendStep.Write.class::isInstance).hasSize(16);
    }

    @Test
    void aLeaderThatHasJustBeenLateIsQuestionedLater() {
        send(3).subList(0, 2).forEach(write -> acknowledge(write, 400));
        stepsAt(400);

        assertThat(stepsAt(1_199)).isEmpty();
        assertThat(stepsAt(1_200)).containsExactly(new SendStep.FindLeader(true));
    }

    @Test
    void aLeaderThatHasBeenLateHasLongerToAnswerTheLastAttempt() {
        window = windowOf(2);
        acknowledge(send(4).getFirst(), 30_000);
        acknowledge((SendStep.Write) stepsAt(30_000).get(1), DELIVERY_MILLIS - 10);
        assertThat(stepsAt(DELIVERY_MILLIS - 10)).hasAtLeastOneElementOfType(SendStep.Write.class);

        assertThat(stepsAt(DELIVERY_MILLIS + 3_000)).doesNotHaveAnyElementsOfTypes(SendStep.Settle.class);
        assertThat(stepsAt(DELIVERY_MILLIS + 4_000)).containsExactly(new SendStep.Settle(2));
    }

    private SendStep.Write sentJustBeforeTheDeadline() {
        window = windowOf(2);
        acknowledge(send(2).getFirst(), DELIVERY_MILLIS - 10);
        SendStep last = stepsAt(DELIVERY_MILLIS - 10).getLast();
        assertThat(stepsAt(DELIVERY_MILLIS)).isEmpty();
        return (SendStep.Write) last;
    }

    private void acknowledge(SendStep.Write write, long millis) {
        WriteAck ack = new WriteAck(Level.REPLICATED, ModelPartition.TABLE_ID, 0, 1, 1, false);
        window.onAck(write, ack, MILLISECONDS.toNanos(millis));
    }

    private static SendWindow windowOf(int generation) {
        return new SendWindow(
                Level.REPLICATED,
                new ProducerClaim(1, generation, 1),
                MILLISECONDS.toNanos(DELIVERY_MILLIS),
                new SplittableRandom(1));
    }

    private SendStep.Write retryOfFirst() {
        window.onFailure(send(1).getFirst(), CUT_OFF, 0);
        stepsAt(0);
        return writesAt(100).getFirst();
    }

    private List<SendStep.Write> send(int batches) {
        for (int sequence = 0; sequence < batches; sequence++) {
            window.add(
                    new HeldBatch(
                            sequence,
                            ModelPartition.batchOf(sequence),
                            ModelPartition.SCHEMA.fingerprint(),
                            "",
                            new CompletableFuture<>(),
                            new CompletableFuture<>()),
                    0);
        }
        return writesAt(0);
    }

    private List<SendStep.Write> writesAt(long millis) {
        return stepsAt(millis).stream().map(SendStep.Write.class::cast).toList();
    }

    private List<Problem> failuresAt(long millis) {
        return stepsAt(millis).stream()
                .map(step -> ((SendStep.Failed) step).problem())
                .toList();
    }

    private List<SendStep> stepsAt(long millis) {
        List<SendStep> steps = new ArrayList<>();
        long nanos = MILLISECONDS.toNanos(millis);
        for (SendStep step = window.next(nanos); step != null; step = window.next(nanos)) {
            steps.add(step);
        }
        return steps;
    }

    private static Problem alreadyWritten(long nextSequence) {
        return refusal(ErrorCode.ALREADY_WRITTEN).withNextSequence(nextSequence).withToken(TOKEN);
    }

    private static Problem refusal(ErrorCode code) {
        return Problem.of(code, "Refused").withOutcome(Outcome.NOT_WRITTEN);
    }
}
