package io.tidewater.reads.mirror;

import io.netty.util.concurrent.EventExecutor;
import io.tidewater.core.TidewaterException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Passes mirrors' questions on to the nodes of its {@link Grid} column. It sends those of one tick together and holds their
 * answers for a moment, so that each neighbour gets one packet for many. The mirrors' thread owns it.
 */
final class Hub {
    /** Answers wait this long at most for the rest of their tick. */
    private static final long HOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

    private final EventExecutor loop;
    private final Function<MirrorProtocol.Addressed, CompletableFuture<Rounds.Answer>> onward;
    private final Ticks ticks;
    private final LongSupplier tickNanos;
    private Batch next = new Batch();

    Hub(
            EventExecutor loop,
            LongSupplier tickNanos,
            Function<MirrorProtocol.Addressed, CompletableFuture<Rounds.Answer>> onward) {
        this.loop = loop;
        this.ticks = new Ticks(loop);
        this.tickNanos = tickNanos;
        this.onward = onward;
    }

    /** A node that cannot be reached gives nothing, so a failure that may pass is always the hub's own. */
    CompletableFuture<Rounds.Answer> pass(MirrorProtocol.Addressed question) {
        CompletableFuture<Rounds.Answer> reply = new CompletableFuture<>();
        if (next.isSent) {
            next = new Batch();
        }
        Batch batch = next;
        batch.awaited++;
        ticks.add(tickNanos.getAsLong(), () -> {
            batch.isSent = true;
            onward.apply(question)
                    .whenCompleteAsync(
                            (answer, failure) -> batch.hold(() -> {
                                if (failure == null) {
                                    reply.complete(answer);
                                } else if (TidewaterException.from(failure)
                                        .code()
                                        .isTransient()) {
                                    reply.complete(Rounds.Answer.nothing(
                                            question.part().partitions().length));
                                } else {
                                    reply.completeExceptionally(failure);
                                }
                            }),
                            loop);
        });
        return reply;
    }

    private final class Batch {
        private List<Runnable> held = new ArrayList<>();
        private @Nullable Future<?> timer;
        int awaited;
        boolean isSent;

        void hold(Runnable reply) {
            held.add(reply);
            if (--awaited == 0) {
                release();
            } else if (timer == null) {
                timer = loop.schedule(this::release, HOLD_NANOS, TimeUnit.NANOSECONDS);
            }
        }

        private void release() {
            if (timer != null) {
                timer.cancel(false);
                timer = null;
            }
            List<Runnable> replies = held;
            held = new ArrayList<>();
            replies.forEach(Runnable::run);
        }
    }
}
