package io.tidewater.bench.check;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Counts answers, and tells of the first wrong ones. Any thread may call. */
public final class AuditVerdict {
    private static final int MAX_TOLD = 10;

    private final Consumer<String> log;
    private final AtomicLong right = new AtomicLong();
    private final AtomicLong wrong = new AtomicLong();
    private final AtomicLong unchecked = new AtomicLong();

    public AuditVerdict(Consumer<String> log) {
        this.log = log;
    }

    public long rightAnswers() {
        return right.get();
    }

    public long wrongAnswers() {
        return wrong.get();
    }

    /** Answers and audits that could not be judged, because a write or the audit's own query failed. */
    public long uncheckedAnswers() {
        return unchecked.get();
    }

    void right() {
        right.incrementAndGet();
    }

    void wrong(String description) {
        if (wrong.incrementAndGet() <= MAX_TOLD) {
            log.accept("WRONG: " + description);
        }
    }

    void unchecked(String reason) {
        if (unchecked.incrementAndGet() <= MAX_TOLD) {
            log.accept("Not checked: " + reason);
        }
    }
}
