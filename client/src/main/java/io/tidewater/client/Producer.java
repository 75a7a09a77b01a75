package io.tidewater.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.Level;
import io.tidewater.core.Outcome;
import io.tidewater.core.Problem;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.batch.BatchCheck;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.protocol.StatusRequest;
import io.tidewater.core.protocol.WriteAck;
import io.tidewater.core.protocol.WriteRequest;
import io.tidewater.core.protocol.WriteStatus;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.Schema;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Writes rows to one partition of a table, in order and exactly once, through failovers and refusals. Any thread may
 * call. {@link #add} and {@link #send} block while the client's buffer is full.
 *
 * <p>Futures complete on a network thread, so what follows them must not block. If a batch fails, so do all after it,
 * and the producer takes no more; each failure's outcome says whether its rows are written.
 */
public final class Producer implements AutoCloseable {
    private final Table table;
    private final ProducerOptions options;
    private final Session session;
    private final Sender sender;
    private final String bookmark;
    private final int columns;

    // Guarded by this.
    private @Nullable OpenBatch open;
    /** What the client's buffer counts of the open batch, which is nothing until that outstays its linger. */
    private long keptBytes;

    private long nextSequence;
    private @Nullable CompletableFuture<WriteAck> lastSafe;
    /** Covers the batches that the ID had when it was opened. */
    private CompletableFuture<WriteStatus> inherited;

    private @Nullable CompletableFuture<Token> inheritedSafe;
    /** Set by the first call of {@link #close}, and done once every batch has its outcome. */
    private @Nullable CompletableFuture<?> closing;

    Producer(
            Table table,
            ProducerOptions options,
            WriteStatus opened,
            CompletableFuture<WriteStatus> inherited,
            Session session,
            Sender sender) {
        this.table = table;
        this.options = options;
        this.nextSequence = opened.nextSequence();
        this.bookmark = Objects.requireNonNullElse(opened.bookmark(), "");
        this.columns = table.schema().fingerprint();
        this.inherited = inherited;
        this.session = session;
        this.sender = sender;
    }

    public String id() {
        return options.id();
    }

    public int partition() {
        return sender.partition();
    }

    /** The sequence of the next batch. Just after opening, it is the number of batches ever written under this ID. */
    public synchronized long nextSequence() {
        return nextSequence;
    }

    /** That of the latest batch that had one when this producer was opened, or empty. */
    public String bookmark() {
        return bookmark;
    }

    /**
     * For how long a source that can pause should do so, or zero. It is what is left of the retry hint of the latest OVERLOADED,
     * or by how much the oldest batch is more than a second late, up to 5 s.
     */
    public Duration retryAfter() {
        return sender.retryAfter();
    }

    /**
     * Adds a row with one value for each column. A bad row is refused here, and harms no other.
     *
     * @return the acknowledgment of the batch that the row goes into
     */
    public CompletableFuture<WriteAck> add(@Nullable Object... values) {
        sender.awaitRoom();
        synchronized (this) {
            requireRunning();
            if (open == null) {
                open = new OpenBatch(table.schema());
            }
            open.add(values);
            CompletableFuture<WriteAck> acknowledged = open.acknowledged();
            if (open.sizeBytes() >= options.batchBytes()) {
                sendOpenBatch();
            } else if (open.rowCount() == 1) {
                long sequence = nextSequence;
                sender.loop()
                        .schedule(() -> endLinger(sequence), options.linger().toNanos(), NANOSECONDS);
            } else if (keptBytes > 0) {
                keepOpen(open);
            }
            return acknowledged;
        }
    }

    /** Sends a batch whole, under one sequence, after any rows added before. Its bytes must not change. */
    public CompletableFuture<WriteAck> send(ColumnBatch batch) {
        return send(batch, "");
    }

    /** Also stores up to 512 visible ASCII characters with the batch, for the {@link #bookmark} of the ID's next holder. */
    public CompletableFuture<WriteAck> send(ColumnBatch batch, String bookmark) {
        WriteRequest.verifyBookmark(bookmark);
        BatchCheck.verify(batch, table.schema());
        // The checksum must tell under which names the rows were written, so a program's own batch gets a stamp too.
        ColumnBatch stamped = batch.hasStamp()
                ? batch
                : batch.unstamped().stamped(table.schema().version());
        sender.awaitRoom();
        synchronized (this) {
            requireRunning();
            sendOpenBatch();
            CompletableFuture<WriteAck> acknowledged = new CompletableFuture<>();
            submit(stamped, columnsOf(batch), bookmark, acknowledged);
            return acknowledged;
        }
    }

    /**
     * Sends what is lingering, and completes when all rows so far are replicated, or durable if that is the level. That includes
     * the batches which the ID had when it was opened.
     *
     * @return a token that covers them all and, unlike an accepted one, cannot be lost with a leader
     */
    public synchronized CompletableFuture<Token> flush() {
        sendOpenBatch();
        return lastSafe == null ? coverInherited() : lastSafe.thenApply(WriteAck::token);
    }

    /** Settles for good a batch that this producer left unknown when it stopped, whoever has used the ID since. */
    public CompletableFuture<WriteStatus> status(long sequence) {
        return status(sequence, Level.REPLICATED);
    }

    /** The same, but answers only once the batch, or else its fence, has reached a level. */
    public CompletableFuture<WriteStatus> status(long sequence, Level level) {
        if (sender.stoppedBy() == null) {
            throw new IllegalStateException(
                    "Producer %s has not stopped, so each batch's future gives its outcome".formatted(id()));
        }
        return table.status(id(), sequence, sender.lastHold(), level);
    }

    /** Waits as {@link #flush} does, and throws if any batch has failed. So does each later call, until one has seen the end. */
    @Override
    public void close() {
        if (!session.producers().contains(this)) {
            return;
        }
        CompletableFuture<?> ended = beginClosing();
        Blocking.await(ended.handle((_, _) -> true));
        session.producers().remove(this);
        Blocking.await(ended);
    }

    synchronized boolean hasOpenBatch() {
        return open != null && open.rowCount() > 0;
    }

    /** Takes no more rows, and sends what is lingering. */
    synchronized CompletableFuture<?> beginClosing() {
        if (closing == null) {
            sendOpenBatch();
            // What it inherited is replicated already.
            boolean isDone = lastSafe == null && options.level() != Level.DURABLE;
            closing =
                    (isDone ? CompletableFuture.completedFuture(null) : flush()).whenComplete((_, _) -> sender.close());
        }
        return closing;
    }

    /** The client's threads are about to stop. */
    void abandon() {
        if (!beginClosing().isDone()) {
            sender.abandon(Problem.of(ErrorCode.UNAVAILABLE, "The client was closed before this batch was replicated"));
        }
    }

    /** A resumed job skips the batches of earlier holders, which may have stopped short of the level. */
    private CompletableFuture<Token> coverInherited() {
        long batches = nextSequence;
        if (batches == 0) {
            return CompletableFuture.completedFuture(Token.of(List.of()));
        }
        if (inherited.isCompletedExceptionally()) {
            inherited = table.status(id(), StatusRequest.LATEST_SEQUENCE);
        }
        if (inheritedSafe == null || inheritedSafe.isCompletedExceptionally()) {
            inheritedSafe = inherited.thenCompose(latest -> reachLevel(latest, batches));
        }
        return inheritedSafe.copy();
    }

    private CompletableFuture<Token> reachLevel(WriteStatus latest, long batches) {
        Token token = latest.token();
        if (token == null || latest.nextSequence() < batches) {
            throw new TidewaterException(
                    ErrorCode.POSITION_LOST, "A restore has lost earlier batches of producer " + id());
        }
        return options.level() == Level.DURABLE && latest.level() != Level.DURABLE
                ? sender.whenDurable(token).thenApply(_ -> token)
                : CompletableFuture.completedFuture(token);
    }

    /** A batch from another lookup, or of another table, goes under its own columns, for the node to judge. */
    private int columnsOf(ColumnBatch batch) {
        List<Column> own = table.schema().columns();
        if (own.equals(batch.builtFor()) || Set.copyOf(own).containsAll(batch.builtFor())) {
            return columns;
        }
        // Only a builder for a whole schema stamps. Of any other's columns, the node can tell just those in the batch.
        return Schema.fingerprintOf(batch.builtFor().stream()
                .filter(column -> batch.hasStamp() || batch.indexOf(column.fieldId()) >= 0)
                .toList());
    }

    /** A batch that would only wait behind others goes on taking rows, so a late leader gets fewer and larger ones. */
    private synchronized void endLinger(long sequence) {
        if (sequence != nextSequence || open == null) {
            return;
        }
        if (sender.runAfterBacklog(() -> endLinger(sequence))) {
            keepOpen(open);
        } else {
            sendOpenBatch();
        }
    }

    private void keepOpen(OpenBatch batch) {
        long bytes = Math.max(1, batch.sizeBytes());
        sender.takeRoom(bytes - keptBytes);
        keptBytes = bytes;
    }

    private void sendOpenBatch() {
        if (open != null && open.rowCount() > 0) {
            CompletableFuture<WriteAck> acknowledged = open.acknowledged();
            sender.releaseRoom(keptBytes);
            keptBytes = 0;
            submit(open.take(), columns, "", acknowledged);
        }
    }

    private void submit(ColumnBatch batch, int builtFor, String bookmark, CompletableFuture<WriteAck> acknowledged) {
        lastSafe = new CompletableFuture<>();
        sender.submit(new HeldBatch(nextSequence++, batch, builtFor, bookmark, acknowledged, lastSafe));
    }

    private void requireRunning() {
        if (closing != null) {
            throw new IllegalStateException("Producer %s is closed".formatted(id()));
        }
        Problem cause = sender.stoppedBy();
        if (cause != null) {
            throw cause.withCode(cause.code(), "Producer %s has stopped: %s".formatted(id(), cause.message()))
                    .withOutcome(Outcome.NOT_WRITTEN)
                    .withRetryHint()
                    .toException();
        }
    }
}
