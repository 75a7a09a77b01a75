package io.tidewater.sql.run;

import io.tidewater.core.Deadline;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.spi.node.HeapBudget;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Finds out whether tokens of earlier epochs have survived. When leaders move, every open read has such a token at once. A check
 * asks the leaders of its tokens' partitions, and beyond a few, the reads of a table share the next. Any thread may call.
 */
final class TokenChecks {
    static final int MAX_RUNNING = 16;

    static final long MAX_WAITING_BYTES = 16 << 20;

    /** About what a read holds beside its rows. */
    private static final int READ_BYTES = 4 << 10;

    interface Leaders {
        /** Fails unless all the tokens have survived. It does not block. */
        CompletableFuture<?> check(long tableId, List<Token> tokens, Deadline deadline);
    }

    private record Waiter(
            List<Token> tokens, HeapBudget.Claim claim, Deadline deadline, CompletableFuture<Boolean> survived) {}

    private final HeapBudget memory;
    private final Leaders leaders;
    private final SequencedMap<Long, List<Waiter>> waitingByTable = new LinkedHashMap<>();
    private int running;

    TokenChecks(HeapBudget memory, Leaders leaders) {
        this.memory = memory;
        this.leaders = leaders;
    }

    /** False if it is not known. The read must then run by itself, which also tells whose token was lost. */
    CompletableFuture<Boolean> survived(long tableId, List<Token> tokens, long rowBytes, Deadline deadline) {
        Waiter waiter = new Waiter(tokens, memory.newClaim(), deadline, new CompletableFuture<>());
        try {
            waiter.claim().resize(READ_BYTES + rowBytes);
        } catch (TidewaterException _) {
            return CompletableFuture.completedFuture(false);
        }
        synchronized (this) {
            waitingByTable.computeIfAbsent(tableId, _ -> new ArrayList<>()).add(waiter);
        }
        startNext(0);
        return waiter.survived().completeOnTimeout(false, deadline.remainingMillis(), TimeUnit.MILLISECONDS);
    }

    private void startNext(int ended) {
        Map.Entry<Long, List<Waiter>> next;
        synchronized (this) {
            running -= ended;
            if (running == MAX_RUNNING || waitingByTable.isEmpty()) {
                return;
            }
            running++;
            next = waitingByTable.pollFirstEntry();
        }
        List<Waiter> group = next.getValue();
        group.forEach(waiter -> waiter.claim().close());
        List<Token> tokens = group.stream()
                .flatMap(waiter -> waiter.tokens().stream())
                .distinct()
                .toList();
        Deadline latest = Collections.max(
                        group,
                        Comparator.comparingInt(waiter -> waiter.deadline().remainingMillis()))
                .deadline();
        var _ = CompletableFuture.completedFuture(tokens)
                .thenCompose(all -> leaders.check(next.getKey(), all, latest))
                .whenComplete((_, failure) -> {
                    startNext(1);
                    group.forEach(waiter -> waiter.survived().complete(failure == null));
                });
    }
}
