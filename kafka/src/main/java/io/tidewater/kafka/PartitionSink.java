package io.tidewater.kafka;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.KafkaBookmark;
import io.tidewater.core.TidewaterException;
import io.tidewater.kafka.Brokers.Log;
import io.tidewater.kafka.Destination.Shape;
import io.tidewater.kafka.Destination.Writer;
import io.tidewater.kafka.SinkConfig.UnknownFields;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.sink.ErrantRecordReporter;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTaskContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries one topic partition into its table. Owned by the task's thread.
 *
 * <p>It takes records only while it has a {@link Run}, and each run begins by rewinding the consumer. So a record that comes at
 * any other time can be ignored: it will come again. A run ends at once if it fails. If the table must change or has changed, it
 * first <em>drains</em>, so that no bad record is reported twice. It also drains before a bad record stops the task.
 */
final class PartitionSink {
    private static final Logger LOG = LoggerFactory.getLogger(PartitionSink.class);

    /** Also the time that a fenced task has to learn of a rebalance, before it would fence its successor in turn. */
    private static final long RETRY_MILLIS = 2_000;

    private static final long LOOKUP_MILLIS = 2_000;

    /** How long the name of a table that was written to may mean nothing, as between the two renames of a swap. */
    private static final long NAMELESS_MILLIS = 60_000;

    /** One hold on the producer ID. It has no outbox or questions while there is no table. */
    private record Run(
            PartitionOffsets offsets,
            @Nullable Outbox outbox,
            @Nullable TopicQuestions questions,
            LogWatch log,
            TableWatch table) {}

    private record Opened(Optional<Writer> writer, Optional<OffsetAndMetadata> committed, Log log, Log assigned) {}

    private record Checking(PartitionOffsets offsets, CompletableFuture<Boolean> wasTruncated) {}

    /** Statements that the record at this offset needs. */
    private record Change(long offset, List<String> statements, long tableId) {
        boolean createsTable() {
            return tableId == Checkpoint.NO_TABLE;
        }
    }

    private record Refusal(long offset, long tableId, String message) {}

    private final TopicPartition partition;
    private final String table;
    private final SinkConfig config;
    private final SinkTaskContext context;
    private final Destination destination;
    private final Brokers brokers;
    private final boolean ignoresTombstones;
    private final boolean isMapped;

    private @Nullable Run run;
    private boolean draining;
    /** Stops the task once the rows before its record are written. */
    private @Nullable DataException unreported;
    /** The consumer has not yet acted on the run's rewind, so what Connect says of its offset is from before. */
    private boolean rewinding;

    private boolean paused;
    private boolean hasLookedUp;

    private long openMillis = Long.MIN_VALUE;
    private OptionalLong namelessSinceMillis = OptionalLong.empty();
    private @Nullable Change change;
    private @Nullable CompletableFuture<?> changing;
    private @Nullable Refusal refusal;
    private CompletableFuture<Optional<Writer>> taking = completedFuture(Optional.empty());
    private @Nullable CompletableFuture<Opened> opening;
    private @Nullable Checking checking;
    private @Nullable EarlierLeader earlierLeader;

    /** The log when it was first seen, however long the cluster then took to answer. */
    private @Nullable CompletableFuture<Log> assigned;

    /** Stops the task once the cluster has been told. */
    private @Nullable CompletableFuture<OffsetsReusedException> reused;

    private @Nullable Checkpoint ofLastRun;
    private Optional<Checkpoint> committable = Optional.empty();

    PartitionSink(
            TopicPartition partition,
            SinkConfig config,
            SinkTaskContext context,
            Destination destination,
            Brokers brokers) {
        this.partition = partition;
        this.table = config.tableOf(partition.topic());
        this.config = config;
        this.context = context;
        this.destination = destination;
        this.brokers = brokers;
        this.ignoresTombstones = config.getString(SinkConfig.TOMBSTONES).equals("ignore");
        this.isMapped = config.mappedTableOf(partition.topic()).isPresent();
        setPaused(true);
    }

    boolean isOf(SinkRecord record) {
        return record.originalKafkaPartition() == partition.partition()
                && record.originalTopic().equals(partition.topic());
    }

    /** Connect has polled its consumer, and is about to give the records. */
    void onPoll() {
        rewinding = false;
        hasLookedUp = false;
    }

    /** @param polled all that came with the record */
    void put(SinkRecord record, List<SinkRecord> polled) {
        if (run == null || draining) {
            return;
        }
        long offset = record.originalKafkaOffset();
        if (offset < run.offsets().next()) {
            LOG.warn("{} went back to offset {}, so it is opened again", partition, offset);
            endRun();
            return;
        }
        if (!isMapped && !partition.topic().equals(record.topic())) {
            throw new ConnectException(
                    "A transform has renamed the topic %s to %s, but a partition's table must be known before its records are read. Name it in %s"
                            .formatted(partition.topic(), record.topic(), SinkConfig.TABLES));
        }
        try {
            if (ignoresTombstones && RecordFields.isTombstone(record)) {
                run.offsets().take(brokers.originalOf(record));
            } else if (run.outbox() == null) {
                drainFor(new Change(
                        offset,
                        NewColumns.statements(table, null, record, sample(polled), config),
                        Checkpoint.NO_TABLE));
            } else {
                run.outbox().add(record, brokers.originalOf(record));
            }
        } catch (DataException e) {
            onBadRecord(run, record, polled, e);
        }
    }

    /** Acts on the answers that have come, and pauses the partition if it holds more than its share. */
    void advance(long shareBytes, long nowMillis) {
        try {
            if (run != null) {
                advance(run, nowMillis);
            }
            if (run == null && nowMillis >= openMillis) {
                open(nowMillis);
            }
        } catch (OffsetsReusedException e) {
            endRun();
            reused = destination.mark(table, e.markerId()).thenApply(_ -> e);
        } catch (CompletionException | RetriableException e) {
            Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
            requireCurable(cause);
            LOG.warn("{} will be read again from the bookmark in {}: {}", partition, table, cause.toString());
            endRun();
            openMillis = nowMillis + RETRY_MILLIS;
        }
        Outbox outbox = run == null ? null : run.outbox();
        setPaused(run == null
                || draining
                || (outbox != null
                        && (outbox.sizeBytes() >= shareBytes
                                || outbox.writer().retryAfter().isPositive())));
    }

    String table() {
        return table;
    }

    boolean wantsToAsk(long nowMillis) {
        return run != null && run.log().wantsToAsk(nowMillis);
    }

    /** Both were asked for just now. */
    void onAsked(CompletableFuture<Log> log, CompletableFuture<Optional<Shape>> shape, long nowMillis) {
        Run current = Objects.requireNonNull(run);
        current.log()
                .onAsked(
                        log.thenCombine(
                                shape,
                                (found, now) -> Optional.of(found)
                                        .filter(_ -> current.table().wasOpenedFor(now))),
                        nowMillis);
    }

    Optional<TopicQuestions> questions() {
        return Optional.ofNullable(run).map(Run::questions);
    }

    /** How long the task may wait for records before it must {@link #advance} again. */
    long patienceMillis() {
        Outbox outbox = run == null ? null : run.outbox();
        if (outbox != null && outbox.hasUnsent() && (!paused || draining)) {
            return 2;
        }
        return paused || (outbox != null && !outbox.isEmpty()) ? 10 : Long.MAX_VALUE;
    }

    /** @param consumed the offset after the last record that Connect has read, even if a transform dropped it */
    Optional<OffsetAndMetadata> toCommit(long consumed) {
        if (run != null && !draining && !rewinding) {
            run.log().onConsumed(consumed);
        }
        return committable.map(checkpoint -> checkpoint.toCommit(consumed));
    }

    /** Waits for nothing: the next holder fences what is in flight, and reads again what was not written. */
    void close() {
        try {
            if (run != null && run.outbox() != null) {
                run.outbox().flush();
            }
        } catch (ConnectException e) {
            LOG.warn("The last rows of {} are left to its next task", partition, e);
        }
        endRun();
    }

    private void onBadRecord(Run current, SinkRecord record, List<SinkRecord> polled, DataException cause) {
        long offset = record.originalKafkaOffset();
        Outbox outbox = current.outbox();
        if (!hasLookedUp && mayTableHaveChanged(current)) {
            draining = true;
            return;
        }
        hasLookedUp = true;
        String reason = cause.getMessage();
        long tableId = current.offsets().checkpoint().tableId();
        if (refusal != null && refusal.offset() == offset && refusal.tableId() == tableId) {
            reason = refusal.message();
        } else if (cause instanceof RowBatch.UnknownFieldException
                && outbox != null
                && config.unknownFields() == UnknownFields.ADD) {
            var schema = outbox.writer().shape().schema();
            try {
                drainFor(new Change(
                        offset, NewColumns.statements(table, schema, record, sample(polled), config), tableId));
                return;
            } catch (DataException e) {
                reason = e.getMessage();
            }
        }
        var bad = new DataException(
                "The record at offset %s of %s does not fit the table %s. %s"
                        .formatted(offset, partition, table, reason),
                cause);
        ErrantRecordReporter reporter = context.errantRecordReporter();
        if (reporter == null) {
            unreported = bad;
            draining = true;
        } else if (outbox == null) {
            Outbox.requireStored(offset, reporter.report(record, bad));
            current.offsets().take(brokers.originalOf(record));
        } else {
            outbox.addReport(brokers.originalOf(record), reporter.report(record, bad));
        }
    }

    /** Whoever alters a table and then sends a record that needs the change must not find it among the bad ones. */
    private static boolean mayTableHaveChanged(Run current) {
        return current.table()
                .hasTableChanged()
                .completeOnTimeout(true, LOOKUP_MILLIS, TimeUnit.MILLISECONDS)
                .exceptionally(_ -> true)
                .join();
    }

    private List<SinkRecord> sample(List<SinkRecord> polled) {
        return polled.stream().filter(this::isOf).toList();
    }

    private void drainFor(Change wanted) {
        change = wanted;
        draining = true;
    }

    private void advance(Run current, long nowMillis) {
        PartitionOffsets offsets = current.offsets();
        Outbox outbox = current.outbox();
        if (!current.log().advance(paused, nowMillis)) {
            endRun();
            return;
        }
        if (outbox != null) {
            outbox.advance();
        }
        boolean drained = outbox == null || outbox.isEmpty();
        if (drained) {
            offsets.onDrained();
        }
        Optional<Checkpoint> reached = current.table().reached(offsets.checkpoint(), nowMillis);
        if (reached.isPresent()) {
            if (committable.isEmpty()) {
                context.requestCommit();
            }
            committable = reached;
        }
        draining |= current.table().isStale(offsets.checkpoint(), nowMillis);
        if (draining && drained && offsets.isAllTrusted()) {
            if (unreported != null) {
                throw unreported;
            }
            endRun();
        }
    }

    private void open(long nowMillis) {
        if (reused != null) {
            if (reused.isDone()) {
                throw new ConnectException(reused.join().getMessage());
            }
            return;
        }
        if (change != null && !applyChange(change)) {
            return;
        }
        if (opening == null) {
            taking = destination.open(table, config.producerId(partition));
            CompletableFuture<Optional<OffsetAndMetadata>> commit = lastCommit();
            CompletableFuture<Log> first =
                    assigned == null || assigned.isCompletedExceptionally() ? brokers.describe(partition) : assigned;
            assigned = first;
            // In this order, the log is no older than the bookmark or the commit.
            opening = taking.thenCompose(writer -> commit.thenCompose(committed -> first.thenCompose(
                    early -> brokers.describe(partition).thenApply(log -> new Opened(writer, committed, log, early)))));
        }
        if (!opening.isDone()) {
            return;
        }
        Opened opened = opening.join();
        if (checking == null) {
            awaitName(opened, nowMillis);
            checking = check(opened);
        }
        if (checking.wasTruncated().isDone()) {
            if (checking.wasTruncated().join()) {
                throw checking.offsets().truncated();
            }
            if (checking.offsets().isAheadOfLeader()) {
                if (earlierLeader == null || !earlierLeader.gave(opened.log())) {
                    earlierLeader = new EarlierLeader(partition, opened.log(), nowMillis);
                }
                throw earlierLeader.judge(opened.log(), checking.offsets(), nowMillis);
            }
            begin(opened.writer().orElse(null), checking.offsets(), nowMillis);
        }
    }

    private CompletableFuture<Optional<OffsetAndMetadata>> lastCommit() {
        return ofLastRun == null
                ? brokers.committed(partition)
                : completedFuture(Optional.of(ofLastRun.toCommit(Long.MAX_VALUE)));
    }

    /** Whether it is over. A column that the table cannot have makes its record a bad one. */
    private boolean applyChange(Change wanted) {
        if (changing == null) {
            changing = completedFuture(null);
            for (String sql : wanted.statements()) {
                LOG.info("For offset {} of {}: {}", wanted.offset(), partition, sql);
                changing = changing.thenCompose(_ -> destination.define(sql));
            }
        }
        CompletableFuture<?> done = changing;
        if (!done.isDone()) {
            return false;
        }
        change = null;
        changing = null;
        if (!wanted.createsTable()
                && done.isCompletedExceptionally()
                && done.exceptionNow() instanceof TidewaterException e
                && e.code() == ErrorCode.INVALID_SQL) {
            refusal = new Refusal(wanted.offset(), wanted.tableId(), e.problem().message());
        } else {
            done.join();
        }
        return true;
    }

    /** Neither failing nor making a table is right while another is about to take the name. */
    private void awaitName(Opened opened, long nowMillis) {
        boolean hadTable = opened.committed()
                .flatMap(Checkpoint::of)
                .filter(own -> own.tableId() != Checkpoint.NO_TABLE)
                .isPresent();
        if (opened.writer().isPresent() || !hadTable) {
            namelessSinceMillis = OptionalLong.empty();
            return;
        }
        namelessSinceMillis = OptionalLong.of(namelessSinceMillis.orElse(nowMillis));
        if (nowMillis - namelessSinceMillis.getAsLong() < NAMELESS_MILLIS) {
            throw new CompletionException(
                    new TidewaterException(ErrorCode.NOT_FOUND, "No table has the name %s just now".formatted(table)));
        }
    }

    private Checking check(Opened opened) {
        Writer writer = opened.writer().orElse(null);
        if (writer == null && !config.getBoolean(SinkConfig.CREATE)) {
            throw new ConnectException("There is no table %s for the topic %s. Create it, or see %s and %s"
                    .formatted(table, partition.topic(), SinkConfig.TABLES, SinkConfig.CREATE));
        }
        KafkaBookmark bookmark = writer == null ? null : ownBookmark(writer);
        if (writer != null && bookmark == null) {
            requireChosenStart(writer, opened);
        }
        PartitionOffsets offsets = PartitionOffsets.resume(
                partition,
                writer == null ? Checkpoint.NO_TABLE : writer.shape().tableId(),
                bookmark,
                opened.committed(),
                opened.log(),
                opened.assigned(),
                config);
        return new Checking(offsets, wasTruncated(writer, offsets));
    }

    /** Only an operator knows whether a table that has taken another's name is a copy of it. */
    private void requireChosenStart(Writer writer, Opened opened) {
        boolean isChosen = opened.committed()
                .filter(commit -> Checkpoint.of(commit)
                        .map(own -> own.tableId() == writer.shape().tableId())
                        .orElse(true))
                .isPresent();
        Optional<KafkaBookmark> former = KafkaBookmark.parse(writer.formerBookmark())
                .filter(before -> before.topicId().equals(opened.log().topicId()));
        if (former.isPresent() && !isChosen) {
            throw new ConnectException(
                    "The table that had the name %s before has %s below offset %s, and this one may be a copy of it. Stop the connector, set this partition's offset with Connect's offsets API, and resume it. Choose that offset for a whole copy, or %s to write all records again"
                            .formatted(
                                    table,
                                    partition,
                                    former.get().nextOffset(),
                                    opened.log().start()));
        }
    }

    /** The signs of a loss can pass as the log grows, so one that was seen is marked in the table. */
    private CompletableFuture<Boolean> wasTruncated(@Nullable Writer writer, PartitionOffsets offsets) {
        CompletableFuture<Boolean> found = writer == null
                ? completedFuture(false)
                : writer.generationOf(offsets.truncationMarker()).thenApply(marks -> marks > 0);
        OptionalInt epoch = offsets.epochToCheck();
        long next = offsets.next();
        if (epoch.isPresent()) {
            found = found.thenCompose(
                    is -> is ? completedFuture(true) : brokers.wasTruncated(partition, epoch.getAsInt(), next));
        }
        if (!offsets.isAheadOfLeader()) {
            var check = new WitnessCheck(brokers, partition, offsets.witness());
            found = found.thenCompose(is -> is ? completedFuture(true) : check.findsAnotherLog());
        }
        return found;
    }

    private void begin(@Nullable Writer writer, PartitionOffsets offsets, long nowMillis) {
        run = new Run(
                offsets,
                writer == null ? null : new Outbox(writer, offsets, config),
                writer == null
                        ? null
                        : new TopicQuestions(partition, offsets.checkpoint().topicId(), writer, brokers),
                new LogWatch(partition, offsets, brokers, nowMillis),
                new TableWatch(table, destination, writer, config.level(), nowMillis));
        LOG.info("{} goes into {} from offset {}", partition, table, offsets.next());
        context.offset(partition, offsets.next());
        rewinding = true;
        earlierLeader = null;
    }

    /** A connector may follow another, but two that took turns would each skip what the other had read. */
    private @Nullable KafkaBookmark ownBookmark(Writer writer) {
        if (writer.bookmark().isEmpty()) {
            return null;
        }
        return KafkaBookmark.parse(writer.bookmark())
                .filter(bookmark -> ofLastRun == null
                        || bookmark.connector().equals(config.connectorChecksum())
                        || bookmark.nextOffset() <= ofLastRun.written())
                .orElseThrow(() -> new ConnectException(
                        "Another connector or program writes to %s as the producer %s. Give this one its own %s"
                                .formatted(table, config.producerId(partition), SinkConfig.PREFIX)));
    }

    private void requireCurable(Throwable failure) {
        boolean curable = failure instanceof TidewaterException refused
                ? switch (refused.code()) {
                    case UNAUTHENTICATED, FORBIDDEN, INVALID_SQL, INVALID_REQUEST, TOO_LARGE -> false;
                    case INVALID_ROW -> run != null && mayTableHaveChanged(run);
                    default -> true;
                }
                : failure instanceof RetriableException;
        if (!curable) {
            throw new ConnectException(
                    "%s cannot be written to %s: %s".formatted(partition, table, failure.getMessage()), failure);
        }
    }

    private void endRun() {
        if (run != null) {
            ofLastRun = run.offsets().checkpoint();
        }
        taking.thenAccept(writer -> writer.ifPresent(Writer::close));
        taking = completedFuture(Optional.empty());
        opening = null;
        checking = null;
        run = null;
        draining = false;
        unreported = null;
        reused = null;
    }

    private void setPaused(boolean wanted) {
        if (wanted && !paused) {
            context.pause(partition);
        } else if (paused && !wanted) {
            context.resume(partition);
        }
        paused = wanted;
    }
}
