package io.tidewater.control;

import io.tidewater.control.store.PendingIncarnation;
import io.tidewater.core.Deadline;
import io.tidewater.core.Since;
import io.tidewater.core.wire.Empty;
import io.tidewater.core.wire.Method;
import io.tidewater.spi.node.Peers;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** The calls between voters about a {@link PendingIncarnation}. A voter that does not answer has seen and promised nothing. */
final class PendingIncarnationCalls implements PendingIncarnation.Voters {
    record Promise(boolean given, long leasesMillis) {}

    private static final Method<PendingIncarnation.Id, Promise> GIVE_UP =
            Method.of(122, "give up an incarnation", Method.Lane.CONTROL, PendingIncarnation.Id.class, Promise.class);

    @Since(6)
    private static final Method<PendingIncarnation.Id, Empty> ANNOUNCE =
            Method.of(123, "announce an incarnation", Method.Lane.CONTROL, PendingIncarnation.Id.class, Empty.class);

    @Since(6)
    private static final Method<PendingIncarnation.Id, Boolean> RECALL =
            Method.of(124, "recall an incarnation", Method.Lane.CONTROL, PendingIncarnation.Id.class, Boolean.class);

    private static final long CALL_MILLIS = 3_000;

    private final Peers peers;
    private final List<String> voters;

    PendingIncarnationCalls(Peers peers, List<String> voters, PendingIncarnation own) {
        this.peers = peers;
        this.voters = voters;
        peers.serve(ANNOUNCE, (raise, _) -> {
            own.witness(raise);
            return CompletableFuture.completedFuture(Empty.VALUE);
        });
        peers.serve(RECALL, (raise, _) -> CompletableFuture.completedFuture(own.hasWitnessed(raise)));
        peers.serve(GIVE_UP, (raise, _) -> {
            OptionalLong millis = own.giveUp(raise);
            return CompletableFuture.completedFuture(new Promise(millis.isPresent(), millis.orElse(0)));
        });
    }

    @Override
    public void announce(PendingIncarnation.Id raise) {
        askAll(ANNOUNCE, raise, Empty.VALUE);
    }

    @Override
    public boolean haveWitnessed(PendingIncarnation.Id raise) {
        return askAll(RECALL, raise, false).contains(true);
    }

    @Override
    public OptionalLong askToGiveUp(PendingIncarnation.Id raise) {
        return askAll(GIVE_UP, raise, new Promise(false, 0)).stream()
                .filter(Promise::given)
                .mapToLong(Promise::leasesMillis)
                .findFirst();
    }

    private <R> List<R> askAll(Method<PendingIncarnation.Id, R> method, PendingIncarnation.Id raise, R ifSilent) {
        List<CompletableFuture<R>> calls = voters.stream()
                .map(voter -> peers.call(voter, method, raise, CALL_MILLIS).exceptionally(_ -> ifSilent))
                .toList();
        return calls.stream().map(Deadline::awaitWithoutLimit).toList();
    }
}
