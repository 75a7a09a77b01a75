package io.tidewater.query.stage.store;

import io.tidewater.core.PartitionId;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.Member;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/** Which node serves and merges a saved piece. Any node can, so nodes that disagree only waste some work. */
public record Owners(List<String> running, String self) {
    public static Owners of(ClusterState state, Set<String> failed, String self) {
        List<String> running = state.members().values().stream()
                .filter(member -> member.state() == Member.State.UP || member.state() == Member.State.LEAVING)
                .map(Member::id)
                .filter(id -> !failed.contains(id))
                .sorted()
                .toList();
        return new Owners(running, self);
    }

    /** Its writer has it cached. The pieces of a writer that is down are spread by rendezvous hashing. */
    public String of(Manifest.Entry piece) {
        if (running.contains(piece.writer())) {
            return piece.writer();
        }
        return running.stream()
                .max(Comparator.comparingInt(node -> PartitionId.ofProducer(node + piece.key(), Integer.MAX_VALUE)))
                .orElse(self);
    }
}
