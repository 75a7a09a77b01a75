package io.tidewater.control.raft;

import io.tidewater.control.leader.ControllerTimeouts;
import io.tidewater.control.protocol.OperatorAdvice;
import io.tidewater.control.protocol.VoterResponse;
import io.tidewater.control.state.ControlState;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Since;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.wire.Empty;
import io.tidewater.core.wire.Method;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.node.Peers;
import io.tidewater.spi.task.Background;
import io.tidewater.spi.task.FailureTracker;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's member of the controller's Raft group. It starts Ratis, gathers the answers that the {@link VoterGate}
 * needs, starts afresh from a disk that cannot be used, and calls an election as soon as most voters have lost the
 * leader.
 */
public final class Voter implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Voter.class);

    private static final Method<Empty, VoterStatus> STATUS =
            Method.of(111, "voter's standing", Method.Lane.CONTROLLER, Empty.class, VoterStatus.class);

    /** It carries the end of the leader's log, and the answer says whether the voter that is asked will stand. */
    private static final Method<VoterStatus.LogEnd, Boolean> TAKE_OVER =
            Method.of(113, "take over", Method.Lane.CONTROLLER, VoterStatus.LogEnd.class, Boolean.class);

    @Since(6)
    private static final Method<Empty, Boolean> IS_REFUTED =
            Method.of(114, "refuted incarnation", Method.Lane.CONTROLLER, Empty.class, Boolean.class);

    private static final long ROUND_MILLIS = 60;
    private static final long ASK_MILLIS = 500;
    private static final long HANDOVER_POLL_MILLIS = 10;
    private static final long REOPEN_MILLIS = 2_000;

    /** A voter counts as working again once its log has been open for this long. */
    private static final long MENDED_MILLIS = 10_000;

    private static final int MAX_QUEUED_MESSAGES = 64;
    private static final int PROBE_BYTES = 2 << 20;

    /** Java has no types for these. A disk that is full may have room again by the time that it is probed. */
    private static final Pattern NOT_DAMAGE = Pattern.compile("already locked|No space left|quota exceeded");

    /**
     * A term in which this voter leads.
     *
     * @param state with every change of earlier terms
     * @param predecessor the leader that this voter last followed, if that has gone silent
     */
    public record Term(
            long number, ControlState state, boolean inDoubt, LeaderFailureDetector.@Nullable Loss predecessor) {}

    /** What this voter's store says of incarnations. Calls may block. */
    public interface Voucher {
        /** Whether another voter's incarnation is one of this store. */
        boolean vouchesFor(long ownIncarnation, long offered);

        /** That of this cluster's record, or 0 if the store has not just shown it. */
        long readIncarnation();

        /** Whether the folder came from another address of the store, and this one's record was then of an earlier incarnation. */
        boolean refutes(long incarnation);
    }

    private final String self;
    private final List<String> voters;
    private final Path directory;
    private final Peers peers;
    private final LeaderFailureDetector leaderWatch;
    private final long snapshotEvery;
    private final Runnable onRoleChange;
    private final ThreadPoolExecutor inbound = new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(MAX_QUEUED_MESSAGES),
            Thread.ofPlatform().name("raft-inbound").daemon().factory());
    /** Reads the log's end for other voters. Virtual threads would wait behind queries, and {@link #inbound} behind a sync. */
    private final ExecutorService inquiries = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("raft-inquiries").daemon().factory());

    /** Released when the connection to the leader breaks, and on close. */
    private final Semaphore alarm = new Semaphore(0);

    private final Predicate<ControlState> canServe;
    private final Voucher voucher;
    private final FailureTracker failing;
    private final Thread watcher;
    private final CompletableFuture<Void> firstRound = new CompletableFuture<>();

    private volatile @Nullable RaftMember member;
    private volatile String trouble = "this voter to read its log";
    private volatile @Nullable String yielding;
    private volatile boolean catchingUp = true;
    private volatile boolean closed;

    /** @param canServe whether it could lead from a state without the store. Otherwise it relieves no leader */
    public Voter(
            NodeContext context,
            List<String> voters,
            long snapshotEvery,
            Runnable onRoleChange,
            Predicate<ControlState> canServe,
            Voucher voucher) {
        this.voucher = voucher;
        this.canServe = canServe;
        this.self = context.nodeId();
        this.voters = voters;
        this.directory = context.directory().resolve("control");
        this.peers = context.peers();
        this.leaderWatch = new LeaderFailureDetector(peers);
        this.snapshotEvery = snapshotEvery;
        this.onRoleChange = onRoleChange;
        this.failing = context.background().failureTracker("Voting in the controller", Background.NO_TABLE);
        watcher = Thread.ofPlatform().name("raft-watcher").daemon().unstarted(this::watch);
    }

    /** The future completes once this voter has asked the others for their answers, or has failed to start. */
    public CompletableFuture<Void> start() {
        peers.serve(STATUS, (_, _) -> CompletableFuture.supplyAsync(this::status, inquiries));
        peers.serve(
                LeaderFailureDetector.PROBE,
                (doubt, _) -> CompletableFuture.completedFuture(leaderWatch.hasLost(doubt.leader())));
        peers.serve(
                IS_REFUTED,
                (_, _) -> CompletableFuture.supplyAsync(() -> voucher.refutes(status().incarnation()), inquiries));
        peers.serve(TAKE_OVER, (end, from) -> CompletableFuture.supplyAsync(() -> takeOver(from, end), inquiries));
        peers.serve(PeersRpc.RAFT, (message, _) -> receive(message));
        peers.onDisconnect(nodeId -> {
            if (nodeId.equals(leader())) {
                alarm.release();
            }
        });
        watcher.start();
        return firstRound;
    }

    public @Nullable Term leadingTerm() {
        RaftMember current = member;
        long term = current == null ? 0 : current.leadingTerm();
        if (current == null || term == 0) {
            return null;
        }
        return new Term(term, current.state(), current.isInDoubt(), leaderWatch.silence());
    }

    /** What this voter has applied so far. */
    public ControlState state() {
        RaftMember current = member;
        return current == null ? ControlState.EMPTY : current.state();
    }

    public @Nullable String leader() {
        RaftMember current = member;
        return current == null ? null : current.leader();
    }

    /** This voter's answer while it does not lead. */
    public VoterResponse redirect() {
        String own = trouble();
        String leader = leader();
        VoterResponse answer = own != null
                ? VoterResponse.waiting(own)
                : VoterResponse.waiting(
                                leader == null
                                        ? "the controller to elect a leader"
                                        : "the controller's leader to answer")
                        .withVerdict(VoterResponse.Verdict.ASK_ANOTHER);
        return answer.withLeader(leader);
    }

    /** What keeps this voter from counting toward the quorum, if anything. It does not block. */
    public @Nullable String trouble() {
        RaftMember current = member;
        if (current == null) {
            return trouble;
        }
        List<String> unheard = current.gate().waitingFor();
        if (unheard.isEmpty()) {
            return catchingUp ? catchingUp() : null;
        }
        String names = String.join(", ", unheard);
        if (current.gate().unvouched().containsAll(unheard)) {
            return "voters %s to answer from this incarnation, or the object store to confirm their later one, since the disk of %s may be from before a restore"
                    .formatted(names, self);
        }
        if (current.gate().goneUnconfirmed().containsAll(unheard)) {
            return "voters %s to answer, or the object store to confirm that they are still gone, since the disk of %s may be from before a restore. If it is not, run %s again"
                    .formatted(names, self, OperatorAdvice.declareGone(unheard));
        }
        return "voters %s to answer, since the disk of %s may be old after its restart. %s"
                .formatted(names, self, OperatorAdvice.bringBack(unheard));
    }

    public String catchingUp() {
        return "the log of voter %s to catch up".formatted(self);
    }

    /** Stops waiting for the answer of a voter that an operator has declared gone. */
    public void excuse(String voter) {
        RaftMember current = member;
        if (current != null && catchingUp) {
            current.gate().excuse(voter);
        }
    }

    /** Whether another voter's log is of a later incarnation than this one's state, and the store has not refuted it. It blocks. */
    public boolean hearsOfLaterIncarnation() {
        Map<String, VoterStatus> later = ask(voters, STATUS, Empty.VALUE);
        ControlState own = state();
        later.values().removeIf(other -> own.incarnation() == 0 || other.incarnation() <= own.incarnation());
        Map<String, Boolean> refuted =
                own.metadata().featureLevel() >= 6 ? ask(later.keySet(), IS_REFUTED, Empty.VALUE) : Map.of();
        return later.keySet().stream().anyMatch(voter -> !refuted.getOrDefault(voter, false));
    }

    /** Completes with whether the change is known to have been applied. */
    public CompletableFuture<Boolean> propose(byte[] change) {
        RaftMember current = member;
        return current == null ? CompletableFuture.completedFuture(false) : current.propose(change);
    }

    /**
     * Asks the first voter that is up and can win to stand for election, and says whether there was one. It blocks. If this
     * one only stepped down, it would be the first to stand again.
     */
    public boolean yieldLead() {
        return yieldLeadTo(successors()::contains);
    }

    /** The same, among all other voters that pass a test, which may block. */
    public boolean yieldLeadTo(Predicate<String> isFit) {
        RaftMember current = member;
        return current != null
                && voters.stream()
                        .filter(voter -> !voter.equals(self) && isFit.test(voter))
                        .anyMatch(voter -> ask(
                                        List.of(voter),
                                        TAKE_OVER,
                                        current.status().end())
                                .getOrDefault(voter, false));
    }

    /** Blocks until another voter leads, or for as long as that would take if this one just stopped. Propose nothing more. */
    public void handOver() {
        Deadline deadline = Deadline.afterMillis(ControllerTimeouts.ELECTION_MILLIS);
        boolean yielded = false;
        while (!deadline.hasPassed()) {
            String leader = leader();
            if (leader == null ? !yielded : !leader.equals(self)) {
                return;
            }
            if (leader != null && !yielded) {
                yielded = yieldLead();
                if (!yielded && ask(successors(), STATUS, Empty.VALUE).isEmpty()) {
                    return;
                }
            }
            // Its vote may be needed, and a successor that lacks the last entry is about to get it.
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(HANDOVER_POLL_MILLIS));
        }
    }

    @Override
    public void close() {
        closed = true;
        alarm.release();
        try {
            watcher.join();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        inbound.shutdownNow();
        inquiries.shutdownNow();
    }

    private List<String> successors() {
        Map<String, Member> members = state().members();
        return voters.stream()
                .filter(voter -> !voter.equals(self)
                        && members.containsKey(voter)
                        && members.get(voter).state() == Member.State.UP)
                .toList();
    }

    RaftMember running() {
        RaftMember current = member;
        if (current == null) {
            throw new TidewaterException(ErrorCode.UNAVAILABLE, "Voter %s is not running".formatted(self));
        }
        return current;
    }

    private VoterStatus status() {
        RaftMember current = running();
        try {
            return current.status();
        } catch (IllegalStateException | IllegalArgumentException e) {
            throw new TidewaterException(ErrorCode.UNAVAILABLE, "Voter %s is closing its log".formatted(self), e);
        }
    }

    /** One that has restarted and may not vote yet, or lacks an entry, would depose the leader and then lose. */
    boolean takeOver(String leader, VoterStatus.LogEnd leaderEnd) {
        VoterStatus.LogEnd end = status().end();
        if (!leader.equals(leader())
                || running().gate().needsAnswers(end)
                || end.compareTo(leaderEnd) < 0
                || !canServe.test(state())) {
            return false;
        }
        yielding = leader;
        alarm.release();
        return true;
    }

    private CompletableFuture<PeersRpc.Envelope> receive(PeersRpc.Envelope message) {
        RaftMember current = running();
        CompletableFuture<PeersRpc.Envelope> reply = new CompletableFuture<>();
        try {
            inbound.execute(() -> {
                try {
                    reply.complete(current.receive(message));
                } catch (IOException | RuntimeException e) {
                    reply.completeExceptionally(new TidewaterException(ErrorCode.UNAVAILABLE, e.toString(), e));
                }
            });
        } catch (RejectedExecutionException e) {
            throw new TidewaterException(
                    ErrorCode.OVERLOADED, "Voter %s is behind with its messages".formatted(self), e);
        }
        return reply;
    }

    private void watch() {
        VoterGate gate = new VoterGate(self, voters);
        while (!closed) {
            try {
                RaftMember opened = open(gate);
                member = opened;
                boolean outdated = false;
                try {
                    outdated = attend(opened);
                } finally {
                    member = null;
                    catchingUp = true;
                    gate = new VoterGate(self, voters);
                    if (opened.closeRemembering() && !outdated) {
                        gate = opened.gate();
                    }
                }
                if (outdated) {
                    setAside("another voter has the cluster's later state");
                }
            } catch (IOException | RuntimeException e) {
                trouble = "voter %s to be able to use %s: %s".formatted(self, directory, e);
                failing.failed(e);
                firstRound.complete(null);
                awaitAlarm(REOPEN_MILLIS);
            }
        }
    }

    /** Returns true if the log is of another history, and false on close. */
    private boolean attend(RaftMember current) throws IOException {
        Deadline mended = Deadline.afterMillis(MENDED_MILLIS);
        while (!closed) {
            current.check();
            if (mended.hasPassed()) {
                failing.succeeded();
            }
            VoterStatus own = current.status();
            catchingUp = current.gate().needsAnswers(own.end());
            if (catchingUp) {
                Map<String, VoterStatus> all = ask(voters, STATUS, Empty.VALUE);
                Map<String, VoterStatus> answers = vouched(own, all);
                answers.put(self, current.status());
                if (isOutdated(current, answers)) {
                    return true;
                }
                Set<String> later = new HashSet<>(all.keySet());
                later.removeAll(answers.keySet());
                current.gate().hear(answers, later);
                firstRound.complete(null);
                if (!current.gate().goneUnconfirmed().isEmpty()) {
                    current.gate().noteStoredIncarnation(voucher.readIncarnation());
                }
                awaitAlarm(ROUND_MILLIS);
            } else if (own.lacksState() && isOutdated(current, vouched(own, ask(voters, STATUS, Empty.VALUE)))) {
                return true;
            } else {
                watchLeader(current);
            }
        }
        return false;
    }

    /**
     * Leaves out the answers of voters whose incarnation this store does not confirm: they may have been restored from
     * a copy of it.
     */
    private Map<String, VoterStatus> vouched(VoterStatus own, Map<String, VoterStatus> all) {
        Map<String, VoterStatus> answers = new TreeMap<>(all);
        answers.values().removeIf(other -> !voucher.vouchesFor(own.incarnation(), other.incarnation()));
        return answers;
    }

    private static boolean isOutdated(RaftMember current, Map<String, VoterStatus> answers) {
        return VoterGate.isOutdated(current.status(), answers.values());
    }

    private void watchLeader(RaftMember current) throws IOException {
        String askedBy = yielding;
        yielding = null;
        String leader = current.leader();
        if (leader == null || leader.equals(self)) {
            awaitAlarm(LeaderFailureDetector.PERIOD_MILLIS);
            return;
        }
        if (leader.equals(askedBy)) {
            LOG.info("The controller's leader {} gives way, so {} stands for election", leader, self);
            current.succeed(leader);
        }
        boolean late = leaderWatch.look(leader);
        if (leaderWatch.hasLost(leader) && shouldSucceed(leader, current) && !closed) {
            LOG.info("Most voters have lost the controller's leader {}, so {} stands for election", leader, self);
            current.succeed(leader);
        }
        awaitAlarm(late ? LeaderFailureDetector.HURRIED_MILLIS : LeaderFailureDetector.PERIOD_MILLIS);
    }

    /** Of a majority that has lost the leader, only the one with the highest log stands, so that no vote is split. */
    private boolean shouldSucceed(String leader, RaftMember current) {
        List<String> others =
                voters.stream().filter(voter -> !voter.equals(leader)).toList();
        Map<String, Boolean> lost =
                ask(others, LeaderFailureDetector.PROBE, new LeaderFailureDetector.ProbeRequest(leader));
        lost.values().removeIf(Boolean.FALSE::equals);
        Map<String, VoterStatus> answers = ask(lost.keySet(), STATUS, Empty.VALUE);
        answers.put(self, current.status());
        return answers.size() > voters.size() / 2
                && Collections.max(
                                answers.entrySet(), Map.Entry.comparingByValue(Comparator.comparing(VoterStatus::end)))
                        .getKey()
                        .equals(self);
    }

    /** The answers of those that are not this voter, in the order of their IDs. Those that give none are left out. */
    private <Q, R> Map<String, R> ask(Collection<String> whom, Method<Q, R> method, Q question) {
        Map<String, CompletableFuture<R>> calls = new HashMap<>();
        whom.stream()
                .filter(voter -> !voter.equals(self))
                .forEach(voter -> calls.put(voter, peers.call(voter, method, question, ASK_MILLIS)));
        Map<String, R> answers = new TreeMap<>();
        calls.forEach((voter, call) -> call.thenApply(Optional::of)
                .exceptionally(_ -> Optional.empty())
                .completeOnTimeout(Optional.empty(), ASK_MILLIS, TimeUnit.MILLISECONDS)
                .join()
                .ifPresent(answer -> answers.put(voter, answer)));
        return answers;
    }

    private RaftMember open(VoterGate gate) throws IOException {
        try {
            RaftMember opened = new RaftMember(self, voters, gate, directory, peers, snapshotEvery, onRoleChange);
            List<Path> overtaken = opened.overtakenSegments();
            if (overtaken.isEmpty() && !opened.hasLostTerm()) {
                return opened;
            }
            gate.remember(opened.status().end().term(), VoterStatus.LogEnd.EMPTY);
            opened.close();
            for (Path segment : overtaken) {
                Files.deleteIfExists(segment);
            }
        } catch (IOException | RuntimeException e) {
            if (!isDamage(e)) {
                throw e;
            }
            setAside("it is damaged: " + e);
        }
        return new RaftMember(self, voters, gate, directory, peers, snapshotEvery, onRoleChange);
    }

    /**
     * Whether the files' content is at fault. Ratis reports that with all kinds of exceptions, so this rules out the other
     * causes: a lock, a missing right, a later release's format, or a disk that is full.
     */
    private boolean isDamage(Throwable failure) throws IOException {
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            if (cause instanceof Error
                    || cause instanceof FileSystemException
                    || cause instanceof FileNotFoundException
                    || cause instanceof OverlappingFileLockException
                    || cause instanceof UnsupportedOperationException
                    || NOT_DAMAGE.matcher(String.valueOf(cause.getMessage())).find()) {
                return false;
            }
        }
        Path probe = directory.resolveSibling("control-probe");
        try {
            Files.write(probe, new byte[PROBE_BYTES], StandardOpenOption.CREATE, StandardOpenOption.SYNC);
        } finally {
            Files.deleteIfExists(probe);
        }
        return true;
    }

    /** The folder is kept for an operator to look at, and the voter goes on as one with an empty disk. */
    private void setAside(String reason) throws IOException {
        Path aside = Files.createTempDirectory(directory.getParent(), "control-unused-");
        Files.move(directory, aside.resolve("control"), StandardCopyOption.ATOMIC_MOVE);
        LOG.warn("The controller's log was moved to {}, since {}", aside, reason);
    }

    private void awaitAlarm(long millis) {
        try {
            alarm.tryAcquire(millis, TimeUnit.MILLISECONDS);
            alarm.drainPermits();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            closed = true;
        }
    }
}
