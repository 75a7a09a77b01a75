package io.tidewater.control.leader;

import io.tidewater.control.plan.PlacementPlanner;
import io.tidewater.control.protocol.ControlProtocol;
import io.tidewater.control.protocol.VoterResponse;
import io.tidewater.control.state.Command;
import io.tidewater.control.state.ControllerMetadata;
import io.tidewater.control.state.StateDraft;
import io.tidewater.control.state.Waivers;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Outcome;
import io.tidewater.core.Problem;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The requests that wait at the controller's leader. Each is held only briefly, and is then answered with what it waits
 * for, upon which its sender repeats it. The repeat goes on where the request stands, since a commit may outlast any one
 * attempt. Nothing here has to survive a change of leader: what must is in the {@link ControllerMetadata}, where a repeated
 * request finds it.
 */
final class PendingRequests {
    static final long HOLD_MILLIS = 700;

    /** A request that has not been repeated for this long is forgotten. */
    private static final long KEEP_MILLIS = 3_000;

    private static final int MAX_HELD = 4_096;
    /** How long the first table waits for voters to register, so that it is spread over them too. */
    private static final long VOTER_WAIT_MILLIS = 3_000;

    /** How long edits wait for a store that is known to be down, in case it is only restarting. */
    private static final long STORE_WAIT_MILLIS = 3_000;

    private static final class Held {
        final ControlProtocol.Request request;
        /** The answer to the latest attempt. Unless that is open, the sender may have given up. */
        CompletableFuture<VoterResponse> answer = new CompletableFuture<>();

        long askedAtMillis;
        String waitingFor = "the controller to commit";
        /** Decided in the change in flight. It is given out only if that commits, which proves the state current. */
        @Nullable
        VoterResponse decided;
        /** The version that every running node must have before the request is done, or 0. */
        long versionToSpread;

        /** The final answer, which may have come between two attempts. */
        @Nullable
        VoterResponse outcome;

        Held(ControlProtocol.Request request, long askedAtMillis) {
            this.request = request;
            this.askedAtMillis = askedAtMillis;
        }

        boolean tryDeliver() {
            return outcome != null && answer.complete(outcome);
        }
    }

    private record Stored(long requestId, @Nullable Problem refusal) {}

    private final List<String> voters;
    private final HeartbeatManager heartbeats;
    private final LeaseManager leases;

    /** By request ID, oldest first. A repeated request keeps its place in the queue, or newer ones could starve it. */
    private final SequencedMap<Long, Held> held = new LinkedHashMap<>();

    private @Nullable Stored stored;
    private long storeUpAtMillis;

    PendingRequests(List<String> voters, HeartbeatManager heartbeats, LeaseManager leases) {
        this.voters = voters;
        this.heartbeats = heartbeats;
        this.leases = leases;
    }

    CompletableFuture<VoterResponse> add(ControlProtocol.Request request, long nowMillis) {
        if (held.size() >= MAX_HELD && !held.containsKey(request.id())) {
            return CompletableFuture.completedFuture(
                    VoterResponse.waiting("the controller to work off other requests"));
        }
        Held one = held.computeIfAbsent(request.id(), _ -> new Held(request, nowMillis));
        if (one.answer.isDone()) {
            one.answer = new CompletableFuture<>();
            one.askedAtMillis = nowMillis;
        }
        if (one.tryDeliver()) {
            held.remove(request.id());
        }
        return one.answer;
    }

    void editStored(long requestId, @Nullable Problem refusal) {
        stored = new Stored(requestId, refusal);
    }

    boolean isEmpty() {
        return held.values().stream().allMatch(one -> one.answer.isDone());
    }

    /** Returns whether a request waits for the draft to commit, even if it changes nothing. */
    boolean decide(StateDraft draft, PlacementPlanner planner, long ledForMillis, boolean storeKnownDown) {
        finishPending(draft, planner);
        draft.setMetadata(draft.metadata().withWaivers(Waivers.due(draft, storeKnownDown)));
        if (!storeKnownDown) {
            storeUpAtMillis = ledForMillis;
        }
        boolean decided = false;
        for (Held one : held.values()) {
            if (!one.answer.isDone() && one.decided == null && one.versionToSpread == 0) {
                VoterResponse answer = decide(one.request, draft, planner, ledForMillis, storeKnownDown);
                if (answer != null && answer.waitingFor() != null) {
                    one.waitingFor = answer.waitingFor();
                } else {
                    one.decided = answer == null ? VoterResponse.done(0) : answer;
                    decided = true;
                }
            }
        }
        return decided;
    }

    void committed(long version) {
        for (Held one : held.values()) {
            VoterResponse decided = one.decided;
            one.decided = null;
            if (decided == null) {
                continue;
            }
            if (decided.refusal() != null) {
                one.outcome = decided.withVersion(version);
            } else if (one.request.command() instanceof Command.Edit) {
                one.versionToSpread = version;
                one.waitingFor = "every running node to hear of the change";
            } else {
                one.outcome = VoterResponse.done(version);
            }
        }
        held.values().removeIf(Held::tryDeliver);
    }

    /** Answers the edits that every running node now knows, and the requests that have been held long enough. */
    void release(long nowMillis) {
        long knownToAll =
                held.values().stream().anyMatch(one -> one.versionToSpread != 0) ? heartbeats.versionKnownToAll() : 0;
        for (Held one : held.values()) {
            if (one.versionToSpread != 0 && one.versionToSpread <= knownToAll) {
                one.outcome = VoterResponse.done(one.versionToSpread);
            } else if (nowMillis - one.askedAtMillis >= HOLD_MILLIS) {
                one.answer.complete(VoterResponse.waiting(one.waitingFor));
            }
        }
        held.values().removeIf(one -> one.tryDeliver() || nowMillis - one.askedAtMillis >= KEEP_MILLIS);
    }

    void abandon() {
        held.values().forEach(one -> one.answer.complete(VoterResponse.waiting("the controller to elect a leader")));
        held.clear();
    }

    private void finishPending(StateDraft draft, PlacementPlanner planner) {
        ControllerMetadata.Pending pending = draft.metadata().pending();
        if (pending == null || stored == null || stored.requestId() != pending.requestId()) {
            return;
        }
        if (stored.refusal() == null) {
            DefinitionEdits.apply(pending.edit(), draft, planner);
            draft.setMetadata(draft.metadata().withFinished(pending.requestId()));
        } else {
            draft.setMetadata(draft.metadata().withPending(null));
        }
    }

    /** Null means done. */
    private @Nullable VoterResponse decide(
            ControlProtocol.Request request,
            StateDraft draft,
            PlacementPlanner planner,
            long ledForMillis,
            boolean storeKnownDown) {
        OperatorCommands operatorCommands = new OperatorCommands(draft, heartbeats, voters);
        return switch (request.command()) {
            case Command.Refresh _, Command.TrustDisks _ -> null;
            case Command.DeclareGone(String nodeId) -> operatorCommands.declareGone(nodeId);
            case Command.Drain(String nodeId, boolean draining) -> operatorCommands.drain(nodeId, draining);
            case Command.Remove(String nodeId) -> operatorCommands.remove(nodeId);
            case Command.DiscardLogs _ -> {
                draft.setMetadata(draft.metadata().withLogsDiscarded());
                yield null;
            }
            case Command.Edit edit -> decideEdit(request.id(), edit, draft, planner, ledForMillis, storeKnownDown);
        };
    }

    private @Nullable VoterResponse decideEdit(
            long requestId,
            Command.Edit edit,
            StateDraft draft,
            PlacementPlanner planner,
            long ledForMillis,
            boolean storeKnownDown) {
        if (draft.metadata().finished().contains(requestId)) {
            return null;
        }
        if (stored != null && stored.requestId() == requestId && stored.refusal() != null) {
            // The record has held the edit, and a restore may yet go on from that.
            return VoterResponse.refused(stored.refusal().withOutcome(Outcome.UNKNOWN));
        }
        ControllerMetadata.Pending pending = draft.metadata().pending();
        VoterResponse waitingForStore = ledForMillis - storeUpAtMillis < STORE_WAIT_MILLIS
                ? VoterResponse.waiting("the object store")
                : VoterResponse.refused(storeDown(pending != null && pending.requestId() == requestId));
        if (pending != null) {
            return waitingForStore;
        }
        Problem refusal = DefinitionEdits.refusal(edit, draft, heartbeats.smallestMemoryBytes());
        if (refusal != null) {
            return VoterResponse.refused(refusal)
                    .withVerdict(
                            DefinitionEdits.overtaken(edit, draft) != null
                                    ? VoterResponse.Verdict.OVERTAKEN
                                    : VoterResponse.Verdict.NONE);
        }
        if (leases.holdsBack(edit, draft)) {
            return VoterResponse.waiting("every node to confirm an earlier change, or its lease to run out");
        }
        if (!(edit instanceof Command.DropTable || edit instanceof Command.SetCredential) && !heartbeats.hasReports()) {
            return VoterResponse.waiting("the nodes to say how much they can hold");
        }
        if (edit instanceof Command.CreateTable && draft.ring().isEmpty()) {
            if (ledForMillis < VOTER_WAIT_MILLIS && !voters.stream().allMatch(heartbeats::isAnswering)) {
                return VoterResponse.waiting("every voter to register");
            }
            if (!planner.ensureRing()) {
                return VoterResponse.waiting("%s ingest nodes to be up".formatted(PlacementPlanner.REPLICAS));
            }
        }
        // An edit that has started will finish whenever the store is back, so none is started while it is known down.
        if (!storeKnownDown) {
            draft.setMetadata(draft.metadata().withPending(new ControllerMetadata.Pending(requestId, edit)));
        }
        return waitingForStore;
    }

    private static Problem storeDown(boolean started) {
        return started
                ? Problem.of(
                                ErrorCode.UNAVAILABLE,
                                "The object store is down. The change has started, and will be made once the store is back")
                        .withOutcome(Outcome.UNKNOWN)
                : Problem.of(
                                ErrorCode.UNAVAILABLE,
                                "The object store is down, and definitions cannot change without it")
                        .withOutcome(Outcome.NOT_WRITTEN)
                        .withRetryAfterMillis(1_000);
    }
}
