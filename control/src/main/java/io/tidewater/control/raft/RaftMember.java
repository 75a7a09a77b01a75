package io.tidewater.control.raft;

import io.tidewater.control.leader.ControllerTimeouts;
import io.tidewater.control.state.ControlState;
import io.tidewater.control.state.StateDelta;
import io.tidewater.core.Deadline;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.node.Peers;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Field;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.SnapshotManagementRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageDirectory;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.AwaitToRun;
import org.apache.ratis.util.IOUtils;
import org.apache.ratis.util.ProtoUtils;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One run of a Ratis server on one folder. Any thread may call. */
final class RaftMember implements AutoCloseable {
    static final RaftGroupId GROUP_ID =
            RaftGroupId.valueOf(UUID.nameUUIDFromBytes("tidewater-controller".getBytes(StandardCharsets.UTF_8)));

    /** A leader whose disk hangs still sends heartbeats, so it must give way by itself if a commit takes this long. */
    private static final long COMMIT_MILLIS = 3_000;

    /** A candidate asks for votes at least once in an election's time. */
    private static final long MUTE_CANDIDATE_MILLIS = 3 * ControllerTimeouts.ELECTION_MILLIS;

    private static final long CHECK_MILLIS = 1_000;

    private static final Logger LOG = LoggerFactory.getLogger(RaftMember.class);

    private final ClientId clientId = ClientId.randomId();
    private final AtomicLong lastCallId = new AtomicLong();
    private final List<String> voters;
    private final VoterGate gate;
    private final ControlStateMachine stateMachine;
    private final PeersRpc rpc;
    private final RaftServer server;
    private final RaftServer.Division division;

    /**
     * Held for each message and to stand for election. Ratis 3.3.0 would otherwise acknowledge an entry after it has voted in a later
     * term (RATIS-2644). Its own election timeout does wait for an append.
     */
    private final Lock turn = new ReentrantLock(true);

    // Owned by the caller of check.
    private long checkedAtMillis = Deadline.nowMillis();
    private long voteRequestsSeen;
    private long muteMillis;
    private CompletableFuture<?> mending = CompletableFuture.completedFuture(null);

    RaftMember(
            String self,
            List<String> voters,
            VoterGate gate,
            Path directory,
            Peers peers,
            long snapshotEvery,
            Runnable onRoleChange)
            throws IOException {
        this.voters = voters;
        this.gate = gate;
        Path incarnation = Files.createDirectories(directory).resolve("incarnation");
        RatisFiles files = new RatisFiles(directory, directory.resolve(GROUP_ID.getUuid() + "/current"));
        files.settleVoters(voters, Files.exists(incarnation));
        files.raiseTerm(gate.floorTerm());
        stateMachine = new ControlStateMachine(incarnation, onRoleChange);
        rpc = new PeersRpc(peers, gate, stateMachine);
        Parameters parameters = new Parameters();
        parameters.put(PeersRpcType.RPC_PARAMETER, rpc, PeersRpc.class);
        server = RaftServer.newBuilder()
                .setServerId(RaftPeerId.valueOf(self))
                .setGroup(RaftGroup.valueOf(GROUP_ID, peersOf(voters)))
                .setStateMachine(stateMachine)
                .setOption(RaftStorage.StartupOption.RECOVER)
                .setProperties(properties(directory, snapshotEvery))
                .setParameters(parameters)
                .build();
        try {
            server.start();
            division = server.getDivision(GROUP_ID);
        } catch (IOException | RuntimeException e) {
            server.close();
            throw e;
        }
    }

    /**
     * The log's files, if it ends before the snapshot does, as after a crash or damage. They hold nothing new, and Ratis
     * would take the next entry for a gap in them and refuse it for good.
     */
    List<Path> overtakenSegments() throws IOException {
        TermIndex last = division.getRaftLog().getLastEntryTermIndex();
        SnapshotInfo snapshot = stateMachine.getLatestSnapshot();
        if (last == null || snapshot == null || last.getIndex() >= snapshot.getIndex()) {
            return List.of();
        }
        return LogSegmentPath.getLogSegmentPaths(division.getRaftStorage()).stream()
                .map(LogSegmentPath::getPath)
                .toList();
    }

    List<LiveSegment> segments() throws IOException {
        return LiveSegment.in(
                division.getRaftStorage().getStorageDir().getCurrentDir().toPath());
    }

    RaftSnapshots snapshots() {
        return stateMachine.getStateMachineStorage();
    }

    /** Drops the closed segments that the latest snapshot replaces, and asks for a new one. */
    void compact() throws IOException {
        SnapshotInfo snapshot = stateMachine.getLatestSnapshot();
        if (snapshot != null) {
            // A crash may have come between that snapshot and its own purge.
            division.getRaftLog().purge(snapshot.getIndex());
        }
        requestSnapshot();
    }

    /** Otherwise a loss of power could bring deleted files back. */
    void syncFolders() throws IOException {
        RaftStorageDirectory folders = division.getRaftStorage().getStorageDir();
        for (File folder : List.of(folders.getCurrentDir(), folders.getStateMachineDir())) {
            try (FileChannel channel = FileChannel.open(folder.toPath())) {
                channel.force(true);
            }
        }
    }

    /** Whether the term on the disk is below that of the log's last entry. */
    boolean hasLostTerm() {
        return division.getInfo().getCurrentTerm() < status().end().term();
    }

    VoterGate gate() {
        return gate;
    }

    ControlState state() {
        return stateMachine.state();
    }

    /** Fails if Ratis has stopped working, so that the folder must be opened again. One thread calls it, and often. */
    void check() throws IOException {
        Throwable failure = stateMachine.logFailure();
        if (failure != null) {
            throw new IOException("Its log could not be written: " + failure.getMessage(), failure);
        }
        if (!division.getInfo().isAlive()) {
            throw new IOException("Ratis has shut down, as it does when its disk fails");
        }
        if (Deadline.nowMillis() - checkedAtMillis < CHECK_MILLIS) {
            return;
        }
        checkedAtMillis = Deadline.nowMillis();
        // A candidate that cannot write its new term ends its election, and never begins another.
        long requests = rpc.voteRequests();
        muteMillis = division.getInfo().isCandidate() && requests == voteRequestsSeen ? muteMillis + CHECK_MILLIS : 0;
        voteRequestsSeen = requests;
        if (muteMillis >= MUTE_CANDIDATE_MILLIS) {
            throw new IOException("Its election has broken off, as it does when its disk is full");
        }
        if (division.getInfo().isLeader()) {
            stateMachine.mendSnapshot();
            mendLog();
            mendVoters();
        }
    }

    /**
     * Stops Ratis. Returns whether the gate knows all of this voter's votes and acknowledgments, so that Ratis can be
     * started again behind the same gate.
     */
    boolean closeRemembering() throws IOException {
        boolean alive = division.getInfo().isAlive();
        try {
            if (alive) {
                rpc.silence();
                RaftLog log = division.getRaftLog();
                TermIndex synced = log.getTermIndex(log.getFlushIndex());
                gate.remember(
                        division.getInfo().getCurrentTerm(),
                        synced == null ? status().end() : VoterStatus.LogEnd.of(synced.getTerm(), synced.getIndex()));
            }
        } finally {
            close();
        }
        return alive;
    }

    /** The term in which this voter leads and has applied all earlier terms' entries, or 0. */
    long leadingTerm() {
        long term = division.getInfo().getCurrentTerm();
        boolean leading = division.getInfo().isLeaderReady()
                && stateMachine.getLastAppliedTermIndex().getTerm() == term;
        return leading ? term : 0;
    }

    @Nullable
    String leader() {
        RaftPeerId leader = division.getInfo().getLeaderId();
        return leader == null ? null : leader.toString();
    }

    boolean isInDoubt() {
        return gate.isInDoubt(stateMachine.lastChangeIndex());
    }

    VoterStatus status() {
        TermIndex last = division.getRaftLog().getLastEntryTermIndex();
        SnapshotInfo snapshot = stateMachine.getLatestSnapshot();
        if (snapshot != null && (last == null || last.getIndex() < snapshot.getIndex())) {
            last = snapshot.getTermIndex();
        }

        VoterStatus.LogEnd end =
                last == null ? VoterStatus.LogEnd.EMPTY : VoterStatus.LogEnd.of(last.getTerm(), last.getIndex());
        long incarnation = stateMachine.incarnation();
        return new VoterStatus(
                Math.max(division.getInfo().getCurrentTerm(), gate.floorTerm()),
                end,
                incarnation,
                goneVoters(),
                incarnation == 0 ? last != null && !holdsState() : gate.needsAnswers(end) || isInDoubt(),
                !gate.isOpen());
    }

    PeersRpc.Envelope receive(PeersRpc.Envelope message) throws IOException {
        turn.lock();
        try {
            return rpc.receive(message, server, division.getInfo().getCurrentTerm());
        } finally {
            turn.unlock();
        }
    }

    /** Completes with whether the change is known to have been committed and applied. */
    CompletableFuture<Boolean> propose(byte[] change) {
        RaftClientRequest request = RaftClientRequest.newBuilder()
                .setClientId(clientId)
                .setServerId(server.getId())
                .setGroupId(GROUP_ID)
                .setCallId(lastCallId.incrementAndGet())
                .setMessage(Message.valueOf(ByteString.copyFrom(change)))
                .setType(RaftClientRequest.writeRequestType())
                .build();
        try {
            return server.submitClientRequestAsync(request)
                    .copy()
                    .orTimeout(COMMIT_MILLIS, TimeUnit.MILLISECONDS)
                    .whenComplete((_, failure) -> {
                        if (failure instanceof TimeoutException) {
                            Thread.startVirtualThread(this::giveUpLead);
                        }
                    })
                    .handle((reply, failure) -> failure == null
                            && reply.isSuccess()
                            && reply.getMessage().getContent().equals(ControlStateMachine.APPLIED.getContent()));
        } catch (IOException | RuntimeException e) {
            return CompletableFuture.completedFuture(false);
        }
    }

    /** Stands for election, unless its disk takes too long over an append. */
    void succeed(String leader) throws IOException {
        try {
            if (turn.tryLock(ControllerTimeouts.ELECTION_MILLIS, TimeUnit.MILLISECONDS)) {
                try {
                    stand(leader);
                } finally {
                    turn.unlock();
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw IOUtils.toInterruptedIOException("It was about to stand for election", e);
        }
    }

    /** By the path that Ratis has for a leader to name its successor. */
    private void stand(String leader) throws IOException {
        VoterStatus.LogEnd end = status().end();
        server.startLeaderElection(StartLeaderElectionRequestProto.newBuilder()
                .setServerRequest(RaftRpcRequestProto.newBuilder()
                        .setRequestorId(RaftPeerId.valueOf(leader).toByteString())
                        .setReplyId(server.getId().toByteString())
                        .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(GROUP_ID)))
                .setLeaderLastEntry(TermIndex.valueOf(end.term(), end.index()).toProto())
                .build());
    }

    @Override
    public void close() throws IOException {
        // Ratis 3.3.0 waits for that thread while it holds a lock that the thread may need (RATIS-2719).
        cacheEvictionOf(log()).close();
        server.close();
    }

    RaftLog log() {
        return division.getRaftLog();
    }

    static AwaitToRun cacheEvictionOf(RaftLog log) {
        try {
            Field field = SegmentedRaftLog.class.getDeclaredField("cacheEviction");
            field.setAccessible(true);
            return (AwaitToRun) field.get(log);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("This release of Ratis evicts its cache in another way", e);
        }
    }

    /**
     * Ratis reads old entries from the disk for a voter that lacks them, and would try a damaged one without end. A snapshot of
     * what is in memory takes their place.
     */
    private void mendLog() throws IOException {
        RaftLog log = division.getRaftLog();
        long[] wanted = division.getInfo().getFollowerNextIndices();
        long first = Math.max(
                log.getStartIndex(),
                wanted == null ? Long.MAX_VALUE : LongStream.of(wanted).min().orElse(Long.MAX_VALUE));
        try {
            for (long index = first; index <= division.getInfo().getLastAppliedIndex(); index++) {
                log.get(index);
            }
        } catch (RaftLogIOException e) {
            LOG.warn("A snapshot replaces the controller's log, which cannot be read: {}", e.getMessage());
            requestSnapshot();
        }
    }

    private void requestSnapshot() throws IOException {
        server.snapshotManagement(SnapshotManagementRequest.newCreate(
                clientId, server.getId(), GROUP_ID, lastCallId.incrementAndGet(), COMMIT_MILLIS, 1));
    }

    /** Releases before 0.4.0 could commit a damaged list. Ratis changes it by a joint step, once the newcomer has the log. */
    private void mendVoters() throws IOException {
        Set<String> listed = division.getRaftConf().getCurrentPeers().stream()
                .map(peer -> peer.getId().toString())
                .collect(Collectors.toSet());
        if (!listed.equals(Set.copyOf(voters))
                && mending.isDone()
                && division.getInfo().isLeaderReady()) {
            LOG.warn("The controller's log names the voters {}, and is being set to {}", listed, voters);
            mending = server.setConfigurationAsync(new SetConfigurationRequest(
                    clientId, server.getId(), GROUP_ID, lastCallId.incrementAndGet(), peersOf(voters)));
        }
    }

    private static List<RaftPeer> peersOf(List<String> voters) {
        return voters.stream()
                .map(voter -> RaftPeer.newBuilder().setId(voter).build())
                .toList();
    }

    CompletableFuture<?> stepDown() throws IOException {
        return server.transferLeadershipAsync(new TransferLeadershipRequest(
                clientId, server.getId(), GROUP_ID, lastCallId.incrementAndGet(), null, COMMIT_MILLIS));
    }

    private void giveUpLead() {
        LOG.warn("A change has not committed in {} ms, so this voter gives up the lead", COMMIT_MILLIS);
        try {
            stepDown();
        } catch (IOException e) {
            LOG.warn("It could not step down", e);
        }
    }

    private boolean holdsState() {
        // In this order, an entry that is applied meanwhile is seen one way or the other.
        return stateMachine.incarnation() != 0
                || unapplied().anyMatch(change -> change.incarnation() != 0)
                || stateMachine.incarnation() != 0;
    }

    private Stream<StateDelta> unapplied() {
        RaftLog log = division.getRaftLog();
        return LongStream.range(division.getInfo().getLastAppliedIndex() + 1, log.getNextIndex())
                .mapToObj(index -> {
                    try {
                        return log.get(index);
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                })
                .filter(entry -> entry != null && entry.hasStateMachineLogEntry())
                .map(ControlStateMachine::changeOf);
    }

    /** A voter that has come back in an entry which is not applied yet, as just after a restart, is not among them. */
    private List<String> goneVoters() {
        Stream<StateDelta> unapplied = unapplied();
        Map<String, Member> members = stateMachine.state().members();
        List<String> gone = new ArrayList<>(voters);
        gone.removeIf(voter -> !members.containsKey(voter) || members.get(voter).state() != Member.State.GONE);
        if (!gone.isEmpty()) {
            unapplied
                    .flatMap(change -> change.members().stream())
                    .filter(member -> member.state() != Member.State.GONE)
                    .forEach(member -> gone.remove(member.id()));
        }
        return gone;
    }

    private static RaftProperties properties(Path directory, long snapshotEvery) {
        RaftProperties properties = new RaftProperties();
        RaftConfigKeys.Rpc.setType(properties, new PeersRpcType());
        RaftServerConfigKeys.setStorageDir(properties, List.of(directory.toFile()));
        // Ratis would shut down after a long pause of the process, and give up the lead after a short one.
        RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.valueOf(36_500, TimeUnit.DAYS));
        RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(properties, millis(2_000));

        // These only catch a leader whose process answers while its Raft does not. LeaderFailureDetector finds the
        // others sooner.
        RaftServerConfigKeys.Rpc.setTimeoutMin(properties, millis(1_500));
        RaftServerConfigKeys.Rpc.setTimeoutMax(properties, millis(ControllerTimeouts.ELECTION_MILLIS));
        RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMin(properties, millis(100));
        RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMax(properties, millis(350));
        RaftServerConfigKeys.Rpc.setSleepTime(properties, millis(100));

        RaftServerConfigKeys.ThreadPool.setProxySize(properties, 1);
        RaftServerConfigKeys.ThreadPool.setProxyCached(properties, false);
        RaftServerConfigKeys.ThreadPool.setServerSize(properties, 1);
        RaftServerConfigKeys.ThreadPool.setServerCached(properties, false);
        RaftServerConfigKeys.ThreadPool.setClientSize(properties, 1);
        RaftServerConfigKeys.ThreadPool.setClientCached(properties, false);

        // A log that is damaged part way is just an old one, which the gate makes safe.
        RaftServerConfigKeys.Log.setCorruptionPolicy(
                properties, RaftServerConfigKeys.Log.CorruptionPolicy.WARN_AND_RETURN);
        RaftServerConfigKeys.Log.setSegmentSizeMax(properties, SizeInBytes.valueOf("8MB"));
        RaftServerConfigKeys.Log.setSegmentCacheNumMax(properties, 2);
        RaftServerConfigKeys.Log.setPreallocatedSize(properties, SizeInBytes.valueOf("1MB"));
        RaftServerConfigKeys.Log.Appender.setBufferByteLimit(properties, RatisFiles.MAX_ENTRY);
        RaftServerConfigKeys.Log.setPurgeUptoSnapshotIndex(properties, true);
        RaftServerConfigKeys.Log.setPurgeGap(properties, 1);
        RaftServerConfigKeys.Snapshot.setAutoTriggerEnabled(properties, true);
        RaftServerConfigKeys.Snapshot.setAutoTriggerThreshold(properties, snapshotEvery);
        RaftServerConfigKeys.Snapshot.setRetentionFileNum(properties, 2);
        return properties;
    }

    private static TimeDuration millis(long value) {
        return TimeDuration.valueOf(value, TimeUnit.MILLISECONDS);
    }
}
