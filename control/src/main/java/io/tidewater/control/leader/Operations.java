package io.tidewater.control.leader;

import io.tidewater.control.plan.Planner;
import io.tidewater.control.protocol.Answer;
import io.tidewater.control.state.Draft;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Problem;
import io.tidewater.spi.cluster.Member;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An operator's commands about nodes. Each is safe to repeat, and returns its answer unless it succeeded. */
record Operations(Draft draft, Roster roster, List<String> voters) {
    @Nullable
    Answer declareGone(String nodeId) {
        Member member = draft.members().get(nodeId);
        if (member == null) {
            return noSuchNode(nodeId);
        }
        if (roster.isAnswering(nodeId)) {
            return invalid("Node %s is running. Drain it or stop it first".formatted(nodeId));
        }
        if (!roster.isDown(nodeId)) {
            return Answer.waiting("node %s to answer or be found down".formatted(nodeId));
        }
        draft.members().put(nodeId, Members.with(member, Member.State.GONE, false));
        return null;
    }

    @Nullable
    Answer drain(String nodeId, boolean draining) {
        if (!draft.members().containsKey(nodeId)) {
            return noSuchNode(nodeId);
        }
        long others = draft.ring().stream()
                .filter(id -> !id.equals(nodeId) && !draft.ledger().draining().contains(id))
                .count();
        if (draining && draft.ring().contains(nodeId) && others < Planner.REPLICAS) {
            return invalid("Draining %s would leave %d ingest nodes for %d replicas. Add a node first"
                    .formatted(nodeId, others, Planner.REPLICAS));
        }
        draft.setLedger(draft.ledger().withDraining(nodeId, draining));
        return null;
    }

    @Nullable
    Answer remove(String nodeId) {
        if (voters.contains(nodeId)) {
            return invalid("Node %s is a voter. Start a replacement under the same ID instead".formatted(nodeId));
        }
        Member member = draft.members().get(nodeId);
        if (member == null) {
            return draft.ledger().removed().contains(nodeId) ? null : noSuchNode(nodeId);
        }
        long replicas = draft.tables().values().stream()
                .flatMap(table -> IntStream.range(0, table.size()).mapToObj(table::get))
                .filter(assignment -> assignment.replicas().contains(nodeId)
                        || assignment.activeReplicas().contains(nodeId))
                .count();
        if (replicas > 0) {
            return invalid("Node %s still holds %,d replicas. Drain it, or declare it gone, and wait for them to move"
                    .formatted(nodeId, replicas));
        }
        if (draft.ring().contains(nodeId)) {
            return invalid("Node %s is still due to get replicas. Drain it, or declare it gone".formatted(nodeId));
        }
        if (!roster.isDown(nodeId)) {
            return invalid("Node %s is running. Stop it first".formatted(nodeId));
        }
        draft.members().remove(nodeId);
        // A node that is down may only hang.
        draft.setLedger(draft.ledger()
                .withDraining(nodeId, false)
                .withRemoved(nodeId)
                .withDisplaced(draft.ledger().displaced().withRemoved(member.runId())));
        return null;
    }

    private static Answer noSuchNode(String nodeId) {
        return Answer.refused(Problem.of(ErrorCode.NOT_FOUND, "No node has ID " + nodeId));
    }

    private static Answer invalid(String message) {
        return Answer.refused(Problem.of(ErrorCode.INVALID_REQUEST, message));
    }
}
