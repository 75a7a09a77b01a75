package io.tidewater.bench.check;

import io.tidewater.bench.rows.Rows;
import io.tidewater.bench.workload.ReadSpec;
import io.tidewater.bench.workload.Shard;
import io.tidewater.bench.workload.TableSpec;
import io.tidewater.core.Position;
import io.tidewater.core.Token;
import io.tidewater.core.protocol.WriteAck;
import java.util.List;
import java.util.NavigableSet;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** All that one generator has written to one table, as far as checking needs it. Any thread may call. */
public final class WriteLedger {
    private static final long FIRST_POLL_MILLIS = 25;
    /** Thousands of reads wait when writes are late, and must not take the CPU from them. */
    private static final long LAST_POLL_MILLIS = 800;

    /** A batch that is about to be sent. */
    public static final class Receipt {
        private final long ticket;
        private final Cells[] cells;
        private final Audit.Entry entry;

        private Receipt(long ticket, Cells[] cells, Audit.Entry entry) {
            this.ticket = ticket;
            this.cells = cells;
            this.entry = entry;
        }

        /** A subject that the batch adds to, for the question with this index. */
        public OptionalLong subject(int question) {
            return cells[question].size() == 0 ? OptionalLong.empty() : OptionalLong.of(cells[question].subject(0));
        }
    }

    private final long tableId;
    private final AuditVerdict verdict;
    private final List<Question> questions;
    private final Audit audit;
    private final Positions acknowledged;
    private final Positions durable;
    private final AtomicLong lastTicket = new AtomicLong();
    private final NavigableSet<Long> unacknowledged = new ConcurrentSkipListSet<>();
    private volatile long historyId;
    private volatile boolean complete = true;

    public WriteLedger(long tableId, TableSpec table, Shard shard, AuditVerdict verdict) {
        this.tableId = tableId;
        this.verdict = verdict;
        questions = table.reads().stream()
                .map(read -> new Question(table, read, shard))
                .toList();
        audit = new Audit(table, shard, verdict);
        acknowledged = new Positions(table.partitions());
        durable = new Positions(table.partitions());
    }

    public List<Question> questions() {
        return questions;
    }

    /**
     * Call it before the batch is sent. Each receipt must end in {@link #acknowledge}, {@link #withdraw} or
     * {@link #fail}.
     */
    public Receipt record(int partition, Rows rows) {
        Audit.Entry entry = audit.summarize(partition, rows);
        audit.add(entry, 1);
        Cells[] cells = new Cells[questions.size()];
        for (int index = 0; index < cells.length; index++) {
            cells[index] = questions.get(index).collect(rows);
        }
        long ticket = lastTicket.incrementAndGet();
        unacknowledged.add(ticket);
        return new Receipt(ticket, cells, entry);
    }

    public void acknowledge(Receipt receipt, WriteAck ack) {
        for (int index = 0; index < receipt.cells.length; index++) {
            if (receipt.cells[index].size() > 0) {
                questions.get(index).tally().add(ack.partition(), ack.position(), receipt.cells[index]);
            }
        }
        historyId = ack.historyId();
        acknowledged.raise(ack.partition(), ack.position());
        unacknowledged.remove(receipt.ticket);
    }

    /** The batch was reported as not written, so the audit must not find it. */
    public void withdraw(Receipt receipt) {
        audit.add(receipt.entry, -1);
        unacknowledged.remove(receipt.ticket);
    }

    /** The batch may or may not be in the table, so no later answer can be judged. */
    public void fail(Receipt receipt) {
        complete = false;
        unacknowledged.remove(receipt.ticket);
    }

    /** Starts a read. Close it in every case. Its cut must cover all that is acknowledged, {@code after} included. */
    public Reading startReading(Question question, long subject, @Nullable WriteAck after, long nowMicros) {
        if (after != null) {
            acknowledged.raise(after.partition(), after.position());
        }
        Positions floor = question.spec().kind() == ReadSpec.Kind.TOTALS ? durable : acknowledged;
        return new Reading(this, question, subject, nowMicros, question.tally().pin(floor::snapshot));
    }

    /** Lets go of the positions of acknowledged batches, as a read does. Without reads they would pile up. */
    public void forgetPositions() {
        questions.forEach(question -> startReading(question, 0, null, 0).close());
    }

    /** A token for everything acknowledged so far. */
    public Token token() {
        long[] positions = acknowledged.snapshot();
        return new Token(
                        IntStream.range(0, positions.length)
                                .filter(partition -> positions[partition] != Position.NONE)
                                .mapToObj(partition -> new Token.Mark(tableId, partition, positions[partition]))
                                .toList(),
                        List.of())
                .inHistory(historyId);
    }

    /** Waits until every batch recorded so far has been acknowledged or has failed. False if any has ever failed. */
    public boolean awaitAcknowledgments() throws InterruptedException {
        long horizon = lastTicket.get();
        long pollMillis = FIRST_POLL_MILLIS;
        while (unacknowledged.floor(horizon) != null) {
            Thread.sleep(pollMillis);
            pollMillis = Math.min(LAST_POLL_MILLIS, 2 * pollMillis);
        }
        return complete;
    }

    /** Compares the whole table, its view and its index with what was written. Writes must have ended. */
    public void audit(Audit.Runner runner) throws InterruptedException {
        if (awaitAcknowledgments()) {
            audit.run(runner);
        } else {
            verdict.unchecked("an audit, because a write failed");
        }
    }

    long tableId() {
        return tableId;
    }

    AuditVerdict verdict() {
        return verdict;
    }

    Positions acknowledged() {
        return acknowledged;
    }

    Positions durable() {
        return durable;
    }
}
