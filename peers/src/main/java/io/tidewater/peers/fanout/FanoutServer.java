package io.tidewater.peers.fanout;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.wire.Method;
import io.tidewater.peers.fanout.FanoutProtocol.Answer;
import io.tidewater.peers.fanout.FanoutProtocol.Call;
import io.tidewater.peers.fanout.FanoutProtocol.Reply;
import io.tidewater.spi.node.Calls;
import io.tidewater.spi.node.Fanout;
import io.tidewater.spi.node.GroupMethod;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The receiving end of the fan-out. It takes <em>bundles</em> of calls from other nodes, answers the calls that are for
 * this node, and relays the others.
 */
final class FanoutServer {
    /** A child's bundle holds the calls of many queries, and a quick one should not wait for a slow one. */
    private static final long CHILD_LINGER_MILLIS = 5;

    /**
     * A relay's holds those of one query, which usually needs them all. It covers a link's pace and a round trip. Any longer,
     * and the asker would take all the nodes behind this relay for late because one is.
     */
    private static final long RELAY_LINGER_MILLIS = 20;

    private record Route<C, P, R>(GroupMethod<C, P, R> method, Fanout.Handler<C, P, R> handler) {
        CompletableFuture<Answer> answer(Call call) {
            return handler.handle(
                            Payloads.decode(method.common(), call.question().common()),
                            Payloads.decode(method.part(), call.part()),
                            call.question().origin())
                    .thenApply(value -> new Answer(false, Payloads.encode(method.answer(), value)));
        }
    }

    private record Unfinished(ReplyBatcher answers, Future<?> expiry) {}

    private final String self;
    private final FanoutLinks links;
    private final ScheduledExecutorService timer;
    private final FanoutMetrics traffic;
    private final Map<Integer, Route<?, ?, ?>> routes = new ConcurrentHashMap<>();
    private final Map<Long, Unfinished> unfinished = new ConcurrentHashMap<>();

    /** It starts at random, so that a ticket of an earlier run names nothing. */
    private final AtomicLong lastTicket =
            new AtomicLong(ThreadLocalRandom.current().nextLong(1L << 62));

    FanoutServer(String self, FanoutLinks links, ScheduledExecutorService timer, FanoutMetrics traffic) {
        this.self = self;
        this.links = links;
        this.timer = timer;
        this.traffic = traffic;
    }

    void listenOn(Calls peers) {
        peers.serve(FanoutProtocol.bundle(Method.Lane.BULK), this::take);
        peers.serve(FanoutProtocol.more(Method.Lane.BULK), (ticket, _) -> more(ticket));
    }

    <C, P, R> void serve(GroupMethod<C, P, R> method, Fanout.Handler<C, P, R> handler) {
        if (routes.putIfAbsent(method.id(), new Route<>(method, handler)) != null) {
            throw new IllegalStateException("Method ID %s of %s is taken".formatted(method.id(), method.name()));
        }
    }

    @SuppressWarnings("unchecked")
    <C, P, R> CompletableFuture<R> callLocally(GroupMethod<C, P, R> method, C common, P part) {
        try {
            return ((Route<C, P, R>) route(method.id())).handler().handle(common, part, self);
        } catch (RuntimeException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private CompletableFuture<Reply> take(List<Call> calls, String from) {
        if (calls.isEmpty()) {
            return CompletableFuture.completedFuture(new Reply(List.of(), FanoutProtocol.NO_MORE));
        }
        boolean relays = false;
        int timeoutMillis = 0;
        for (Call call : calls) {
            relays |= !call.target().equals(self);
            timeoutMillis = Math.max(timeoutMillis, call.question().timeoutMillis());
        }
        long ticket = lastTicket.incrementAndGet();
        ReplyBatcher answers =
                new ReplyBatcher(ticket, calls.size(), relays ? RELAY_LINGER_MILLIS : CHILD_LINGER_MILLIS, timer);
        for (int index = 0; index < calls.size(); index++) {
            int slot = index;
            Call call = calls.get(index);
            (call.target().equals(self) ? answer(call) : relay(call, from))
                    .whenComplete((answer, failure) ->
                            answers.add(slot, failure == null ? answer : Payloads.failure(failure)));
        }
        return nextOf(answers, timeoutMillis);
    }

    private CompletableFuture<Reply> nextOf(ReplyBatcher answers, int timeoutMillis) {
        return answers.next().thenApply(reply -> {
            if (reply.ticket() != FanoutProtocol.NO_MORE) {
                // Made inside the map's lock, so that even an expiry that is already due finds it.
                unfinished.computeIfAbsent(
                        reply.ticket(),
                        ticket -> new Unfinished(
                                answers,
                                timer.schedule(() -> unfinished.remove(ticket), timeoutMillis, TimeUnit.MILLISECONDS)));
            }
            return reply;
        });
    }

    private CompletableFuture<Reply> more(long ticket) {
        Unfinished bundle = unfinished.get(ticket);
        if (bundle == null) {
            throw new TidewaterException(ErrorCode.UNAVAILABLE, "Node %s no longer has the answers".formatted(self));
        }
        return bundle.answers().next().thenApply(reply -> {
            if (reply.ticket() == FanoutProtocol.NO_MORE) {
                bundle.expiry().cancel(false);
                unfinished.remove(ticket);
            }
            return reply;
        });
    }

    private CompletableFuture<Answer> answer(Call call) {
        try {
            Route<?, ?, ?> route = route(call.question().methodId());
            traffic.served.count(route.method().name());
            return route.answer(call);
        } catch (RuntimeException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private CompletableFuture<Answer> relay(Call call, String from) {
        // A call is relayed once. One for a node whose address another has taken would otherwise go round for ever.
        if (!from.equals(call.question().origin()) || from.equals(self)) {
            return CompletableFuture.failedFuture(new TidewaterException(
                    ErrorCode.UNAVAILABLE, "Node %s answers at the address of node %s".formatted(self, call.target())));
        }
        CompletableFuture<Answer> answer = new CompletableFuture<>();
        links.inTree(call.target())
                .enqueue(new FanoutLink.Outgoing(
                        call, links.silenceMillis(call.question().timeoutMillis()), answer));
        links.watch();
        return answer;
    }

    private Route<?, ?, ?> route(int methodId) {
        Route<?, ?, ?> route = routes.get(methodId);
        if (route == null) {
            throw new TidewaterException(
                    ErrorCode.UNAVAILABLE, "Node %s does not serve method %s now".formatted(self, methodId));
        }
        return route;
    }
}
