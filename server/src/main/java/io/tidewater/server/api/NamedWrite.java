package io.tidewater.server.api;

import static io.tidewater.spi.log.ProducerState.REMEMBERED_BATCHES;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Level;
import io.tidewater.core.Outcome;
import io.tidewater.core.PartitionId;
import io.tidewater.core.Problem;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.BatchCheck;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.protocol.StatusRequest;
import io.tidewater.core.protocol.WriteAck;
import io.tidewater.core.protocol.WriteRequest;
import io.tidewater.core.schema.Schema;
import io.tidewater.server.service.Services;
import io.tidewater.server.write.FormerHolders;
import io.tidewater.server.write.NamedRows;
import io.tidewater.server.write.NamedRows.Match;
import io.tidewater.server.write.StaleWrites;
import io.tidewater.server.write.WriteGateway;
import io.tidewater.spi.cluster.FormerNames;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.log.OriginalBatch;
import io.tidewater.spi.sql.Access;
import io.tidewater.spi.table.TableDefinition;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * One write of rows whose columns go by name. They are only ever written under the latest schema. But before they or their
 * sequence are blamed, they are compared with the batch that holds the sequence, under the schema that it had.
 */
final class NamedWrite {
    /** The producer is empty for a write without one. */
    record Terms(
            boolean hasTableId,
            String producer,
            long sequence,
            int generation,
            long incarnation,
            String bookmark,
            Level level,
            Access access,
            Deadline deadline) {}

    private final Services services;
    private final String tableName;
    private final Terms terms;
    private final NamedRows rows;
    private final int partition;
    private TableDefinition table;

    /** @param tableName as the writer gave it, who may have chosen the table by its ID */
    NamedWrite(Services services, String tableName, TablePlacement placement, Terms terms, NamedRows rows) {
        this.tableName = tableName;
        this.services = services;
        this.terms = terms;
        this.rows = rows;
        this.table = placement.definition();
        this.partition = terms.producer().isEmpty()
                ? services.writes().partitionWithoutProducer(placement)
                : PartitionId.ofProducer(terms.producer(), table.partitionCount());
    }

    static TidewaterException notWritten(RuntimeException failure) {
        return withOutcome(failure, Outcome.NOT_WRITTEN);
    }

    /** Blocks until the rows have reached their level. */
    WriteAck run() {
        TidewaterException refusal;
        try {
            return start().join();
        } catch (RuntimeException e) {
            refusal = TidewaterException.from(e);
        }
        // Its advice would have the writer send the batch again under another sequence.
        if (refusal.code() == ErrorCode.SEQUENCE_GAP && refusal.problem().outcome() == Outcome.NOT_WRITTEN) {
            try {
                requireNoRetryAfterSwap();
            } catch (RuntimeException e) {
                throw notWritten(e);
            }
        }
        if (!mayBeRetry(refusal.code())) {
            throw refusal;
        }
        OriginalBatch original;
        Match match;
        try {
            original = recall();
            match = original.equals(OriginalBatch.NONE) ? Match.OTHER_ROWS : compare(original);
        } catch (RuntimeException e) {
            throw withOutcome(
                    e, refusal.problem().outcome() == Outcome.UNKNOWN ? Outcome.UNKNOWN : Outcome.NOT_WRITTEN);
        }
        if (match == Match.OTHER_ROWS) {
            throw refusal;
        }
        if (match == Match.UNKNOWN) {
            String message =
                    "Sequence %s holds these values, but columns have passed their names on, so it is not known whether it holds these rows. Read it at its token"
                            .formatted(terms.sequence());
            throw refusal.problem()
                    .withCode(ErrorCode.SEQUENCE_REUSED, message)
                    .withToken(ackOf(original).token())
                    .withOutcome(Outcome.UNKNOWN)
                    .toException();
        }
        return services.writes()
                .reachLevel(ackOf(original), terms.level(), terms.deadline())
                .join();
    }

    /** For rows that may yet be lost, the version of the schema under which {@link #run} has read them. */
    OptionalInt versionForResending() {
        int version = table.schema().version();
        return terms.level() == Level.ACCEPTED ? OptionalInt.of(version) : OptionalInt.empty();
    }

    /** Refuses the rows as {@link #run} would, or counts them. Nothing is written. */
    int check() {
        requireName();
        return underLatestSchema(() -> {
            ColumnBatch batch = rows.under(table.schemaToWrite());
            BatchCheck.verify(batch, table.schemas());
            return batch.rowCount();
        });
    }

    private CompletableFuture<WriteAck> start() {
        try {
            requireName();
            if (terms.sequence() == 0) {
                requireNoRetryAfterSwap();
            }
            return underLatestSchema(this::send);
        } catch (RuntimeException e) {
            throw notWritten(e);
        }
    }

    private <T> T underLatestSchema(Supplier<T> attempt) {
        try {
            return attempt.get();
        } catch (RuntimeException e) {
            if (TidewaterException.from(e).code() != ErrorCode.INVALID_ROW || !learnLaterSchema()) {
                throw e;
            }
            return attempt.get();
        }
    }

    private CompletableFuture<WriteAck> send() {
        var batch = rows.under(table.schemaToWrite());
        WriteRequest request = new WriteRequest(
                table.id(),
                partition,
                terms.producer(),
                terms.sequence(),
                terms.generation(),
                terms.incarnation(),
                terms.level(),
                terms.deadline().remainingMillis(),
                batch,
                terms.bookmark());
        return services.writes().write(table, tableName, request, terms.access());
    }

    private void requireName() {
        Optional<Problem> refusal = refusalOfName();
        if (refusal.isPresent()) {
            throw refusal.get().toException();
        }
    }

    /** The table may have a copy of what its name's former holder took. */
    private void requireNoRetryAfterSwap() {
        if (terms.hasTableId() || terms.producer().isEmpty()) {
            return;
        }
        WriteGateway writes = services.writes();
        String principal = terms.access().principal();
        for (FormerHolders.Known former : FormerHolders.knowing(
                        terms.producer(), principal, table, services.cluster().state(), writes, terms.deadline())
                .join()) {
            long later = former.latest().nextSequence() - terms.sequence();
            if (later > 0
                    && (terms.sequence() > 0 || (later <= REMEMBERED_BATCHES && isFirstBatchOf(former.table())))
                    && !writes.latest(table, principal, terms.producer(), terms.deadline())
                            .join()
                            .written()) {
                throw FormerNames.refusalOfRetry(former.table(), table);
            }
        }
    }

    private boolean isFirstBatchOf(TableDefinition former) {
        OriginalBatch first = services.writes()
                .recall(former, terms.access().principal(), terms.producer(), 0, terms.deadline())
                .join();
        return former.schemas().reversed().stream()
                .anyMatch(schema -> rows.compare(first, former, schema.version()) != Match.OTHER_ROWS);
    }

    private Optional<Problem> refusalOfName() {
        return StaleWrites.ofName(tableName, table, services.cluster().state());
    }

    private boolean mayBeRetry(ErrorCode code) {
        return code == ErrorCode.SEQUENCE_REUSED
                || (code == ErrorCode.NOT_FOUND
                        && !terms.producer().isEmpty()
                        && refusalOfName().isPresent())
                || code == ErrorCode.FENCED
                || (NamedRows.blamesRows(code)
                        && !terms.producer().isEmpty()
                        && table.schema().version() > 1);
    }

    private OriginalBatch recall() {
        StatusRequest request = new StatusRequest(
                table.id(),
                terms.producer(),
                terms.sequence(),
                terms.generation(),
                0,
                terms.incarnation(),
                null,
                terms.deadline().remainingMillis());
        return services.writes().recall(table, request, terms.access()).join();
    }

    private WriteAck ackOf(OriginalBatch original) {
        return new WriteAck(
                Level.REPLICATED,
                table.id(),
                partition,
                original.position(),
                original.rows(),
                true,
                services.cluster().state().history().idAt(table.id(), original.position()));
    }

    private Match compare(OriginalBatch original) {
        int known = table.schema().version();
        Match match = compareFrom(1, original, Match.OTHER_ROWS);
        return match != Match.RETRY && learnLaterSchema() ? compareFrom(known + 1, original, match) : match;
    }

    private Match compareFrom(int oldestVersion, OriginalBatch original, Match soFar) {
        Match best = soFar;
        for (Schema schema : table.schemas().reversed()) {
            if (best == Match.RETRY || schema.version() < oldestVersion) {
                break;
            }
            if (terms.deadline().hasPassed()) {
                throw new TidewaterException(
                        ErrorCode.TIMEOUT, "The rows were not compared in time with those that hold their sequence");
            }
            best = Collections.max(List.of(best, rows.compare(original, table, schema.version())));
        }
        return best;
    }

    /** This node may have missed an ALTER TABLE, so it asks the controller before it blames the client. */
    private boolean learnLaterSchema() {
        int known = table.schema().version();
        table = services.tables()
                .withSchema(table.id(), known + 1, terms.deadline())
                .join()
                .definition();
        return table.schema().version() > known;
    }

    private static TidewaterException withOutcome(RuntimeException failure, Outcome outcome) {
        TidewaterException cause = TidewaterException.from(failure);
        return new TidewaterException(cause.problem().withOutcome(outcome), cause);
    }
}
