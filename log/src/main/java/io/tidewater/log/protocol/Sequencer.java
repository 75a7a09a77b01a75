package io.tidewater.log.protocol;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.Level;
import io.tidewater.core.Outcome;
import io.tidewater.core.Position;
import io.tidewater.core.Problem;
import io.tidewater.core.ProducerNames;
import io.tidewater.core.Token;
import io.tidewater.core.batch.BatchIdentity;
import io.tidewater.core.protocol.StatusRequest;
import io.tidewater.core.protocol.WriteAck;
import io.tidewater.core.protocol.WriteRequest;
import io.tidewater.core.protocol.WriteStatus;
import io.tidewater.log.protocol.Leadership.Writer;
import io.tidewater.log.replica.LogRecord;
import io.tidewater.log.replica.LogRecord.Origin;
import io.tidewater.log.replica.ProducerStateEntry;
import io.tidewater.log.replica.Replica;
import io.tidewater.log.wal.Wal;
import io.tidewater.spi.log.OriginalBatch;
import io.tidewater.spi.log.Tenure;
import io.tidewater.spi.node.Metrics;
import java.lang.foreign.MemorySegment;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Answers writes, status calls and waits on a serving leader. Each is judged at once against the end of the log, and the
 * verdict is held back until the records that it rests on are committed. A verdict that a later leader could overturn,
 * such as "not there", also needs the lease.
 */
final class Sequencer {
    /** Leaves a billion status calls of room above any generation that a client names. */
    private static final int MAX_CLAIMED_GENERATION = 1 << 30;

    /** No producer is expected to be fenced this often between two restores. */
    private static final long GENERATIONS_PER_RESTORE = 1_000_000;

    private final LogContext context;
    private final WriteAdmission admission;
    private final LongAdder rowsWritten;
    private final LongAdder batchesWritten;
    private final LongAdder duplicates;

    Sequencer(LogContext context, WriteAdmission admission, Metrics metrics) {
        this.context = context;
        this.admission = admission;
        this.rowsWritten = metrics.counter("log_rows_total", "Rows that this node has sequenced as leader");
        this.batchesWritten = metrics.counter("log_batches_total", "Batches that this node has sequenced as leader");
        this.duplicates = metrics.counter("log_duplicates_total", "Retries that found their batch already written");
    }

    void append(Leadership leadership, WriteRequest request, BatchIdentity sent, PendingCall<WriteAck> call) {
        Writer writer = leadership.writer(request.producer());
        ProducerStateEntry producer = writer.producer;
        if (!request.hasProducer()) {
            sequence(leadership, writer, request, Origin.NOBODY, call);
        } else if (request.sequence() < 0 || !isPlausible(request.generation(), producer)) {
            call.refuse(invalid(request.sequence(), request.generation()));
        } else if (request.sequence() == producer.nextSequence() && request.generation() >= producer.generation()) {
            if (incarnation(request.incarnation()).isOver() || isOvertaken(request.generation(), producer)) {
                refuse(leadership, writer, restored(request.producer(), request.sequence(), producer), call);
            } else {
                Origin origin = new Origin(
                        request.producer(),
                        request.sequence(),
                        request.generation(),
                        sent.checksum(),
                        request.bookmark());
                sequence(leadership, writer, request, origin, call);
            }
        } else if (producer.remembers(request.sequence()) && producer.matches(request.sequence(), sent)) {
            duplicates.increment();
            acknowledge(leadership, request, producer.positionCovering(request.sequence()), true, call);
        } else {
            Problem conflict = conflict(
                    leadership,
                    request.producer(),
                    request.sequence(),
                    request.generation(),
                    request.incarnation(),
                    producer);
            refuse(leadership, writer, conflict, call);
        }
        leadership.forgetIfIdle(request.producer(), writer);
    }

    void status(Leadership leadership, StatusRequest request, PendingCall<WriteStatus> call) {
        Writer writer = leadership.writer(request.producer());
        ProducerStateEntry producer = writer.producer;
        int fenced = request.generation() == null ? producer.generation() : request.generation();
        if (request.sequence() == StatusRequest.LATEST_SEQUENCE) {
            reportLatest(leadership, writer, request, call);
        } else if (request.sequence() < 0 || !isPlausible(fenced, producer)) {
            call.refuse(invalid(request.sequence(), fenced));
        } else if (request.sequence() < producer.nextSequence()) {
            judgeWritten(leadership, writer, request, fenced, call);
        } else if (fenced < producer.generation() || hasPassedOn(request, fenced, producer)) {
            reportFenced(leadership, writer, request, call);
        } else {
            boolean fencesAll = request.generation() == null || request.holder() != 0;
            Problem problem =
                    fence(leadership, writer, request, Math.max(fenced, fencesAll ? lastLostGeneration() : 0) + 1);
            if (problem != null) {
                call.refuse(problem);
            } else {
                hold(leadership, writer.lastRecord, call, notWritten(leadership, writer, request), null, false);
            }
        }
        leadership.forgetIfIdle(request.producer(), writer);
    }

    /**
     * At least any that an ancestor gave out by a fence which a restore has lost. A backup's restore takes its incarnation from the clock's
     * seconds, which orders two restores of one backup. The result leaves room for fences that a client can still name.
     */
    private int lastLostGeneration() {
        int restores = context.history().get().ancestors().size();
        long lost = restores * GENERATIONS_PER_RESTORE + context.wal().incarnation();
        return restores == 0 ? 0 : (int) Math.min(lost, MAX_CLAIMED_GENERATION - GENERATIONS_PER_RESTORE);
    }

    /**
     * A cluster that had been through more restores than this one gave out higher generations, so no leap passes them all.
     * Once a producer's has leapt, only a status call raises it.
     */
    private boolean isOvertaken(int generation, ProducerStateEntry producer) {
        if (generation == producer.generation()) {
            return false;
        }
        int lost = lastLostGeneration();
        return lost > 0 && producer.generation() > lost;
    }

    void recall(Leadership leadership, StatusRequest request, PendingCall<OriginalBatch> call) {
        Writer writer = leadership.writer(request.producer());
        ProducerStateEntry producer = writer.producer;
        long sequence = request.sequence();
        if (producer.remembers(sequence)) {
            hold(leadership, writer.lastRecord, call, producer.original(sequence), null, false);
        } else if (sequence < producer.nextSequence()) {
            int generation = Objects.requireNonNullElse(request.generation(), producer.generation());
            Problem tooOld =
                    conflict(leadership, request.producer(), sequence, generation, request.incarnation(), producer);
            refuse(leadership, writer, tooOld, call);
        } else if (hasLease(leadership)) {
            call.answer().complete(OriginalBatch.NONE);
        } else {
            call.refuse(admission.noQuorum());
        }
        leadership.forgetIfIdle(request.producer(), writer);
    }

    void await(Leadership leadership, long position, Level level, PendingCall<Void> call) {
        if (level == Level.DURABLE) {
            Replica replica = leadership.partition.replica;
            Runnable spread = () -> awaitDurable(leadership, replica.numberHolding(position), call);
            awaitInLog(leadership, position, level, call.before(spread));
        } else {
            awaitInLog(leadership, position, level, call);
        }
    }

    void awaitDurable(Leadership leadership, long record, PendingCall<Void> call) {
        leadership.awaitDurable(
                new CommitWaiter<>(record, context.now(), call.deadlineMillis(), call.answer(), null, null, false));
    }

    private void awaitInLog(Leadership leadership, long position, Level level, PendingCall<Void> call) {
        Replica replica = leadership.partition.replica;
        int partition = replica.id().partition();
        if (Position.epoch(position) < leadership.epoch()) {
            if (position == Position.NONE || replica.survived(position)) {
                call.answer().complete(null);
            } else {
                call.refuse(Problem.of(
                        ErrorCode.POSITION_LOST,
                        "Position %s of partition %s is lost: it was not replicated when its leader failed, or not durable at a restore"
                                .formatted(Position.describe(position), partition)));
            }
        } else if (position > replica.last().position()) {
            call.refuse(
                    hasLease(leadership) && Position.epoch(position) == leadership.epoch()
                            ? Problem.of(
                                    ErrorCode.INVALID_TOKEN,
                                    "Partition %s has never issued position %s"
                                            .formatted(partition, Position.describe(position)))
                            : LogNode.notLeader(context.nodeId(), partition));
        } else if (level == Level.ACCEPTED && hasLease(leadership)) {
            call.answer().complete(null);
        } else {
            hold(leadership, replica.numberHolding(position), call, null, null, false);
        }
    }

    private void reportLatest(
            Leadership leadership, Writer writer, StatusRequest request, PendingCall<WriteStatus> call) {
        long latest = writer.producer.nextSequence() - 1;
        if (latest < 0) {
            reportFenced(leadership, writer, request, call);
        } else {
            StatusRequest ofLatest =
                    new StatusRequest(request.tableId(), request.producer(), latest, null, request.timeoutMillis());
            reportWritten(leadership, writer, ofLatest, call);
        }
    }

    /** The sequence is taken, but the batch that the caller means may have lost it to another holder's. */
    private void judgeWritten(
            Leadership leadership,
            Writer writer,
            StatusRequest request,
            int generation,
            PendingCall<WriteStatus> call) {
        Tenure tenure = new TenureArchive(leadership, request.producer(), writer.producer).tenureOf(request.sequence());
        NamedIncarnation named = incarnation(request.incarnation());
        // No later incarnation takes the caller's attempts, whatever its generations and holders are.
        boolean followsRestore = named.isReplacedBy(tenure.incarnation());
        boolean isCallers = request.holder() != 0 && tenure.holder() == request.holder() && !followsRestore;
        boolean isAnothers = request.holder() != 0 && generation > 0 && !isCallers;
        boolean isDated = tenure.incarnation() != 0;
        // A restore can lose the caller's fence, and its generation may then be given out again. Only the tenures of
        // releases up to 0.4.0 do not tell on which side of their restores they lie.
        boolean mayBeReissued = named.isOver()
                && isAnothers
                && (followsRestore || named.isForeign() || !(isDated || named.isAncestor()));
        boolean isAnotherClusters = named.isForeign() && isAnothers && (isDated || tenure.generation() == 0);
        if (request.generation() == null) {
            reportWritten(leadership, writer, request, call);
        } else if ((followsRestore || isAnotherClusters) && !tenure.mixed()) {
            reportFenced(leadership, writer, request, call);
        } else if (tenure.generation() <= generation && !mayBeReissued) {
            reportWritten(leadership, writer, request, call);
        } else if (tenure.generation() > generation && !tenure.mixed()) {
            reportFenced(leadership, writer, request, call);
        } else if (tenure.generation() <= generation) {
            refuse(leadership, writer, unknown(request, generation, writer.producer), call);
        } else {
            // The state no longer tells these generations apart, as after an upgrade, but each record names its own.
            Replica replica = leadership.partition.replica;
            OptionalLong found = replica.findBatch(request.producer(), request.sequence());
            if (found.isPresent() && replica.read(found.getAsLong()).origin().generation() > generation) {
                reportFenced(leadership, writer, request, call);
            } else if (found.isPresent() && !mayBeReissued) {
                reportWritten(leadership, writer, request, call);
            } else {
                refuse(leadership, writer, unknown(request, generation, writer.producer), call);
            }
        }
    }

    private static Problem unknown(StatusRequest request, int generation, ProducerStateEntry producer) {
        return Problem.of(
                        ErrorCode.FENCED,
                        "Sequence %s of producer '%s' is written, but it is no longer known whether generation %s wrote it"
                                .formatted(request.sequence(), ProducerNames.idOf(request.producer()), generation))
                .withGeneration(producer.generation())
                .withNextSequence(producer.nextSequence())
                .withOutcome(Outcome.UNKNOWN);
    }

    /** For attempts that need no new fence. */
    private void reportFenced(
            Leadership leadership, Writer writer, StatusRequest request, PendingCall<WriteStatus> call) {
        if (!hasLease(leadership)) {
            call.refuse(admission.noQuorum());
            return;
        }
        WriteStatus fenced = notWritten(leadership, writer, request);
        boolean wouldWait = request.settlesAttempts() && request.needsDurable(false) && fenced.level() != Level.DURABLE;
        boolean isDurable =
                wouldWait && writer.generationRecord == 0 && isRaisedDurably(leadership, writer, request.producer());
        hold(leadership, writer.lastRecord, call, isDurable ? fenced.withLevel(Level.DURABLE) : fenced, null, false);
    }

    /** For a generation that this leader has not seen raised. A fence did that, or else the generation's first batch. */
    private static boolean isRaisedDurably(Leadership leadership, Writer writer, String name) {
        Replica replica = leadership.partition.replica;
        if (!replica.findsAll()) {
            return false;
        }
        ProducerStateEntry producer = writer.producer;
        long record = replica.findFence(name, producer.generation())
                .orElseGet(() -> replica.findBatch(
                                name, producer.tenureOf(producer.nextSequence()).firstSequence())
                        .orElse(0));
        return record <= leadership.lastDurableRecord() || record > writer.lastUntrackedRecord;
    }

    /**
     * Generations from before a restore do not compare with later ones, so only the ID's holder may raise them, or one whose
     * takeover from that holder was lost.
     */
    private boolean hasPassedOn(StatusRequest request, int generation, ProducerStateEntry producer) {
        NamedIncarnation named = incarnation(request.incarnation());
        Tenure latest = producer.tenureOf(producer.nextSequence());
        boolean isSuccessor = !named.isForeign()
                && latest.incarnation() != 0
                && !named.isReplacedBy(latest.incarnation())
                && generation > latest.generation();
        return named.isOver()
                && request.holder() != 0
                && latest.holder() != 0
                && latest.holder() != request.holder()
                && !isSuccessor;
    }

    private NamedIncarnation incarnation(long name) {
        return NamedIncarnation.parse(
                name, context.wal().incarnation(), context.history().get());
    }

    private WriteStatus notWritten(Leadership leadership, Writer writer, StatusRequest request) {
        boolean isDurable = request.settlesAttempts() && leadership.isDurable(writer);
        return statusOf(request, writer.producer, isDurable ? Level.DURABLE : Level.REPLICATED, null);
    }

    private WriteStatus statusOf(
            StatusRequest request, ProducerStateEntry producer, Level level, @Nullable Token written) {
        return new WriteStatus(
                written != null,
                level,
                written,
                producer.nextSequence(),
                producer.generation(),
                NamedIncarnation.nameOf(
                        context.wal().incarnation(), context.history().get()),
                request.holder() != 0 && request.holder() == producer.holder(),
                producer.bookmark().isEmpty() ? null : producer.bookmark());
    }

    /** Every conflict names the next sequence, which a later leader may have moved on. */
    private void refuse(Leadership leadership, Writer writer, Problem conflict, PendingCall<?> call) {
        if (hasLease(leadership)) {
            hold(leadership, writer.lastRecord, call, null, conflict, false);
        } else {
            call.refuse(admission.noQuorum());
        }
    }

    /** The level must not depend on later batches, or it would fall when this one is forgotten, and never rise again. */
    private void reportWritten(
            Leadership leadership, Writer writer, StatusRequest request, PendingCall<WriteStatus> call) {
        ProducerStateEntry producer = writer.producer;
        Replica replica = leadership.partition.replica;
        Consumer<Token> report = token -> {
            long position = token.marks().getFirst().position();
            Level level = position <= replica.durablePosition() ? Level.DURABLE : Level.REPLICATED;
            WriteStatus written = statusOf(request, producer, level, token);
            long record = writer.lastRecord;
            Runnable answer = () -> {
                if (hasLease(leadership)) {
                    hold(leadership, record, call, written, null, false);
                } else {
                    // A later leader may have called it durable, or moved the next sequence on.
                    call.refuse(admission.noQuorum());
                }
            };
            if (level == Level.DURABLE) {
                awaitDurable(leadership, replica.numberHolding(position), call.before(answer));
            } else {
                answer.run();
            }
        };
        long covering = producer.positionCovering(request.sequence());
        if (producer.remembers(request.sequence())) {
            report.accept(token(leadership, covering));
        } else if (covering <= replica.basePosition()) {
            report.accept(token(leadership, covering).asCovering());
        } else {
            OptionalLong found = replica.findBatch(request.producer(), request.sequence());
            if (found.isPresent()) {
                report.accept(token(leadership, replica.mark(found.getAsLong()).position()));
            } else if (replica.findsAll()) {
                report.accept(token(leadership, replica.basePosition()).asCovering());
            } else if (covering <= replica.durablePosition()) {
                report.accept(token(leadership, covering).asCovering());
            } else {
                call.refuse(Problem.of(
                                ErrorCode.UNAVAILABLE,
                                "The batch is written, but its leader started on a full disk and cannot say where until later batches are durable")
                        .withOutcome(Outcome.UNKNOWN)
                        .withRetryAfterMillis(LogTiming.PING_MILLIS));
            }
        }
    }

    private void sequence(
            Leadership leadership, Writer writer, WriteRequest request, Origin origin, PendingCall<WriteAck> call) {
        if (request.refusalIfNew() != null) {
            call.refuse(request.refusalIfNew());
            return;
        }
        Replica replica = leadership.partition.replica;
        int rows = request.batch().rowCount();
        long position = replica.last().position() + rows;
        Problem refusal = Position.epoch(position) == leadership.epoch()
                ? admission.admit(leadership, writer.usage, request.batch().sizeBytes(), request.level())
                : LogNode.notLeader(context.nodeId(), request.partition());
        if (refusal != null) {
            call.refuse(refusal);
        } else if (append(
                leadership,
                writer,
                LogRecord.Kind.ROWS,
                position,
                origin,
                request.batch().bytes())) {
            writer.lastRecord = replica.lastNumber();
            if (request.hasProducer()) {
                if (origin.generation() > writer.producer.generation()) {
                    writer.generationRecord = writer.lastRecord;
                }
                writer.producer.wrote(origin, context.wal().incarnation(), position, rows);
            }
            rowsWritten.add(rows);
            batchesWritten.increment();
            acknowledge(leadership, request, position, false, call);
        } else {
            call.refuse(admission.diskFull());
        }
    }

    private void acknowledge(
            Leadership leadership, WriteRequest request, long position, boolean duplicate, PendingCall<WriteAck> call) {
        Replica replica = leadership.partition.replica;
        // A record without rows shares its position with those before it.
        long record =
                duplicate && request.batch().rowCount() > 0 ? replica.numberHolding(position) : replica.lastNumber();
        WriteAck ack = new WriteAck(
                Level.REPLICATED,
                request.tableId(),
                request.partition(),
                position,
                request.batch().rowCount(),
                duplicate,
                context.history().get().idAt(request.tableId(), position));
        // Without the lease another node may lead already, and "accepted" would promise a row that is as good as lost.
        if (request.level() == Level.ACCEPTED && record > replica.committedNumber() && hasLease(leadership)) {
            call.answer().complete(ack.withLevel(Level.ACCEPTED));
            // It waits all the same, since the oldest waiter shows how far replication lags.
            hold(leadership, record, new PendingCall<>(call.answer(), Long.MAX_VALUE), ack, null, true);
        } else {
            hold(leadership, record, call, ack, null, true);
        }
    }

    private @Nullable Problem fence(Leadership leadership, Writer writer, StatusRequest request, int generation) {
        Replica replica = leadership.partition.replica;
        Problem refusal = admission.admitFence(leadership);
        if (refusal != null) {
            return refusal;
        }
        Origin origin = new Origin(request.producer(), writer.producer.nextSequence(), generation, request.holder());
        if (!append(leadership, writer, LogRecord.Kind.FENCE, replica.last().position(), origin, Wal.NO_BYTES)) {
            return admission.diskFull();
        }
        writer.producer.fenced(origin, context.wal().incarnation());
        writer.lastRecord = replica.lastNumber();
        writer.generationRecord = writer.lastRecord;
        return null;
    }

    /** False if the disk is full. */
    private boolean append(
            Leadership leadership,
            Writer writer,
            LogRecord.Kind kind,
            long position,
            Origin origin,
            MemorySegment batch) {
        TenureArchive archive = new TenureArchive(leadership, origin.producer(), writer.producer);
        StatementArchive statements = new StatementArchive(leadership, origin.producer(), writer.producer);
        return archive.makeRoomFor(origin, context.wal().incarnation())
                && (kind != LogRecord.Kind.ROWS
                        || statements.makeRoom(context.wal().incarnation()))
                && leadership.append(kind, position, origin, batch);
    }

    /** Why a write is neither the next nor a duplicate. An old generation comes first: its rows may never have landed. */
    private Problem conflict(
            Leadership leadership,
            String name,
            long sequence,
            int generation,
            long incarnation,
            ProducerStateEntry producer) {
        String write = "Sequence %s of producer '%s' ".formatted(sequence, ProducerNames.idOf(name));
        long next = producer.nextSequence();
        if (generation < producer.generation()) {
            String why = "has generation %s, but a status call has raised that to %s"
                    .formatted(generation, producer.generation());
            return refusal(ErrorCode.FENCED, write + why, producer).withGeneration(producer.generation());
        }
        if (sequence > next) {
            return refusal(ErrorCode.SEQUENCE_GAP, write + "leaves a gap: the next is " + next, producer);
        }
        if (producer.remembers(sequence)) {
            return refusal(
                    ErrorCode.SEQUENCE_REUSED, write + "was written with other rows; the next is " + next, producer);
        }
        NamedIncarnation named = incarnation(incarnation);
        if (named.isOver()
                && !named.is(new TenureArchive(leadership, name, producer)
                        .tenureOf(sequence)
                        .incarnation())) {
            return restored(name, sequence, producer);
        }
        long covering = producer.positionCovering(sequence);
        return refusal(
                        ErrorCode.ALREADY_WRITTEN,
                        write + "was written too long ago to compare; the next is " + next,
                        producer)
                .withToken(token(leadership, covering).asCovering());
    }

    /** Its generation is not above the write's, which tells it from a fence. */
    private static Problem restored(String name, long sequence, ProducerStateEntry producer) {
        String message =
                "Sequence %s of producer '%s' names an incarnation or generation from before the cluster was restored; ask for its status"
                        .formatted(sequence, ProducerNames.idOf(name));
        return refusal(ErrorCode.FENCED, message, producer).withGeneration(producer.generation());
    }

    private static Problem refusal(ErrorCode code, String message, ProducerStateEntry producer) {
        return Problem.of(code, message)
                .withNextSequence(producer.nextSequence())
                .withOutcome(Outcome.NOT_WRITTEN);
    }

    private <T> void hold(
            Leadership leadership,
            long record,
            PendingCall<T> call,
            @Nullable T value,
            @Nullable Problem refusal,
            boolean uncertain) {
        leadership.await(new CommitWaiter<>(
                record, context.now(), call.deadlineMillis(), call.answer(), value, refusal, uncertain));
    }

    private boolean hasLease(Leadership leadership) {
        return leadership.leaseUntilMillis() > context.now();
    }

    /** A generation may be higher than the log knows, since a restore from the store can lose the latest fences. */
    private static boolean isPlausible(int generation, ProducerStateEntry producer) {
        return generation >= 0 && generation <= Math.max(producer.generation(), MAX_CLAIMED_GENERATION);
    }

    private static Problem invalid(long sequence, int generation) {
        return Problem.of(
                        ErrorCode.INVALID_REQUEST,
                        "Sequence %s must be at least 0, and generation %s from 0 to %s"
                                .formatted(sequence, generation, MAX_CLAIMED_GENERATION))
                .withOutcome(Outcome.NOT_WRITTEN);
    }

    private Token token(Leadership leadership, long position) {
        return Token.of(leadership.partition.table.id, leadership.partition.id().partition(), position)
                .inHistory(context.history().get().idAt(leadership.partition.table.id, position));
    }
}
