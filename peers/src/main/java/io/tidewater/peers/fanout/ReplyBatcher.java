package io.tidewater.peers.fanout;

import io.tidewater.peers.fanout.FanoutProtocol.Answer;
import io.tidewater.peers.fanout.FanoutProtocol.Answered;
import io.tidewater.peers.fanout.FanoutProtocol.Reply;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Collects the answers to one bundle of calls, so that they go back in few messages. None waits longer than the linger
 * for a slower one. Any thread may call.
 */
final class ReplyBatcher {
    private final long ticket;
    private final long lingerMillis;
    private final ScheduledExecutorService timer;

    // Guarded by this.
    private final Queue<Answered> ready = new ArrayDeque<>();
    private int awaited;
    private long readyBytes;
    private boolean overdue;
    private @Nullable Future<?> linger;
    private @Nullable CompletableFuture<Reply> asked;

    ReplyBatcher(long ticket, int callCount, long lingerMillis, ScheduledExecutorService timer) {
        this.ticket = ticket;
        this.awaited = callCount;
        this.lingerMillis = lingerMillis;
        this.timer = timer;
    }

    void add(int index, Answer answer) {
        synchronized (this) {
            ready.add(new Answered(index, answer));
            readyBytes += answer.bytes().length;
            awaited--;
        }
        replyIfDue();
    }

    CompletableFuture<Reply> next() {
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        synchronized (this) {
            asked = reply;
        }
        replyIfDue();
        return reply;
    }

    private void replyIfDue() {
        CompletableFuture<Reply> to;
        Reply reply;
        synchronized (this) {
            to = asked;
            if (to == null || ready.isEmpty()) {
                return;
            }
            if (awaited > 0 && !overdue && readyBytes < FanoutProtocol.FULL_BYTES) {
                if (linger == null) {
                    linger = timer.schedule(this::stopLingering, lingerMillis, TimeUnit.MILLISECONDS);
                }
                return;
            }
            reply = take();
        }
        to.complete(reply);
    }

    private void stopLingering() {
        synchronized (this) {
            overdue = true;
        }
        replyIfDue();
    }

    private Reply take() {
        List<Answered> answers = new ArrayList<>(ready.size());
        long bytes = 0;
        while (!ready.isEmpty() && bytes < FanoutProtocol.FULL_BYTES) {
            answers.add(ready.remove());
            bytes += answers.getLast().answer().bytes().length;
        }
        readyBytes -= bytes;
        overdue = !ready.isEmpty();
        asked = null;
        if (linger != null) {
            linger.cancel(false);
            linger = null;
        }
        return new Reply(answers, awaited == 0 && ready.isEmpty() ? FanoutProtocol.NO_MORE : ticket);
    }
}
