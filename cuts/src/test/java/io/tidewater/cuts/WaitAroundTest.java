package io.tidewater.cuts;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Deadline;
import io.tidewater.core.Token;
import io.tidewater.cuts.route.LeaderRound;
import io.tidewater.peers.testing.LoopbackNode;
import io.tidewater.spi.node.Peers;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WaitAroundTest {
    @Test
    void aWaitReachesItsLeaderThroughAThirdNode(@TempDir Path folder) throws InterruptedException {
        List<LoopbackNode> nodes = Stream.of("asker", "leader", "third")
                .map(id -> new LoopbackNode(id, folder, Map.of()))
                .toList();
        try {
            Peers asker = nodes.get(0).context().peers();
            asker.locate("third", nodes.get(2).address());
            LoopbackNode.introduce(nodes.subList(1, 3));
            nodes.get(1).context().peers().fanout().serve(StageProtocol.AWAIT, (terms, marks, _) -> {
                assertThat(terms.stage()).isEqualTo(Stage.DURABLE);
                return CompletableFuture.completedFuture(marks.subList(1, 2));
            });
            Deadline deadline = Deadline.afterMillis(30_000);
            LeaderRound<Token.Mark> round = StageProtocol.awaiting(asker.fanout(), 1, () -> Stage.DURABLE, deadline);
            List<Token.Mark> marks = List.of(new Token.Mark(1, 0, 5), new Token.Mark(1, 1, 7));

            List<Token.Mark> left = null;
            while (left == null && !deadline.hasPassed()) {
                Thread.sleep(20);
                left = round.ask(Map.of("leader", marks))
                        .get("leader")
                        .exceptionally(_ -> null)
                        .join();
            }

            assertThat(left).containsExactly(marks.getLast());
        } finally {
            nodes.forEach(LoopbackNode::close);
        }
    }
}
