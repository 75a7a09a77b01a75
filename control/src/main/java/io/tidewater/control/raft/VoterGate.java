package io.tidewater.control.raft;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;

/**
 * Keeps a restarted voter from contradicting votes and acknowledgments, its <em>promises</em>, that its disk has lost.
 * Raft assumes that a disk never goes back; an old or empty one would vote twice in a term, follow a deposed leader, or
 * elect one that lacks committed entries.
 *
 * <p>So a voter takes no part until every other has told it its term and the end of its log. Whatever an earlier run
 * promised, it promised to one of them. From then on it follows no leader below the highest term reported, and gives
 * votes, its own included, only in later terms and only to a log as high as the highest reported.
 *
 * <p>That is enough while most disks are current. A restarted voter's disk counts as lost until it has caught up, so after most
 * voters have restarted they are <em>in doubt</em>: even the highest log may lack committed entries.
 *
 * <p>A voter that the highest log has as gone is not waited for, once that log is known not to be from before a restore. The store's
 * record shows that, and so does a voter that is already taking part in the log's incarnation.
 *
 * <p>Any thread may call.
 */
final class VoterGate {
    private final String self;
    private final List<String> voters;
    private final Set<String> excused = new HashSet<>();

    private List<String> unheard;
    private List<String> unvouched = List.of();
    private List<String> goneUnconfirmed = List.of();
    private long storedIncarnation;
    private boolean open;
    private long floorTerm;
    private VoterStatus.LogEnd floorEnd = VoterStatus.LogEnd.EMPTY;

    /** The doubt ends with a change beyond this index of the log. Empty if there is none. */
    private OptionalLong doubtThrough = OptionalLong.empty();

    VoterGate(String self, List<String> voters) {
        this.self = self;
        this.voters = voters;
        this.unheard = voters;
    }

    /** An operator has declared this voter's disk lost, so its answer is not waited for, unless it gives one after all. */
    synchronized void excuse(String voter) {
        excused.add(voter);
    }

    /** The incarnation that the store's record has just shown, or 0 if the store gave none. */
    synchronized void noteStoredIncarnation(long incarnation) {
        storedIncarnation = incarnation;
    }

    /**
     * Whether this voter's log may be of another history, and so must never be compared with the others'. It is from before a
     * restore, or empty voters began it while they waited for a disk that has now come back.
     */
    static boolean isOutdated(VoterStatus status, Collection<VoterStatus> all) {
        return status.incarnation() != 0
                ? all.stream().anyMatch(other -> other.incarnation() > status.incarnation())
                : status.lacksState() && all.stream().anyMatch(other -> other.incarnation() != 0 && other.joining());
    }

    /** This process remembers what it has promised, so it can open its log again without asking all the others. */
    synchronized void remember(long term, VoterStatus.LogEnd syncedEnd) {
        floorTerm = Math.max(floorTerm, term);
        floorEnd = syncedEnd.compareTo(floorEnd) > 0 ? syncedEnd : floorEnd;
    }

    synchronized boolean isOpen() {
        return open;
    }

    /**
     * Takes one round of answers, this voter's own among them. All were asked for after this run began.
     *
     * @param later voters that have answered from a later incarnation, which the store has not confirmed. They are waited
     *     for even if our log has them as gone, since it may be older than their restore
     */
    synchronized void hear(Map<String, VoterStatus> answers, Set<String> later) {
        excused.removeAll(answers.keySet());
        Map<String, VoterStatus> current = new HashMap<>(answers);
        current.values().removeIf(status -> isOutdated(status, answers.values()));
        VoterStatus highest = current.values().stream()
                .max(Comparator.comparing(VoterStatus::end))
                .orElseThrow();
        boolean trustsLog = open
                || highest.incarnation() == storedIncarnation
                || current.values().stream()
                        .anyMatch(other -> !other.joining() && other.incarnation() == highest.incarnation());
        List<String> gone = highest.gone().stream()
                .filter(voter -> !voter.equals(self) && !later.contains(voter))
                .toList();
        unheard = voters.stream()
                .filter(voter -> !current.containsKey(voter))
                .filter(voter ->
                        voter.equals(self) || !(excused.contains(voter) || (trustsLog && gone.contains(voter))))
                .toList();
        goneUnconfirmed = unheard.stream().filter(gone::contains).toList();
        unvouched = unheard.stream().filter(later::contains).toList();
        if (!unheard.isEmpty()) {
            return;
        }
        if (!open) {
            // Later rounds must not raise it: they would see a candidate's new term just before its request, and refuse
            // it.
            current.values().forEach(status -> floorTerm = Math.max(floorTerm, status.term()));
        }
        open = true;
        // Each whole round is enough by itself. The latest counts, since an uncommitted entry may have been dropped.
        floorEnd = highest.end();
        List<VoterStatus> intact = current.entrySet().stream()
                .filter(answer ->
                        !answer.getKey().equals(self) && answer.getValue().isCurrent())
                .map(Map.Entry::getValue)
                .toList();
        // A log that has a voter as gone has all that was committed with that voter's help.
        long writtenOff = intact.stream()
                .flatMap(status -> status.gone().stream())
                .filter(voter -> !current.containsKey(voter))
                .distinct()
                .count();
        // Later rounds see the changes that end a doubt, and must not put its end off.
        if (highest.incarnation() != 0 && intact.size() + writtenOff <= voters.size() / 2 && doubtThrough.isEmpty()) {
            doubt(floorEnd);
        }
    }

    /** The voters that it still waits for. It is empty once the gate has opened. */
    synchronized List<String> waitingFor() {
        return open ? List.of() : unheard;
    }

    /** Those of them that do answer, but from a later incarnation. */
    synchronized List<String> unvouched() {
        return open ? List.of() : unvouched;
    }

    /** Those of them that the highest log has as gone, while nothing has confirmed that log. */
    synchronized List<String> goneUnconfirmed() {
        return open ? List.of() : goneUnconfirmed;
    }

    synchronized boolean needsAnswers(VoterStatus.LogEnd ownEnd) {
        return !open || ownEnd.compareTo(floorEnd) < 0;
    }

    synchronized long floorTerm() {
        return floorTerm;
    }

    synchronized boolean mayFollow(long leaderTerm) {
        return open && leaderTerm >= floorTerm;
    }

    /** A pre-vote binds no one, and its reply is how a candidate learns the term, so only its log is checked. */
    synchronized boolean mayVote(boolean preVote, long term, VoterStatus.LogEnd candidateEnd) {
        return open && (preVote || term > floorTerm) && candidateEnd.compareTo(floorEnd) >= 0;
    }

    /** This voter or one that votes for it has found most disks unproved, when the highest log ended here. */
    synchronized void doubt(VoterStatus.LogEnd end) {
        doubtThrough = OptionalLong.of(Math.max(doubtThrough.orElse(-1), end.index()));
    }

    /**
     * Whether even the highest log may lack committed entries. That lasts until a change has committed beyond it, because a
     * leader in doubt changes nothing until the store and the nodes, or an operator, have settled the matter.
     */
    synchronized boolean isInDoubt(long lastChangeIndex) {
        if (doubtThrough.isPresent() && lastChangeIndex > doubtThrough.getAsLong()) {
            doubtThrough = OptionalLong.empty();
        }
        return doubtThrough.isPresent();
    }
}
