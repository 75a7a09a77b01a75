package io.tidewater.reads.mirror;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.reads.rows.RowsByKey;
import io.tidewater.spi.node.Peers;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * A mirror that copies an owner's root. The root answers after a round of its own that began after the question came, so
 * its cut is as fresh here as there, and a round costs one call however many leaders there are.
 */
final class BranchMirror extends Mirror {
    private static final long CALL_MILLIS = 3_000;
    private static final int MAX_REFUSALS = 50;

    private final Peers peers;
    private final String owner;
    private Changes.Place place = Changes.Place.START;
    private boolean late;
    private int refusals;

    BranchMirror(Peers peers, Puller puller, Topic topic, long since, String owner) {
        super(puller, topic, since);
        this.peers = peers;
        this.owner = owner;
    }

    /** While the root is late, reads are turned away at once, so that they can go to its twin. */
    @Override
    void find(Wanted wanted, long untilNanos, Found.Listener listener) {
        if (late) {
            listener.accept(null);
        } else {
            super.find(wanted, untilNanos, listener);
        }
    }

    @Override
    void begin() {
        Future<?> timer = puller.loop.schedule(
                () -> {
                    late = true;
                    giveUp(_ -> true);
                },
                lateNanos(),
                TimeUnit.NANOSECONDS);
        peers.call(owner, MirrorProtocol.FOLLOW, new MirrorProtocol.Follow(topic, since(), place), CALL_MILLIS)
                .thenAcceptAsync(
                        reply -> {
                            timer.cancel(false);
                            late = false;
                            take(reply);
                        },
                        puller.loop)
                .exceptionallyAsync(
                        problem -> {
                            end(TidewaterException.from(problem));
                            return null;
                        },
                        puller.loop);
    }

    private void take(MirrorProtocol.Followed reply) {
        Changes.Update update = reply.update();
        Found found = reply.root().found();
        refusals = found == null ? refusals + 1 : 0;
        if (found == null && reply.root().restMillis() == 0 && refusals <= MAX_REFUSALS) {
            // The root is being built, or its round is stuck.
            finish(() -> null);
        } else if (found == null || update == null) {
            end(new TidewaterException(ErrorCode.UNAVAILABLE, "Node %s has no root to follow".formatted(owner)));
        } else {
            update.applyTo(rows, place);
            place = update.place();
            finish(found::cut);
            if (place.parts() == RowsByKey.PARTS) {
                loaded.complete(null);
            } else {
                wantRound();
            }
        }
    }
}
