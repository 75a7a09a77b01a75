package io.tidewater.control.raft;

import static io.tidewater.spi.testing.Waiting.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.control.state.ControlState;
import io.tidewater.control.state.StateDelta;
import io.tidewater.peers.testing.LoopbackNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.AutoCloseableLock;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.apache.ratis.util.ProtoUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Races inside Ratis 3.3.0. The test plays the leader of one real follower. */
class RaftMemberTest {
    private static final String DURING_APPEND = "RaftServerImpl.appendEntries.logComplete";
    private static final List<String> VOTERS = List.of("follower", "leader", "third");

    private LoopbackNode node;
    private RaftMember member;
    private TermIndex last;

    @BeforeEach
    void follow(@TempDir Path folder) throws IOException {
        node = new LoopbackNode("follower", folder, Map.of());
        VoterGate gate = new VoterGate("follower", VOTERS);
        member = new RaftMember(
                "follower",
                VOTERS,
                gate,
                folder.resolve("control"),
                node.context().peers(),
                1_000,
                () -> {});
        VoterStatus empty = member.status();
        gate.hear(Map.of("follower", empty, "leader", empty, "third", empty), Set.of());
        append(1);
    }

    @AfterEach
    void stop() {
        CodeInjectionForTesting.remove(DURING_APPEND);
        node.close();
    }

    /** RATIS-2644. The old leader would count the answer, and commit an entry that the election has not seen. */
    @Test
    void aFollowerAcknowledgesNoEntryAfterItHasVotedForItselfInALaterTerm() throws Exception {
        CompletableFuture<Long> termAtTheEnd = new CompletableFuture<>();
        FutureTask<?> standing = new FutureTask<>(this::standAndAwaitTerm2);
        CodeInjectionForTesting.put(DURING_APPEND, (voter, _, _) -> {
            if (!voter.toString().equals("follower")) {
                return false;
            }
            Thread candidate = Thread.ofPlatform().start(standing);
            await("it has stood, or waits for the append", () -> standing.isDone() || waitsForLock(candidate));
            return termAtTheEnd.complete(member.status().term());
        });

        try (RaftMember _ = member) {
            AppendEntriesReplyProto reply = append(1);

            assertThat(reply.getResult()).isEqualTo(AppendEntriesReplyProto.AppendResult.SUCCESS);
            assertThat(termAtTheEnd).isCompletedWithValue(1L);
            standing.get(1, TimeUnit.MINUTES);
        }
    }

    /** RATIS-2719. Closing takes the log's lock, and then waits for a thread that may be next in line for it. */
    @Test
    void aLogClosesWhileItsCacheIsDueForEviction() throws Exception {
        // Each term closes a segment. Reading them all then fills the cache beyond its two.
        for (int term = 2; term <= 5; term++) {
            append(term);
        }
        RaftLogBase log = (RaftLogBase) member.log();
        FutureTask<?> closing = new FutureTask<>(() -> {
            member.close();
            return true;
        });

        try (AutoCloseableLock _ = log.writeLock()) {
            Thread.ofPlatform().daemon().start(closing);
            await(
                    "it waits for the lock",
                    () -> Thread.getAllStackTraces().entrySet().stream()
                            .anyMatch(thread -> waitsForLock(thread.getKey())
                                    && List.of(thread.getValue()).toString().contains("SegmentedRaftLog.close")));
            for (long index = 0; index <= last.getIndex(); index++) {
                log.get(index);
            }
            RaftMember.cacheEvictionOf(log).signal();
            await(
                    "the evicting thread waits too, or has ended",
                    () -> Thread.getAllStackTraces().keySet().stream()
                            .filter(thread -> thread.getName().matches("follower@.*cacheEviction.*"))
                            .allMatch(RaftMemberTest::waitsForLock));
        }

        closing.get(20, TimeUnit.SECONDS);
    }

    private Boolean standAndAwaitTerm2() throws IOException {
        await("it has voted for itself", () -> {
            try {
                if (member.status().term() == 1) {
                    member.succeed("leader");
                }
            } catch (IOException e) {
                throw new AssertionError(e);
            }
            return member.status().term() > 1;
        });
        return true;
    }

    private static boolean waitsForLock(Thread thread) {
        Object blocker = LockSupport.getBlocker(thread);
        return blocker != null && blocker.getClass().getName().contains("Reentrant");
    }

    private AppendEntriesReplyProto append(long term) throws IOException {
        byte[] change =
                StateDelta.between(ControlState.EMPTY, ControlState.EMPTY).encode();
        long index = last == null ? 0 : last.getIndex() + 1;
        AppendEntriesRequestProto.Builder request = AppendEntriesRequestProto.newBuilder()
                .setServerRequest(RaftRpcRequestProto.newBuilder()
                        .setRequestorId(ByteString.copyFromUtf8("leader"))
                        .setReplyId(ByteString.copyFromUtf8("follower"))
                        .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(RaftMember.GROUP_ID)))
                .setLeaderTerm(term)
                .setLeaderCommit(-1)
                .addEntries(LogEntryProto.newBuilder()
                        .setTerm(term)
                        .setIndex(index)
                        .setStateMachineLogEntry(
                                StateMachineLogEntryProto.newBuilder().setLogData(ByteString.copyFrom(change))));
        if (last != null) {
            request.setPreviousLog(last.toProto());
        }
        last = TermIndex.valueOf(term, index);
        return AppendEntriesReplyProto.parseFrom(member.receive(new PeersRpc.Envelope(
                        PeersRpc.Kind.APPEND, request.build().toByteArray(), false))
                .protobuf());
    }
}
