package io.tidewater.reads.mirror;

import io.netty.util.concurrent.EventExecutor;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.reads.rows.RowsByKey;
import io.tidewater.spi.node.Peers;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Fetches a new mirror's rows from another node's mirror, a step at a time, which spares the cluster a scan. It asks the
 * donors in turn. The mirrors' thread owns it.
 */
final class MirrorCopier implements MirrorMemory {
    private static final long CALL_MILLIS = 3_000;
    private static final long RETRY_MILLIS = 250;

    /** The last donor is asked again for this long while it is slow or busy, as after a failover. A scan would make that worse. */
    private static final long PATIENCE_MILLIS = 5_000;

    /** Former owners give many new shards their rows, two at a time. A scan would cost every leader work just when the load has risen. */
    private static final long FORMER_OWNERS_PATIENCE_MILLIS = 60_000;

    /** What a donor had, at these positions. */
    record Copied(RowsByKey rows, long[] positions, long since) {}

    /** @param restMillis if there are no rows, for how long the last donor is sure to have none */
    record Outcome(@Nullable Copied copied, int restMillis) {}

    private final Peers peers;
    private final EventExecutor loop;
    private final MirrorProtocol.Pull wanted;
    private final Deque<String> donors;
    private final @Nullable String builder;
    private final long roomBytes;
    private final CompletableFuture<Outcome> outcome = new CompletableFuture<>();
    private long patienceMillis = PATIENCE_MILLIS;

    /** So many of the last donors are asked again. */
    private int awaitedCount = 1;

    private RowsByKey rows;
    private MirrorCopySource.Place place = MirrorCopySource.Place.START;

    /** @param builder the donor that is to make such a mirror if it has none */
    MirrorCopier(
            Peers peers,
            EventExecutor loop,
            MirrorProtocol.Pull wanted,
            List<String> donors,
            @Nullable String builder,
            long roomBytes) {
        this.peers = peers;
        this.loop = loop;
        this.wanted = wanted;
        this.donors = new ArrayDeque<>(donors);
        this.builder = builder;
        this.roomBytes = roomBytes;
        this.rows = new RowsByKey(wanted.encodedSubject().layout);
    }

    /** Adds the owners of the shard that this one was part of. */
    void orFrom(List<String> formerOwners) {
        donors.removeAll(formerOwners);
        donors.addAll(formerOwners);
        awaitedCount = formerOwners.size();
        patienceMillis = FORMER_OWNERS_PATIENCE_MILLIS;
    }

    CompletableFuture<Outcome> start() {
        ask(0);
        return outcome;
    }

    @Override
    public long sizeBytes() {
        return rows.sizeBytes();
    }

    @Override
    public void end(TidewaterException reason) {
        outcome.completeExceptionally(reason);
    }

    private void ask(int restMillis) {
        String donor = donors.peek();
        if (donor == null) {
            outcome.complete(new Outcome(null, restMillis));
        } else if (!outcome.isDone()) {
            peers.call(
                            donor,
                            MirrorProtocol.COPY,
                            new MirrorProtocol.Copying(wanted, place, donor.equals(builder)),
                            CALL_MILLIS)
                    .whenCompleteAsync(this::hear, loop);
        }
    }

    private void hear(MirrorProtocol.@Nullable Given reply, @Nullable Throwable failure) {
        MirrorProtocol.Step step = reply == null ? null : reply.step();
        try {
            if (step != null) {
                take(step);
                return;
            }
            ErrorCode code =
                    failure == null ? null : TidewaterException.from(failure).code();
            boolean mayHaveRows = code == ErrorCode.TIMEOUT || code == ErrorCode.OVERLOADED;
            rows = new RowsByKey(wanted.encodedSubject().layout);
            place = MirrorCopySource.Place.START;
            if (mayHaveRows && donors.size() <= awaitedCount && patienceMillis > 0) {
                donors.add(donors.remove());
                patienceMillis -= code == ErrorCode.TIMEOUT ? CALL_MILLIS : RETRY_MILLIS;
                loop.schedule(() -> ask(0), RETRY_MILLIS, TimeUnit.MILLISECONDS);
            } else {
                donors.remove();
                ask(reply == null ? 0 : reply.restMillis());
            }
        } catch (RuntimeException e) {
            end(TidewaterException.from(e));
        }
    }

    private void take(MirrorProtocol.Step step) {
        // A copy's arrays have less spare room than their originals.
        if (step.sizeBytes() * 3 / 4 > roomBytes) {
            throw Mirrors.tooLarge();
        }
        step.update().applyTo(rows, place);
        place = step.update().place();
        if (place.parts() == RowsByKey.PARTS) {
            outcome.complete(new Outcome(new Copied(rows, step.positions(), step.since()), 0));
        } else {
            loop.schedule(() -> ask(0), MirrorCopySource.STEP_NANOS, TimeUnit.NANOSECONDS);
        }
    }
}
