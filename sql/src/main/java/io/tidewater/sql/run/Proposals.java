package io.tidewater.sql.run;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.Outcome;
import io.tidewater.core.TidewaterException;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.table.TableDefinition;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Puts a statement's changes to the controller, tries again after lost races, and gives each failure its true outcome. */
final class Proposals {
    /** Each lost race means that some other change has won, so this many can be made to one table at once. */
    private static final int MAX_ATTEMPTS = 32;

    private final Cluster cluster;
    private final NameResolver names;

    Proposals(Cluster cluster, NameResolver names) {
        this.cluster = cluster;
        this.names = names;
    }

    void runUntilJudged(Runnable change, RunningQuery query) {
        boolean uncertain = false;
        long version = currentVersion(query, Outcome.NOT_WRITTEN);
        for (int attempt = 1; ; attempt++) {
            try {
                change.run();
                // A statement that finds nothing left to do may be the retry of one that gave up waiting.
                awaitChange(cluster.whenSettled(version, query.deadline()), query);
                return;
            } catch (TidewaterException e) {
                // The statement is judged again against whatever overtook it, which may make it a no-op or an error.
                // Of those that may have taken effect, only one that gives a name is safe to judge again.
                Outcome outcome = e.problem().outcome();
                uncertain |= outcome == Outcome.UNKNOWN;
                boolean mayHaveRaced = e.code() == ErrorCode.INVALID_SQL
                        || outcome == Outcome.NOT_WRITTEN
                        || (e.code() == ErrorCode.NOT_FOUND && outcome == null);
                long judged = version;
                // A slower node loses every race for a definition for as long as the others have changes to make.
                boolean mayTryAgain = attempt < MAX_ATTEMPTS
                        || (e.code() == ErrorCode.UNAVAILABLE
                                && !query.deadline().hasPassed());
                if (mayHaveRaced && mayTryAgain && query.failure() == null) {
                    try {
                        version = currentVersion(query, uncertain ? Outcome.UNKNOWN : Outcome.NOT_WRITTEN);
                    } catch (TidewaterException unjudged) {
                        // A failure that can pass has most likely used up the time, and says more.
                        if (!e.code().isTransient()) {
                            throw unjudged;
                        }
                    }
                }
                if (version == judged) {
                    throw uncertain ? ofUnknownOutcome(e) : e;
                }
            }
        }
    }

    /** Makes an edit again for as long as it is refused and there is a later revision to make it on. */
    void runWhileOvertaken(Supplier<TableDefinition> basis, Consumer<TableDefinition> edit, RunningQuery query) {
        while (true) {
            TableDefinition tried = basis.get();
            try {
                edit.accept(tried);
                return;
            } catch (TidewaterException e) {
                if (e.code() != ErrorCode.UNAVAILABLE
                        || e.problem().outcome() != Outcome.NOT_WRITTEN
                        || query.deadline().hasPassed()) {
                    throw e;
                }
                currentVersion(query, Outcome.NOT_WRITTEN);
                if (basis.get().revision() <= tried.revision()) {
                    throw e;
                }
            }
        }
    }

    /** A failure says what the statement has done so far. If nothing, a client may send it again, as through an election. */
    private long currentVersion(RunningQuery query, Outcome soFar) {
        try {
            return names.refresh(query.deadline()).version();
        } catch (TidewaterException e) {
            throw new TidewaterException(e.problem().withOutcome(soFar), e);
        }
    }

    static <T> T withoutEffect(Supplier<T> preparation, RunningQuery query) {
        try {
            T prepared = preparation.get();
            query.access().requireValid();
            return prepared;
        } catch (TidewaterException e) {
            throw new TidewaterException(e.problem().withOutcome(Outcome.NOT_WRITTEN), e);
        }
    }

    static void propose(Supplier<CompletableFuture<?>> change, RunningQuery query) {
        query.beforeSendingChange();
        awaitChange(change.get(), query);
    }

    /** A statement that stops waiting, as when it is cancelled, does not stop its change. */
    static void awaitChange(CompletableFuture<?> change, RunningQuery query) {
        try {
            query.await(change);
        } catch (TidewaterException e) {
            throw e.problem().outcome() == null ? ofUnknownOutcome(e) : e;
        }
    }

    static TidewaterException ofUnknownOutcome(TidewaterException failure) {
        return new TidewaterException(failure.problem().withOutcome(Outcome.UNKNOWN), failure);
    }
}
