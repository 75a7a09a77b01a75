package io.tidewater.control.leader;

import io.tidewater.control.plan.PlacementPlanner;
import io.tidewater.control.protocol.VoterResponse;
import io.tidewater.control.state.StateDraft;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Problem;
import io.tidewater.spi.cluster.Member;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Carries out an operator's commands about nodes, such as drain and remove. Each is safe to repeat, and returns null if
 * it succeeded, and otherwise the answer to send.
 */
record OperatorCommands(StateDraft draft, HeartbeatManager heartbeats, List<String> voters) {
    @Nullable
    VoterResponse declareGone(String nodeId) {
        Member member = draft.members().get(nodeId);
        if (member == null) {
            return draft.metadata().removed().contains(nodeId) ? null : noSuchNode(nodeId);
        }
        if (heartbeats.isAnswering(nodeId)) {
            return invalid("Node %s is running. Drain it or stop it first".formatted(nodeId));
        }
        if (!heartbeats.isDown(nodeId)) {
            return VoterResponse.waiting("node %s to answer or be found down".formatted(nodeId));
        }
        draft.members().put(nodeId, Members.with(member, Member.State.GONE, false));
        return null;
    }

    @Nullable
    VoterResponse drain(String nodeId, boolean draining) {
        if (!draft.members().containsKey(nodeId)) {
            return noSuchNode(nodeId);
        }
        long others = draft.ring().stream()
                .filter(id -> !id.equals(nodeId) && !draft.metadata().draining().contains(id))
                .count();
        if (draining && draft.ring().contains(nodeId) && others < PlacementPlanner.REPLICAS) {
            return invalid("Draining %s would leave %s ingest nodes for %s replicas. Add a node first"
                    .formatted(nodeId, others, PlacementPlanner.REPLICAS));
        }
        draft.setMetadata(draft.metadata().withDraining(nodeId, draining));
        return null;
    }

    @Nullable
    VoterResponse remove(String nodeId) {
        if (voters.contains(nodeId)) {
            return invalid("Node %s is a voter. Start a replacement under the same ID instead".formatted(nodeId));
        }
        Member member = draft.members().get(nodeId);
        if (member == null) {
            return draft.metadata().removed().contains(nodeId) ? null : noSuchNode(nodeId);
        }
        long replicas = draft.tables().values().stream()
                .flatMap(table -> IntStream.range(0, table.size()).mapToObj(table::get))
                .filter(assignment -> assignment.replicas().contains(nodeId)
                        || assignment.activeReplicas().contains(nodeId))
                .count();
        if (replicas > 0) {
            return invalid(String.format(
                    Locale.ROOT,
                    "Node %s still holds %,d replicas. Drain it, or declare it gone, and wait for them to move",
                    nodeId,
                    replicas));
        }
        if (draft.ring().contains(nodeId)) {
            return invalid("Node %s is still due to get replicas. Drain it, or declare it gone".formatted(nodeId));
        }
        if (!heartbeats.isDown(nodeId)) {
            return invalid("Node %s is running. Stop it first".formatted(nodeId));
        }
        draft.members().remove(nodeId);
        // A node that is down may only hang.
        draft.setMetadata(draft.metadata()
                .withDraining(nodeId, false)
                .withRemoved(nodeId)
                .withDisplaced(draft.metadata().displaced().withRemoved(member.runId())));
        return null;
    }

    private static VoterResponse noSuchNode(String nodeId) {
        return VoterResponse.refused(Problem.of(ErrorCode.NOT_FOUND, "No node has ID " + nodeId));
    }

    private static VoterResponse invalid(String message) {
        return VoterResponse.refused(Problem.of(ErrorCode.INVALID_REQUEST, message));
    }
}
