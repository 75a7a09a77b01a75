package io.tidewater.reads.mirror;

import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.reads.rows.KeyRows;
import io.tidewater.reads.rows.RowsByKey;
import io.tidewater.reads.rows.Subject;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One subject's rows from a time on. A read waits for a round that began after it came, and is answered at that round's cut.
 * A {@link RootMirror} gets a round's rows from the leaders, and a {@link BranchMirror} from a root. The mirrors' thread owns it.
 */
abstract sealed class Mirror permits RootMirror, BranchMirror {
    /** Reads wait this long at most, and then go to the general path, which names what is missing. */
    static final long WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final int MAX_WAITING = 1 << 14;
    private static final int MAX_FOUND_BYTES = 8 << 20;

    record Waiter(Wanted wanted, Found.Listener listener, long untilNanos) {}

    final Topic topic;
    final Puller puller;

    /** Completes when it has all its rows, or fails with the mirror. */
    final CompletableFuture<Void> loaded = new CompletableFuture<>();

    RowsByKey rows;
    long beganNanos = System.nanoTime();

    private List<Waiter> next = new ArrayList<>();
    private List<Waiter> current = new ArrayList<>();
    private long since;
    private long usualNanos;
    private boolean inRound;
    private int sweptPart;
    private volatile @Nullable TidewaterException failure;

    Mirror(Puller puller, Topic topic, long since) {
        this.puller = puller;
        this.topic = topic;
        this.since = since;
        this.rows = new RowsByKey(topic.layout);
    }

    /** Sends a round's questions. */
    abstract void begin();

    final long since() {
        return since;
    }

    /** Why it has ended, if it has. Any thread may ask. */
    final @Nullable TidewaterException failure() {
        return failure;
    }

    long sizeBytes() {
        return rows.sizeBytes();
    }

    void find(Wanted wanted, long untilNanos, Found.Listener listener) {
        if (failure != null || next.size() >= MAX_WAITING) {
            listener.accept(null);
            return;
        }
        next.add(new Waiter(wanted, listener, untilNanos));
        wantRound();
    }

    /** Keeps up, and frees a few of the rows before a time that no read has lately gone below. */
    final void tick(long oldestWanted) {
        since = Math.max(since, oldestWanted);
        if (since != Subject.ALWAYS) {
            rows.sweep(sweptPart, since);
            sweptPart = (sweptPart + 1) % RowsByKey.PARTS;
        }
        if (System.nanoTime() - beganNanos >= puller.keepUpNanos()) {
            wantRound();
        }
    }

    final void end(TidewaterException reason) {
        failure = failure == null ? reason : failure;
        loaded.completeExceptionally(reason);
        giveUp(_ -> true);
    }

    final void wantRound() {
        if (!inRound && failure == null) {
            inRound = true;
            puller.soon(this instanceof RootMirror, () -> {
                beganNanos = System.nanoTime();
                current = next;
                next = new ArrayList<>();
                begin();
            });
        }
    }

    /** Ends a round. The cut is asked for only if a read waits, and if it is null they go to the general path. */
    final void finish(Supplier<@Nullable Token> cut) {
        usualNanos += (Math.min(System.nanoTime() - beganNanos, lateNanos()) - usualNanos) / 16;
        Token at = current.isEmpty() ? null : cut.get();
        List<Waiter> answered = current;
        current = new ArrayList<>();
        inRound = false;
        if (!next.isEmpty()) {
            wantRound();
        }
        for (Waiter waiter : answered) {
            waiter.listener().accept(at == null ? null : find(waiter.wanted(), at));
        }
    }

    /** Others are asked once a round takes this long. */
    final long lateNanos() {
        return Math.clamp(
                3 * usualNanos,
                TimeUnit.MILLISECONDS.toNanos(10),
                TimeUnit.MILLISECONDS.toNanos(this instanceof RootMirror ? 40 : 250));
    }

    final void giveUp(Predicate<Waiter> which) {
        List<Waiter> dropped = new ArrayList<>();
        current.removeIf(waiter -> which.test(waiter) && dropped.add(waiter));
        next.removeIf(waiter -> which.test(waiter) && dropped.add(waiter));
        dropped.forEach(waiter -> waiter.listener().accept(null));
    }

    private @Nullable Found find(Wanted wanted, Token at) {
        List<KeyRows> found = new ArrayList<>(1);
        long bytes = 0;
        for (long key : wanted.keys()) {
            KeyRows ofKey = rows.find(key);
            if (ofKey != null) {
                found.add(ofKey);
                bytes += ofKey.sizeBytes();
            }
        }
        return wanted.since() < since || bytes > MAX_FOUND_BYTES ? null : new Found(at, since, found);
    }
}
