package io.tidewater.derived.store;

import io.tidewater.core.Rendezvous;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.Member;
import java.util.HashSet;
import java.util.Set;

/** Which node serves and merges a saved piece. Any node can, so nodes that disagree only waste some work. */
public record Owners(Set<String> running, Set<String> serving, String self) {
    public static Owners of(ClusterState state, Set<String> failed, String self) {
        Set<String> running = HashSet.newHashSet(state.members().size());
        Set<String> onDuty = HashSet.newHashSet(state.members().size());
        for (Member member : state.members().values()) {
            if (member.state().isRunning() && !failed.contains(member.id())) {
                running.add(member.id());
                if (member.duty() == Member.Duty.ON) {
                    onDuty.add(member.id());
                }
            }
        }
        // A node that is cold or slow is the second choice. It may have the only copy outside the store.
        return new Owners(running, failed.isEmpty() && !onDuty.isEmpty() ? onDuty : running, self);
    }

    /** Its writer has it cached. The pieces of a writer that is down are spread by rendezvous hashing. */
    public String of(Manifest.Entry piece) {
        if (serving.contains(piece.writer())) {
            return piece.writer();
        }
        return Rendezvous.first(serving, piece.key()).orElse(self);
    }
}
