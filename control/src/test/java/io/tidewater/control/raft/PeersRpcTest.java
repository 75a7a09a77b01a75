package io.tidewater.control.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.peers.testing.LoopbackNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PeersRpcTest {
    /** The leader was paused, the others went on without it, and both have come back on their disks from before that. */
    @Test
    void onlyALeaderThatIsInDoubtItselfCountsAFollowerThatIs(@TempDir Path folder) throws IOException {
        try (LoopbackNode leader = new LoopbackNode("a", folder.resolve("a"), Map.of());
                LoopbackNode follower = new LoopbackNode("b", folder.resolve("b"), Map.of())) {
            LoopbackNode.introduce(List.of(leader, follower));
            AppendEntriesReplyProto taken = AppendEntriesReplyProto.newBuilder()
                    .setResult(AppendEntriesReplyProto.AppendResult.SUCCESS)
                    .setNextIndex(31)
                    .build();
            follower.context()
                    .peers()
                    .serve(
                            PeersRpc.RAFT,
                            (_, _) -> CompletableFuture.completedFuture(
                                    new PeersRpc.Envelope(PeersRpc.Kind.APPEND, taken.toByteArray(), true)));
            VoterGate gate = new VoterGate("a", List.of("a", "b", "c"));
            PeersRpc rpc = new PeersRpc(
                    leader.context().peers(), gate, new ControlStateMachine(folder.resolve("incarnation"), () -> {}));
            AppendEntriesRequestProto append = AppendEntriesRequestProto.newBuilder()
                    .setServerRequest(RaftRpcRequestProto.newBuilder().setReplyId(ByteString.copyFromUtf8("b")))
                    .build();

            assertThatThrownBy(() -> rpc.appendEntries(append)).hasMessageContaining("has restarted with most others");

            gate.doubt(new VoterStatus.LogEnd(1, 29));
            assertThat(rpc.appendEntries(append)).isEqualTo(taken);
        }
    }
}
