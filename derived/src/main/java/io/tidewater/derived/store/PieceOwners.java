package io.tidewater.derived.store;

import io.tidewater.core.Rendezvous;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.Member;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/**
 * Which node serves and merges a saved piece. Any node can, so nodes that disagree only waste some work.
 *
 * @param running without those that have failed this read
 * @param standbys the query nodes on duty, which are those that hold second copies
 */
public record PieceOwners(Set<String> running, Set<String> onDuty, Set<String> standbys, String self) {
    public static PieceOwners of(ClusterState state, Set<String> failed, String self) {
        Set<String> running = HashSet.newHashSet(state.members().size());
        Set<String> onDuty = HashSet.newHashSet(state.members().size());
        Set<String> standbys = HashSet.newHashSet(state.members().size());
        for (Member member : state.members().values()) {
            if (member.state().isRunning()) {
                running.add(member.id());
                if (member.duty() == Member.Duty.ON) {
                    onDuty.add(member.id());
                    if (member.roles().contains(Member.Role.QUERY)) {
                        standbys.add(member.id());
                    }
                }
            }
        }
        running.removeAll(failed);
        return new PieceOwners(running, onDuty, standbys.isEmpty() ? onDuty : standbys, self);
    }

    /** Its writer has it cached. The pieces of a writer that is down, cold or slow are spread by rendezvous hashing. */
    public String of(Manifest.Entry piece) {
        boolean writerRuns = running.contains(piece.writer());
        if (writerRuns && onDuty.contains(piece.writer())) {
            return piece.writer();
        }
        // A cold or slow writer is the second choice. It may have the only copy outside the store.
        return Rendezvous.first(standbys, piece.key())
                .filter(running::contains)
                .or(() -> Optional.of(piece.writer()).filter(_ -> writerRuns))
                .or(() -> Rendezvous.first(
                        standbys.stream().filter(running::contains).toList(), piece.key()))
                .or(() -> Rendezvous.first(running, piece.key()))
                .orElse(self);
    }
}
