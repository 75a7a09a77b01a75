package io.tidewater.reads.mirror;

import io.tidewater.scan.ReadAdmission;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** A mirror's reads. Each waits for a round that begins after it has come. The mirrors' thread owns it. */
final class WaitingReads {
    /** Above what a node lets in, so that its own reads are refused there and do not overflow into a dearer path. */
    private static final int MAX_WAITING = 2 * ReadAdmission.MAX_READS;

    record Read(LookupKeys wanted, LookupResult.Listener listener, long untilNanos) {}

    private List<Read> next = new ArrayList<>();
    private List<Read> current = new ArrayList<>();

    /** False if too many are waiting. */
    boolean add(Read read) {
        return !isFull() && next.add(read);
    }

    boolean isFull() {
        return next.size() >= MAX_WAITING;
    }

    boolean needAnotherRound() {
        return !next.isEmpty();
    }

    void beginRound() {
        current = next;
        next = new ArrayList<>();
    }

    /** Gives up to the caller the reads that this round answers. */
    List<Read> endRound() {
        List<Read> answered = current;
        current = new ArrayList<>();
        return answered;
    }

    /** Sends these to the general path. */
    void giveUp(Predicate<Read> which) {
        List<Read> dropped = new ArrayList<>();
        current.removeIf(read -> which.test(read) && dropped.add(read));
        next.removeIf(read -> which.test(read) && dropped.add(read));
        dropped.forEach(read -> read.listener().accept(null));
    }
}
