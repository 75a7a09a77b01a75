package io.tidewater.control.link;

import io.tidewater.control.protocol.ControlProtocol;
import io.tidewater.control.protocol.VoterResponse;
import io.tidewater.control.state.Command;
import io.tidewater.control.state.ControlState;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Outcome;
import io.tidewater.core.Problem;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.wire.Method;
import io.tidewater.spi.node.Peers;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Finds the controller's leader among the voters, and repeats requests until they are answered. Any thread may call. */
final class VoterCalls {
    /** Longer than the leader holds a request, and short enough to get past a frozen one. */
    private static final long ATTEMPT_MILLIS = 1_200;

    private static final long PAUSE_MILLIS = 40;

    private final Peers peers;
    private final List<String> voters;

    private volatile String target;

    VoterCalls(Peers peers, List<String> voters) {
        this.peers = peers;
        this.voters = voters;
        this.target = voters.get(ThreadLocalRandom.current().nextInt(voters.size()));
    }

    void noteLeader(String nodeId) {
        target = nodeId;
    }

    /** Asks the likeliest voter once. A failure to reach it becomes an answer that says so. */
    <Q> CompletableFuture<VoterResponse> ask(Method<Q, VoterResponse> method, Q request, long timeoutMillis) {
        return ask(method, request, timeoutMillis, _ -> {});
    }

    private <Q> CompletableFuture<VoterResponse> ask(
            Method<Q, VoterResponse> method, Q request, long timeoutMillis, Consumer<Throwable> onFailure) {
        String voter = target;
        return peers.call(voter, method, request, Math.min(timeoutMillis, ATTEMPT_MILLIS))
                .exceptionally(failure -> {
                    onFailure.accept(failure);
                    return VoterResponse.waiting("voter %s: %s"
                                    .formatted(
                                            voter,
                                            TidewaterException.from(failure).getMessage()))
                            .withVerdict(VoterResponse.Verdict.ASK_ANOTHER);
                })
                .thenApply(answer -> {
                    if (answer.waitingFor() != null && target.equals(voter)) {
                        target = Objects.requireNonNullElse(
                                answer.leader(), voters.get((voters.indexOf(voter) + 1) % voters.size()));
                    }
                    return answer;
                });
    }

    /** Blocks, and returns the version of a state that shows the command's effect. This node has the {@code known} state. */
    long request(Command command, ControlState known, Deadline deadline, BooleanSupplier stopped) {
        return request(command, known, deadline, stopped, _ -> false);
    }

    /** The same, but it also returns at an answer that is not final and {@code suffices}. */
    long request(
            Command command,
            ControlState known,
            Deadline deadline,
            BooleanSupplier stopped,
            Predicate<VoterResponse> suffices) {
        ControlProtocol.Request request =
                new ControlProtocol.Request(ThreadLocalRandom.current().nextLong(), command, known.incarnation());

        RequestAttempts attempts = new RequestAttempts(known.version());
        WaitReason reason = new WaitReason();
        while (!deadline.hasPassed() && !stopped.getAsBoolean()) {
            VoterResponse answer = ask(
                            ControlProtocol.REQUEST, request, deadline.remainingMillis(), attempts::noteFailure)
                    .join();
            if (answer.refusal() != null) {
                throw attempts.conclude(answer).toException();
            }
            if (answer.waitingFor() == null || suffices.test(answer)) {
                return answer.version();
            }
            attempts.noteRepeat();
            if (answer.verdict() != VoterResponse.Verdict.ASK_ANOTHER) {
                attempts.noteHeld();
            }
            // The last attempt is cut short by the deadline, which says less than the answers before it.
            if (!deadline.hasPassed()) {
                reason.note(answer, Deadline.nowMillis());
            }
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(PAUSE_MILLIS));
        }
        String caveat = request.command() instanceof Command.Refresh ? "" : ". The change may still take effect";
        throw Problem.of(ErrorCode.UNAVAILABLE, "Gave up waiting for " + reason.text() + caveat)
                .withOutcome(Outcome.UNKNOWN)
                .withRetryAfterMillis(1_000)
                .toException();
    }
}
