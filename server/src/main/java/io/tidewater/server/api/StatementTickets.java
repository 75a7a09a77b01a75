package io.tidewater.server.api;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Outcome;
import io.tidewater.core.Problem;
import io.tidewater.core.wire.Method;
import io.tidewater.server.http.HttpRoutes;
import io.tidewater.server.http.Json;
import io.tidewater.spi.node.NodeContext;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * Lets a statement run at most once. A browser sends a POST again by itself when its connection breaks, and the page cannot
 * tell. So the console first takes a ticket, which only the node that gave it can redeem, and only once.
 */
public final class StatementTickets {
    static final String HEADER = "tidewater-ticket";

    /** The header's value in the answer to the one copy that ran. Any other copy's refusal says nothing of that one. */
    static final String REDEEMED = "redeemed";

    private static final int MAX_UNUSED = 4_096;
    private static final char BEFORE_NODE = '@';

    record Ticket(String text) {}

    record Redeemed(boolean wasUnused) {}

    private static final Method<Ticket, Redeemed> REDEEM =
            Method.of(830, "redeem a ticket", Method.Lane.BULK, Ticket.class, Redeemed.class);

    private final NodeContext node;

    /** Oldest first. One that is forgotten, here or by a restart, counts as used. */
    private final SequencedSet<String> unused = new LinkedHashSet<>();

    public StatementTickets(NodeContext node, HttpRoutes routes) {
        this.node = node;
        node.peers().serve(REDEEM, (ticket, _) -> CompletableFuture.completedFuture(use(ticket)));
        routes.add(
                "POST",
                "/console/data/ticket",
                (exchange, _) -> Json.send(exchange, 200, Json.object().put("ticket", issue())));
    }

    private synchronized String issue() {
        String ticket = UUID.randomUUID().toString() + BEFORE_NODE + node.nodeId();
        unused.add(ticket);
        if (unused.size() > MAX_UNUSED) {
            unused.removeFirst();
        }
        return ticket;
    }

    private synchronized Redeemed use(Ticket ticket) {
        return new Redeemed(unused.remove(ticket.text));
    }

    /** It fails with an unknown outcome, since an earlier copy of the request may have got through. */
    CompletableFuture<Void> redeem(String ticket, Deadline deadline) {
        String issuer = ticket.substring(ticket.indexOf(BEFORE_NODE) + 1);
        return node.peers()
                .call(issuer, REDEEM, new Ticket(ticket), deadline.remainingMillis())
                .handle((answer, failure) -> {
                    if (failure != null || !answer.wasUnused) {
                        throw Problem.of(ErrorCode.UNAVAILABLE, "The connection broke while the statement was sent")
                                .withOutcome(Outcome.UNKNOWN)
                                .toException();
                    }
                    return null;
                });
    }
}
