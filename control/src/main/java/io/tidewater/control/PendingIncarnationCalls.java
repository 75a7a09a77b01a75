package io.tidewater.control;

import io.tidewater.control.store.PendingIncarnation;
import io.tidewater.core.Deadline;
import io.tidewater.core.wire.Method;
import io.tidewater.spi.node.Peers;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** The call between voters for {@link PendingIncarnation#giveUp}. A voter that does not answer has promised nothing. */
final class PendingIncarnationCalls implements PendingIncarnation.Voters {
    record Promise(boolean given, long leasesMillis) {}

    private static final Method<PendingIncarnation.Id, Promise> GIVE_UP =
            Method.of(122, "give up an incarnation", Method.Lane.CONTROL, PendingIncarnation.Id.class, Promise.class);

    private static final long CALL_MILLIS = 3_000;

    private final Peers peers;
    private final List<String> voters;

    PendingIncarnationCalls(Peers peers, List<String> voters, PendingIncarnation own) {
        this.peers = peers;
        this.voters = voters;
        peers.serve(GIVE_UP, (raise, _) -> {
            OptionalLong millis = own.giveUp(raise);
            return CompletableFuture.completedFuture(new Promise(millis.isPresent(), millis.orElse(0)));
        });
    }

    @Override
    public OptionalLong askToGiveUp(PendingIncarnation.Id raise) {
        List<CompletableFuture<Promise>> calls = voters.stream()
                .map(voter -> peers.call(voter, GIVE_UP, raise, CALL_MILLIS).exceptionally(_ -> new Promise(false, 0)))
                .toList();
        return calls.stream()
                .map(Deadline::awaitWithoutLimit)
                .filter(Promise::given)
                .mapToLong(Promise::leasesMillis)
                .findFirst();
    }
}
