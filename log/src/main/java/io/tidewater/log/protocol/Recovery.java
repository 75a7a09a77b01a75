package io.tidewater.log.protocol;

import io.tidewater.core.Position;
import io.tidewater.log.replica.LogRecord;
import io.tidewater.log.replica.LogSummary;
import io.tidewater.log.replica.ProducerPageCopy;
import io.tidewater.log.replica.Replica;
import io.tidewater.log.replica.ReplicaSnapshot;
import io.tidewater.log.wal.Wal;
import io.tidewater.spi.cluster.Assignment;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.log.LogMark;
import io.tidewater.spi.log.PartitionState;
import java.lang.foreign.MemorySegment;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A new leader's way to the log that its epoch goes on from.
 *
 * <ol>
 *   <li>HAND_OVER: a live predecessor is fenced first, so that it can finish its writes with the other replicas.
 *   <li>FENCE: until a quorum of replicas that count has answered, or all that are not gone. A live one that may owe accepted
 *       rows must be among them, however many epochs ago it led.
 *   <li>FETCH: the highest log among the answers.
 *   <li>CATALOG: if no such quorum answered, the catalog may know more than any of them.
 *   <li>START: the start record is appended, and a {@link Leadership} takes over.
 * </ol>
 */
final class Recovery {
    private static final long ASK_AGAIN_MILLIS = 40;
    private static final long FETCH_AGAIN_MILLIS = 1_000;

    /**
     * A former leader's answer is queued behind all the rows that it has sent here. It is given this long if none of them
     * are seen to arrive.
     */
    private static final long FORMER_LEADER_MILLIS = 60_000;

    /** Far longer than the replicas that run take to answer a fence. */
    private static final long BLOCKED_MILLIS = 3_000;

    private enum Step {
        HAND_OVER,
        FENCE,
        FETCH,
        CATALOG,
        START
    }

    private record Answer(String nodeId, long runId, PartitionMessage.Fenced fenced, long heardMillis) {}

    final LocalPartition partition;
    final Assignment assignment;

    private final Recoveries recoveries;
    private final LogContext context;
    private final Replica replica;
    private final @Nullable Assignment previous;
    private final @Nullable String predecessor;
    private final long beganMillis;
    private final Map<String, Answer> answers = new TreeMap<>();

    private Step step = Step.HAND_OVER;
    private List<String> unanswered = List.of();
    private long stepSinceMillis;
    private long askAtMillis = Long.MIN_VALUE;
    private String source;
    private boolean isSourceLastResort;
    private LogMark target = LogMark.START;
    private long ticket;
    private long ticketMillis;
    private boolean takingFetched;

    /** Where the last producer page that was fetched lies, in the log of this run of the source. */
    private long lastProducerPage;

    private long lastProducerPageRunId;
    private boolean takingCatalog;
    private boolean catalogWanted;
    private boolean catalogRequired;
    private long notBeforeMillis = Long.MIN_VALUE;

    Recovery(Recoveries recoveries, LogContext context, LocalPartition partition, @Nullable Assignment previous) {
        this.recoveries = recoveries;
        this.context = context;
        this.partition = partition;
        this.assignment = partition.assignment();
        this.replica = partition.replica;
        this.previous = previous;
        this.predecessor = previous != null
                        && !previous.leader().equals(context.nodeId())
                        && assignment.activeReplicas().contains(previous.leader())
                ? previous.leader()
                : null;
        this.source = context.nodeId();
        this.beganMillis = context.now();
        this.stepSinceMillis = beganMillis;
        partition.endInterim();
        boolean isPlanned = predecessor != null ? recoveries.seemsAlive(predecessor) : partition.leadership != null;
        partition.interim = new InterimLease(replica, assignment.epoch(), isPlanned, beganMillis);
    }

    boolean isOvertaken() {
        return partition.fence() > assignment.epoch() || partition.assignment().epoch() > assignment.epoch();
    }

    /** When all leases of earlier leaders will have run out. */
    long notBeforeMillis() {
        return notBeforeMillis;
    }

    /** The replicas that are down, and whose answers it has long been unable to do without. */
    List<String> awaited(long now) {
        return step != Step.FENCE || now - stepSinceMillis < BLOCKED_MILLIS
                ? List.of()
                : unanswered.stream()
                        .filter(nodeId -> recoveries.stateOf(nodeId) == Member.State.DOWN)
                        .toList();
    }

    /** Goes as far as it can. True once the start record is in the log. */
    boolean advance(long now) {
        if (step == Step.HAND_OVER) {
            handOver(now);
        }
        if (step == Step.FENCE) {
            fence(now);
        }
        if (step == Step.FETCH) {
            fetch(now);
        }
        if (step == Step.CATALOG && !catalogRequired && context.world().storeKnownDown()) {
            enter(Step.START, now);
        }
        if (step == Step.CATALOG && now >= askAtMillis) {
            askAtMillis = Long.MAX_VALUE;
            recoveries.readCatalog(this);
        }
        if (partition.interim != null) {
            partition.interim.publish(partition.interim.lentUntilMillis(), now);
        }
        return step == Step.START
                && replica.append(
                        LogRecord.Kind.START,
                        Position.of(assignment.epoch(), 0),
                        LogRecord.Origin.NOBODY,
                        Wal.NO_BYTES);
    }

    void onItem(String from, long runId, PartitionMessage.Body body) {
        switch (body) {
            case PartitionMessage.Fenced fenced -> {
                // A run that has lost its ID still takes its log for current. One that is new is asked again.
                if ((step == Step.HAND_OVER || step == Step.FENCE)
                        && recoveries.isRegistered(from, runId)
                        && !prefersOthersTo(from)) {
                    answers.put(from, new Answer(from, runId, fenced, context.now()));
                }
            }
            case PartitionMessage.Lent(LogMark end, long forMillis) -> {
                if (partition.interim != null && recoveries.isRegistered(from, runId)) {
                    partition.interim.take(end, beganMillis + forMillis);
                }
            }
            case PartitionMessage.Fetched(long answered, boolean hasTarget) -> {
                takingFetched = step == Step.FETCH && answered == ticket;
                if (takingFetched) {
                    ticket = 0;
                    askAtMillis = Long.MIN_VALUE;
                }
                if (takingFetched && (!hasTarget || (lastProducerPage != 0 && runId != lastProducerPageRunId))) {
                    startOver(context.now());
                }
            }
            case PartitionMessage.Discard() -> {
                if (takingFetched) {
                    partition.discard();
                }
            }
            case PartitionMessage.StoredProducers(ProducerPageCopy producerPage) -> {
                if (takingFetched) {
                    took(replica.receive(producerPage));
                    lastProducerPage = takingFetched ? producerPage.location() : lastProducerPage;
                    lastProducerPageRunId = runId;
                }
            }
            case PartitionMessage.Install(MemorySegment snapshot) -> {
                if (takingFetched) {
                    took(replica.install(ReplicaSnapshot.decode(snapshot)));
                    lastProducerPage = 0;
                }
            }
            case PartitionMessage.Append(LogRecord record) -> {
                if (takingFetched) {
                    took(replica.fits(record) && replica.accept(record));
                }
            }
            default -> throw new IllegalStateException("A recovery cannot be told " + body);
        }
    }

    /** Hears where the catalog ended at some time after the fence. True if the log has to start again from its state. */
    boolean onCatalogEnd(LogMark end) {
        if (step != Step.CATALOG) {
            return false;
        }
        if (replica.isWhole() && (replica.contains(end) || end.recordNumber() < replica.baseNumber())) {
            replica.learnDurable(end);
            enter(Step.START, context.now());
        } else {
            partition.discard();
            catalogRequired = true;
            takingCatalog = true;
        }
        return takingCatalog;
    }

    void onCatalogDelta(PartitionState delta) {
        takingCatalog = takingCatalog && replica.receive(delta);
    }

    boolean isTakingCatalog() {
        return takingCatalog;
    }

    /** Without {@code whole} the store gave no answer, or stopped halfway. */
    void onCatalogRead(boolean whole) {
        if (step != Step.CATALOG) {
            return;
        }
        if (!catalogRequired || (whole && takingCatalog && replica.installReceived())) {
            enter(Step.START, context.now());
        } else {
            takingCatalog = false;
            askAtMillis = context.now() + LogTiming.PING_MILLIS;
        }
    }

    /** Rows could not be fetched from a node that is cut off, so its answer counts only if the others do not make a quorum in time. */
    private boolean prefersOthersTo(String nodeId) {
        return isCutOff(nodeId) && context.now() - stepSinceMillis < LogTiming.STRAGGLER_MILLIS;
    }

    private boolean isCutOff(String nodeId) {
        return recoveries.isCutOff(nodeId) && !isHandingOver(nodeId);
    }

    /**
     * Only the leader of the last epoch that started can hold accepted rows that no other has, and a quorum's logs show that epoch. If
     * this run has not heard who led it, any node may have.
     */
    private boolean mayOweRows(String nodeId) {
        int epoch = answers.values().stream()
                .map(answer -> answer.fenced().log())
                .reduce(replica.summary(), BinaryOperator.maxBy(LogSummary.ORDER))
                .lastEpoch();
        return Stream.of(previous, partition.lastWritten())
                .filter(Objects::nonNull)
                .filter(known -> known.epoch() == epoch)
                .allMatch(known -> known.leader().equals(nodeId));
    }

    /** A full link delays pings and probes, so the controller may take it for a cut. Bytes that arrive prove that it is none. */
    private boolean isHandingOver(String nodeId) {
        return recoveries.isSending(nodeId) && mayOweRows(nodeId);
    }

    private boolean isWorthWaitingFor(String formerLeader, long now) {
        return isHandingOver(formerLeader)
                || (now - beganMillis <= FORMER_LEADER_MILLIS
                        && (recoveries.seemsAlive(formerLeader)
                                || recoveries.mayBeAliveSince(formerLeader, beganMillis)));
    }

    private void handOver(long now) {
        if (!partition.readyToYield(assignment.epoch())) {
            return;
        }
        if (predecessor == null || answers.containsKey(predecessor) || !isWorthWaitingFor(predecessor, now)) {
            answers.values().forEach(answer -> partition.noteStopped(answer.runId(), assignment.epoch()));
            partition.raiseFence(assignment.epoch(), context.runId(), now);
            LocalPartition.Loan own = partition.loanTo(assignment.epoch());
            if (own != null && partition.interim != null) {
                partition.interim.take(own.end(), own.untilMillis());
            }
            enter(Step.FENCE, now);
        } else if (now >= askAtMillis) {
            askAtMillis = now
                    + Math.clamp((now - stepSinceMillis) / 4, LogTiming.TICK_MILLIS / 2, LogTiming.SILENCE_MILLIS / 4);
            ask(predecessor, new PartitionMessage.Fence(now - stepSinceMillis));
        }
    }

    private void fence(long now) {
        answers.computeIfAbsent(
                context.nodeId(), id -> new Answer(id, context.runId(), partition.answerFence(now), now));
        List<String> active = assignment.activeReplicas();
        List<Answer> voters = answers.values().stream()
                .filter(answer -> active.contains(answer.nodeId()))
                .toList();
        List<String> missing = active.stream()
                .filter(nodeId -> !answers.containsKey(nodeId) && recoveries.stateOf(nodeId) != Member.State.GONE)
                .toList();
        boolean quorum =
                voters.stream().filter(voter -> voter.fenced().counts()).count() > active.size() / 2;
        unanswered = missing;
        boolean worthWaiting = now - stepSinceMillis < LogTiming.STRAGGLER_MILLIS
                && !(hasLastLeadersLog() && leasesEndMillis(voters) <= now)
                && missing.stream().anyMatch(recoveries::seemsAlive);
        if (missing.isEmpty()
                || (quorum
                        && !worthWaiting
                        && missing.stream()
                                .noneMatch(nodeId -> mayOweRows(nodeId) && isWorthWaitingFor(nodeId, now)))) {
            long logs = voters.stream()
                    .filter(voter -> voter.fenced().log().hasLog())
                    .count();
            catalogWanted = !quorum;
            catalogRequired = !quorum && logs < 2;
            choose(voters, now);
        } else if (now >= askAtMillis) {
            // A blocked recovery asks less and less often.
            askAtMillis = now + Math.clamp((now - stepSinceMillis) / 4, ASK_AGAIN_MILLIS, LogTiming.SILENCE_MILLIS / 4);
            missing.forEach(nodeId -> ask(nodeId, new PartitionMessage.Fence(now - stepSinceMillis)));
        }
    }

    /** Then no other replica holds an accepted row that it lacks, and a planned move need not wait for a slow one. */
    private boolean hasLastLeadersLog() {
        Assignment last = previous;
        return last != null
                && last.epoch() == assignment.epoch() - 1
                && answers.values().stream()
                        .anyMatch(answer -> answer.runId() == last.leaderRunId()
                                && answer.fenced().log().lastEpoch() == last.epoch());
    }

    private long leasesEndMillis(List<Answer> voters) {
        long endMillis = Long.MIN_VALUE;
        for (Answer voter : voters) {
            for (PartitionMessage.Lease lease : voter.fenced().leases()) {
                // A leader that has answered the fence has stopped, so its lease need not run out.
                if (answers.values().stream().noneMatch(answer -> answer.runId() == lease.holderRunId())) {
                    endMillis = Math.max(endMillis, voter.heardMillis() + lease.leftMillis());
                }
            }
        }
        return endMillis;
    }

    private void choose(List<Answer> voters, long now) {
        notBeforeMillis = Math.max(notBeforeMillis, leasesEndMillis(voters));
        Answer highest = answers.values().stream()
                .max(Comparator.comparing(answer -> answer.fenced().log(), LogSummary.ORDER))
                .orElseThrow();
        source = highest.nodeId();
        isSourceLastResort = isCutOff(source) && now - stepSinceMillis >= LogTiming.STRAGGLER_MILLIS;
        target = highest.fenced().log().last();
        enter(Step.FETCH, now);
        if (!highest.fenced().log().hasLog()) {
            enter(Step.CATALOG, now);
        }
    }

    private void fetch(long now) {
        if (replica.isWhole() && replica.last().equals(target)) {
            // The last leader may have told clients that these records are durable, and the store may be down.
            answers.values()
                    .forEach(answer -> replica.learnDurable(answer.fenced().durable()));
            if (partition.interim != null
                    && !catalogWanted
                    && assignment.isActive()
                    && partition.followedVouchingLeader()) {
                partition.interim.takeFenced(target, now);
            }
            enter(catalogWanted ? Step.CATALOG : Step.START, now);
        } else if (source.equals(context.nodeId())
                || (isCutOff(source) && !isSourceLastResort)
                || !(recoveries.answersPings(source)
                        || recoveries.mayBeAliveSince(source, beganMillis)
                        || isHandingOver(source))) {
            startOver(now);
        } else if (now >= askAtMillis) {
            askAtMillis = now + FETCH_AGAIN_MILLIS;
            boolean repeated = ticket != 0;
            ticket = repeated ? ticket : recoveries.nextTicket();
            ticketMillis = repeated ? ticketMillis : now;
            ask(source, new PartitionMessage.Fetch(ticket, replica.summary(), target, lastProducerPage, repeated));
            if (repeated) {
                // Its answer is of no use now, but it makes both ends dial again if their streams stay silent.
                ask(source, new PartitionMessage.Fence(now - ticketMillis));
            }
        }
    }

    private void took(boolean success) {
        if (!success) {
            takingFetched = false;
            askAtMillis = context.now() + LogTiming.PING_MILLIS;
        }
    }

    private void startOver(long now) {
        answers.clear();
        if (!replica.isWhole()) {
            replica.discard();
        }
        enter(Step.FENCE, now);
    }

    private void enter(Step next, long now) {
        step = next;
        stepSinceMillis = now;
        askAtMillis = Long.MIN_VALUE;
        takingFetched = false;
        takingCatalog = false;
        lastProducerPage = 0;
        ticket = 0;
    }

    private void ask(String nodeId, PartitionMessage.Body body) {
        recoveries.ask(nodeId, new PartitionMessage(partition.id(), assignment.epoch(), body));
    }
}
