package io.tidewater.client;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.Level;
import io.tidewater.core.Outcome;
import io.tidewater.core.Position;
import io.tidewater.core.Problem;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.BatchIdentity;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.protocol.StatusRequest;
import io.tidewater.core.protocol.WriteAck;
import io.tidewater.core.protocol.WriteStatus;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** What a partition does for one producer ID, without the replicas: sequences, duplicates, fences and lost tails. */
final class ModelPartition {
    static final long TABLE_ID = 77;
    static final Schema SCHEMA = new Schema(
            1, List.of(new Column(3, "n", ColumnType.BIGINT, false), new Column(4, "day", ColumnType.DATE, true)), 4);

    private record Entry(ColumnBatch batch, long position, int generation) {}

    private final List<Entry> log = new ArrayList<>();
    private final int number;
    private int replicated;
    private int epoch = 1;
    private long index;
    private int generation;
    private int holder;
    private long incarnation = 1;

    ModelPartition() {
        this(0);
    }

    ModelPartition(int number) {
        this.number = number;
    }

    static ColumnBatch batchOf(long value) {
        return new BatchBuilder(SCHEMA.columns()).addRow(value, null).buildForWrite();
    }

    synchronized WriteAck append(long sequence, int ofGeneration, long ofIncarnation, Level level, ColumnBatch batch) {
        boolean duplicate = sequence < log.size();
        if (ofGeneration < generation || (sequence == log.size() && ofIncarnation != incarnation)) {
            throw refusal(ErrorCode.FENCED);
        } else if (sequence > log.size()) {
            throw refusal(ErrorCode.SEQUENCE_GAP);
        } else if (sequence < log.size() - InFlightLimit.MAX_BATCHES) {
            throw refusal(ErrorCode.ALREADY_WRITTEN);
        } else if (duplicate
                && !BatchIdentity.of(log.get((int) sequence).batch()).equals(BatchIdentity.of(batch))) {
            throw refusal(ErrorCode.SEQUENCE_REUSED);
        } else if (!duplicate) {
            index += batch.rowCount();
            log.add(new Entry(batch, Position.of(epoch, index), ofGeneration));
        }
        if (level != Level.ACCEPTED) {
            replicated = Math.max(replicated, (int) sequence + 1);
        }
        return new WriteAck(level, TABLE_ID, number, positionOf(sequence), batch.rowCount(), duplicate);
    }

    synchronized void awaitReplicated(long position) {
        int found = log.stream().map(Entry::position).toList().indexOf(position);
        if (found < 0) {
            throw new TidewaterException(ErrorCode.POSITION_LOST, "The position was lost");
        }
        replicated = Math.max(replicated, found + 1);
    }

    synchronized WriteStatus status(StatusRequest request) {
        replicated = log.size();
        boolean isLatest = request.sequence() == StatusRequest.LATEST_SEQUENCE;
        long sequence = isLatest ? log.size() - 1 : request.sequence();
        boolean written =
                isLatest || (sequence < log.size() && log.get((int) sequence).generation() <= request.generation());
        if (!written && request.generation() >= generation) {
            generation = request.generation() + 1;
            holder = request.holder();
        }
        Token token = written ? Token.of(TABLE_ID, number, positionOf(sequence)) : null;
        return new WriteStatus(
                written,
                Level.REPLICATED,
                token,
                log.size(),
                generation,
                incarnation,
                holder == request.holder(),
                null);
    }

    /** Starts a new incarnation, which has so many of the batches. */
    synchronized void restore(int durableBatches) {
        replicated = durableBatches;
        failOver();
        incarnation++;
    }

    /** Starts a new epoch without the batches that were only accepted. */
    synchronized void failOver() {
        log.subList(replicated, log.size()).clear();
        epoch++;
        index = 0;
    }

    synchronized long positionOf(long sequence) {
        return log.get((int) sequence).position();
    }

    synchronized int batchCount() {
        return log.size();
    }

    synchronized List<Long> values() {
        return log.stream()
                .flatMap(entry -> IntStream.range(0, entry.batch().rowCount())
                        .mapToObj(row -> entry.batch().column(0).longAt(row)))
                .toList();
    }

    synchronized TidewaterException refusal(ErrorCode code) {
        Problem problem = Problem.of(code, "The model says " + code)
                .withOutcome(Outcome.NOT_WRITTEN)
                .withGeneration(generation)
                .withNextSequence(log.size());
        return (log.isEmpty()
                        ? problem
                        : problem.withToken(
                                Token.of(TABLE_ID, number, log.getLast().position())))
                .toException();
    }
}
