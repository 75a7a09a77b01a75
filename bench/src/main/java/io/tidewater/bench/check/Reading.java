package io.tidewater.bench.check;

import io.tidewater.client.Query;
import io.tidewater.core.Cut;
import io.tidewater.core.Token;
import io.tidewater.core.batch.ColumnBatch;
import java.util.List;
import java.util.Optional;

/** One read, from before its query is sent until its answer is judged. */
public final class Reading implements AutoCloseable {
    private final WriteLedger ledger;
    private final Question question;
    private final long subject;
    private final long firstBucket;
    private final Tally.Pin pin;

    Reading(WriteLedger ledger, Question question, long subject, long nowMicros, Tally.Pin pin) {
        this.ledger = ledger;
        this.question = question;
        this.subject = subject;
        this.firstBucket = question.firstBucket(nowMicros);
        this.pin = pin;
    }

    public Query query() {
        return question.query(subject, firstBucket);
    }

    /**
     * Blocks until the batches that the answer may hold have been acknowledged, since only that gives their positions.
     */
    public void judge(List<ColumnBatch> rows, Token cutToken) throws InterruptedException {
        AuditVerdict verdict = ledger.verdict();
        if (!ledger.awaitAcknowledgments()) {
            verdict.unchecked("an answer, because a write failed");
            return;
        }
        findFault(rows, cutToken)
                .ifPresentOrElse(fault -> verdict.wrong("%s: %s".formatted(query(), fault)), verdict::right);
    }

    @Override
    public void close() {
        question.tally().release(pin);
    }

    private Optional<String> findFault(List<ColumnBatch> rows, Token cutToken) {
        Optional<Cut> cut = cutToken.cuts().stream()
                .filter(candidate -> candidate.tableId() == ledger.tableId())
                .findFirst();
        if (cut.isEmpty() || !cut.get().covers(pin.floor)) {
            return Optional.of("its cut leaves out rows that were acknowledged before it began");
        }
        Totals answer = new Totals();
        for (ColumnBatch batch : rows) {
            if (!question.summarize(batch, answer)) {
                return Optional.of("it has a group twice");
            }
        }
        return question.tally().expect(subject, firstBucket, cut.get()).differenceFrom(answer);
    }
}
