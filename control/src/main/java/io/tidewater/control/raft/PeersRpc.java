package io.tidewater.control.raft;

import io.tidewater.core.TidewaterException;
import io.tidewater.core.wire.Method;
import io.tidewater.spi.node.Peers;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.util.IOUtils;

/**
 * Carries Ratis's messages over the nodes' own connections, so they need no port of their own and pass the same check
 * of the cluster secret. Every message in either direction passes the {@link VoterGate}.
 */
final class PeersRpc implements RaftServerRpc {
    static final Method<Envelope, Envelope> RAFT =
            Method.of(110, "raft", Method.Lane.CONTROLLER, Envelope.class, Envelope.class);

    private static final long CALL_MILLIS = 2_000;
    private static final long SNAPSHOT_CALL_MILLIS = 10_000;

    enum Kind {
        VOTE,
        APPEND,
        SNAPSHOT
    }

    /** {@code inDoubt} is set on a vote or an acknowledgment from a voter that is {@linkplain VoterGate#isInDoubt in doubt}. */
    record Envelope(Kind kind, byte[] protobuf, boolean inDoubt) {}

    private final Peers peers;
    private final VoterGate gate;
    private final ControlStateMachine stateMachine;
    private final AtomicLong voteRequests = new AtomicLong();

    private volatile boolean silenced;

    PeersRpc(Peers peers, VoterGate gate, ControlStateMachine stateMachine) {
        this.peers = peers;
        this.gate = gate;
        this.stateMachine = stateMachine;
    }

    /** Stops all Raft messages to and from this voter, so that it can no longer vote or acknowledge an entry. */
    void silence() {
        silenced = true;
    }

    /** How often Ratis has tried to ask for a vote. */
    long voteRequests() {
        return voteRequests.get();
    }

    /** Hands a message from another voter to Ratis. It blocks while the log is synced. */
    Envelope receive(Envelope message, RaftServer server, long ownTerm) throws IOException {
        MessageLite reply = switch (message.kind()) {
            case VOTE -> {
                RequestVoteRequestProto request = RequestVoteRequestProto.parseFrom(message.protobuf());
                requireMayVote(request);
                // Ratis ignores the votes of empty logs, which would strand a sole survivor. The gate has
                // made them safe.
                yield server.requestVote(request).toBuilder().clearLastEntry().build();
            }
            case APPEND -> {
                AppendEntriesRequestProto request = AppendEntriesRequestProto.parseFrom(message.protobuf());
                requireMayFollow(request.getLeaderTerm(), ownTerm);
                yield server.appendEntries(request);
            }
            case SNAPSHOT -> {
                InstallSnapshotRequestProto request = InstallSnapshotRequestProto.parseFrom(message.protobuf());
                requireMayFollow(request.getLeaderTerm(), ownTerm);
                yield server.installSnapshot(request);
            }
        };
        requireRunning();
        return new Envelope(message.kind(), reply.toByteArray(), message.kind() != Kind.SNAPSHOT && isInDoubt());
    }

    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        voteRequests.incrementAndGet();
        requireMayVote(request);
        Envelope reply = call(request.getServerRequest(), Kind.VOTE, request);
        if (reply.inDoubt() && !request.getPreVote()) {
            gate.doubt(endOf(request));
        }
        return RequestVoteReplyProto.parseFrom(reply.protobuf());
    }

    @Override
    public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) throws IOException {
        Envelope envelope = call(request.getServerRequest(), Kind.APPEND, request);
        AppendEntriesReplyProto reply = AppendEntriesReplyProto.parseFrom(envelope.protobuf());
        boolean couldCommit = reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS
                && reply.getNextIndex() - 1
                        > stateMachine.getLastAppliedTermIndex().getIndex();
        // A leader that has outlived the restart of the others may have been deposed in a term that their disks have
        // lost.
        if (couldCommit && envelope.inDoubt() && !isInDoubt()) {
            throw new IOException(
                    "That voter has restarted with most others, and helps only a leader that they have elected");
        }
        return reply;
    }

    @Override
    public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) throws IOException {
        if (stateMachine.mendSnapshot()) {
            throw new IOException("This part was read from a damaged snapshot");
        }
        return InstallSnapshotReplyProto.parseFrom(
                call(request.getServerRequest(), Kind.SNAPSHOT, request).protobuf());
    }

    @Override
    public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
            throws IOException {
        throw new IOException("The controller's leadership is never handed over, only won");
    }

    @Override
    public RpcType getRpcType() {
        return new PeersRpcType();
    }

    @Override
    public InetSocketAddress getInetSocketAddress() {
        return InetSocketAddress.createUnresolved("peers", 0);
    }

    // The node owns the connections and the addresses, so these have nothing to do.

    @Override
    public void start() {}

    @Override
    public void addRaftPeers(Collection<RaftPeer> added) {}

    @Override
    public void handleException(RaftPeerId peer, Exception failure, boolean reconnect) {}

    @Override
    public void close() {}

    private void requireRunning() throws IOException {
        if (silenced) {
            throw new IOException("This voter is closing its log");
        }
    }

    /** Ratis itself refuses a leader of an earlier term than its own, and its answer makes that leader give way. */
    private void requireMayFollow(long term, long ownTerm) throws IOException {
        if (!gate.mayFollow(term) && !(gate.isOpen() && term < ownTerm)) {
            throw new IOException("This voter has restarted, and cannot follow term %s yet".formatted(term));
        }
    }

    private void requireMayVote(RequestVoteRequestProto request) throws IOException {
        if (!gate.mayVote(request.getPreVote(), request.getCandidateTerm(), endOf(request))) {
            throw new IOException("This voter has restarted, and cannot vote for that term and log");
        }
    }

    private static VoterStatus.LogEnd endOf(RequestVoteRequestProto request) {
        TermIndexProto end = request.getCandidateLastEntry();
        return VoterStatus.LogEnd.of(end.getTerm(), end.getIndex());
    }

    private boolean isInDoubt() {
        return gate.isInDoubt(stateMachine.lastChangeIndex());
    }

    private Envelope call(RaftRpcRequestProto header, Kind kind, MessageLite request) throws IOException {
        requireRunning();
        try {
            Envelope reply = peers.call(
                            header.getReplyId().toStringUtf8(),
                            RAFT,
                            new Envelope(kind, request.toByteArray(), false),
                            kind == Kind.SNAPSHOT ? SNAPSHOT_CALL_MILLIS : CALL_MILLIS)
                    .get();
            requireRunning();
            return reply;
        } catch (ExecutionException e) {
            throw new IOException(TidewaterException.from(e).getMessage(), e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw IOUtils.toInterruptedIOException("Ratis is changing this voter's role", e);
        }
    }
}
