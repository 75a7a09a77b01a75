package io.tidewater.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.util.NetUtil;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Outcome;
import io.tidewater.core.Problem;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.wire.ClientBuffers;
import io.tidewater.core.wire.ConnectionLimiter;
import io.tidewater.core.wire.Network;
import io.tidewater.server.auth.Authenticator;
import io.tidewater.server.service.OpenCalls;
import io.tidewater.spi.log.LateWrites;
import io.tidewater.spi.node.MemoryPool;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lets requests in, finds their handlers, and turns failures into answers. */
public final class HttpRoutes {
    private static final Logger LOG = LoggerFactory.getLogger(HttpRoutes.class);
    private static final ThreadLocal<EventLoopCongestion> CONGESTION =
            ThreadLocal.withInitial(EventLoopCongestion::new);
    private static final ThreadLocal<PacedStarts> STARTS =
            ThreadLocal.withInitial(() -> new PacedStarts(Thread::startVirtualThread));

    /** Runs on a virtual thread of its own, and may block. */
    public interface Handler {
        /** {@code names} are the path's segments that stand where the pattern has a {@code *}. */
        void handle(Exchange exchange, List<String> names) throws IOException;
    }

    /** Begins on the connection's thread if the body is small, so it must not block. */
    public interface PromptHandler {
        CompletableFuture<Reply> begin(Exchange exchange) throws IOException;
    }

    /** The rest of the work on a request. Unless it {@code blocks}, it runs on the connection's thread. */
    public record Reply(boolean blocks, Work work) {}

    /** A part of the work on a request. If it throws, the failure is the answer. */
    public interface Work {
        void run() throws IOException;
    }

    /** Sees that the request is answered, and then runs {@code done}. */
    private interface Starter {
        void start(Exchange exchange, List<String> names, Runnable done);
    }

    private enum Audience {
        ANYONE,
        OPERATORS,
        CLIENTS
    }

    private record Route(String method, List<String> pattern, Audience audience, Starter starter) {
        boolean matches(List<String> path) {
            boolean matches = path.size() == pattern.size();
            for (int index = 0; matches && index < path.size(); index++) {
                matches = pattern.get(index).equals("*") || pattern.get(index).equals(path.get(index));
            }
            return matches;
        }

        List<String> namesIn(List<String> path) {
            return pattern.contains("*")
                    ? IntStream.range(0, path.size())
                            .filter(index -> pattern.get(index).equals("*"))
                            .mapToObj(path::get)
                            .toList()
                    : List.of();
        }
    }

    private final Authenticator authenticator;
    private final OpenCalls calls;
    private final List<Route> routes = new CopyOnWriteArrayList<>();
    private volatile boolean complete;

    public HttpRoutes(Authenticator authenticator, OpenCalls calls) {
        this.calls = calls;
        this.authenticator = authenticator;
    }

    public void add(String method, String pattern, Handler handler) {
        routes.add(new Route(method, segments(pattern), Audience.CLIENTS, blocking(handler)));
    }

    /** Adds a call that can come by the thousand. See {@link PacedStarts} and {@link Exchange#heldMillis}. */
    public void addPaced(String method, String pattern, Handler handler) {
        Starter starter = (exchange, names, done) -> STARTS.get().start(exchange::onConnectionThread, heldMillis -> {
            exchange.noteHeld(heldMillis);
            run(exchange, () -> handler.handle(exchange, names), done);
        });
        routes.add(new Route(method, segments(pattern), Audience.CLIENTS, starter));
    }

    public void addPrompt(String method, String pattern, PromptHandler handler) {
        routes.add(new Route(method, segments(pattern), Audience.CLIENTS, (exchange, _, done) -> {
            if (!CONGESTION
                    .get()
                    .admit(exchange.channel().eventLoop(), exchange.access().caller(), System.nanoTime())) {
                finish(exchange, failing(LateWrites.statementRefusal().toException()), done);
            } else if (exchange.hasSmallBody()) {
                begin(handler, exchange, done);
            } else {
                Thread.startVirtualThread(() -> begin(handler, exchange, done));
            }
        }));
    }

    /** Adds a call that the admin key can make without the node's lease, since it may be needed to mend the cluster. */
    public void addForOperators(String method, String pattern, Handler handler) {
        routes.add(new Route(method, segments(pattern), Audience.OPERATORS, blocking(handler)));
    }

    /** Adds a page that needs no key. */
    public void addOpen(String pattern, Handler handler) {
        routes.add(new Route("GET", segments(pattern), Audience.ANYONE, blocking(handler)));
    }

    /** Until this is called, an unknown path means that the node is still starting. */
    public void markComplete() {
        complete = true;
    }

    /** Serves on the address. Bodies and answers count against the buffers, and what is decoded from them against the pool. */
    public Channel listen(
            Network network,
            InetSocketAddress address,
            ConnectionLimiter limiter,
            ClientBuffers buffers,
            MemoryPool pool) {
        return network.listen(address, channel -> {
            limiter.enter(channel);
            HttpConnection.attach(channel, this, buffers, pool);
        });
    }

    /** Decides from the headers alone, so that a stranger's body is never kept. */
    void admit(Exchange exchange) {
        try {
            ConnectionLimiter.requireTls(exchange.channel());
            List<String> path = exchange.path();
            boolean open = isFor(Audience.ANYONE, path);
            refuseOtherOrigins(exchange, open);
            if (!open) {
                String header = Objects.requireNonNullElse(exchange.header(HttpHeaderNames.AUTHORIZATION), "");
                exchange.grant(authenticator
                        .admitClient(
                                header.regionMatches(true, 0, "Bearer ", 0, 7)
                                        ? header.substring(7).strip()
                                        : null)
                        .from(exchange.origin()));
                ConnectionLimiter.welcome(exchange.channel());
            }
            exchange.queryParameters();
        } catch (TidewaterException e) {
            exchange.refuse(e);
        } catch (IllegalArgumentException e) {
            exchange.refuse(RequestArguments.invalid("The request's address is malformed: " + e.getMessage()));
        }
    }

    /** Called on the connection's thread. {@code done} runs on any. */
    void answer(Exchange exchange, Runnable done) {
        if (calls.isStopping()) {
            exchange.closeAfterAnswer();
        }
        Route route;
        try {
            route = find(exchange);
        } catch (RuntimeException e) {
            finish(exchange, failing(e), done);
            return;
        }
        if (route.audience() != Audience.CLIENTS) {
            route.starter().start(exchange, route.namesIn(exchange.path()), done);
            return;
        }
        exchange.noteHeld(Network.millisSinceLastBytes(exchange.channel()));
        calls.begin();
        Runnable ended = () -> {
            calls.end();
            done.run();
        };
        if (calls.isClosed()) {
            finish(exchange, failing(OpenCalls.refusal()), ended);
        } else {
            route.starter().start(exchange, route.namesIn(exchange.path()), ended);
        }
    }

    private static Starter blocking(Handler handler) {
        return (exchange, names, done) ->
                finish(exchange, new Reply(true, () -> handler.handle(exchange, names)), done);
    }

    private static void begin(PromptHandler handler, Exchange exchange, Runnable done) {
        try {
            handler.begin(exchange)
                    .whenComplete(
                            (reply, failure) -> finish(exchange, failure == null ? reply : failing(failure), done));
        } catch (IOException | RuntimeException | StackOverflowError e) {
            finish(exchange, failing(e), done);
        }
    }

    private static Reply failing(Throwable failure) {
        return new Reply(false, () -> {
            throw known(failure);
        });
    }

    private static void finish(Exchange exchange, Reply reply, Runnable done) {
        Runnable work = () -> run(exchange, reply.work(), done);
        if (reply.blocks()) {
            Thread.startVirtualThread(work);
        } else {
            exchange.onConnectionThread(work);
        }
    }

    private static void run(Exchange exchange, Work work, Runnable done) {
        try {
            work.run();
        } catch (IOException | RuntimeException | StackOverflowError e) {
            fail(exchange, known(e));
        } finally {
            done.run();
        }
    }

    private static TidewaterException known(Throwable failure) {
        return failure instanceof IOException
                ? new TidewaterException(
                        ErrorCode.INVALID_REQUEST, "The body cannot be read: " + failure.getMessage(), failure)
                : TidewaterException.from(failure);
    }

    private Route find(Exchange exchange) {
        try {
            exchange.throwIfRefused();
            if (!authenticator.isFromSettings(exchange.access()) || !isFor(Audience.OPERATORS, exchange.path())) {
                exchange.access().requireValid();
            }
        } catch (TidewaterException e) {
            throw e.problem().withOutcome(Outcome.NOT_WRITTEN).toException();
        }
        List<String> path = exchange.path();
        String method = exchange.method().equals("HEAD") ? "GET" : exchange.method();
        // Read before the routes: the last of them may be added while they are searched.
        boolean starting = !complete;
        Route onPath = null;
        for (Route route : routes) {
            if (route.matches(path)) {
                if (route.method().equals(method)) {
                    return route;
                }
                onPath = onPath == null ? route : onPath;
            }
        }
        if (starting) {
            throw Problem.of(ErrorCode.UNAVAILABLE, "This node is starting")
                    .withOutcome(Outcome.NOT_WRITTEN)
                    .toException();
        }
        throw onPath == null
                ? new TidewaterException(ErrorCode.NOT_FOUND, "There is nothing at /" + String.join("/", path))
                : RequestArguments.invalid("This path takes %s, not %s".formatted(onPath.method(), method));
    }

    private boolean isFor(Audience audience, List<String> path) {
        for (Route route : routes) {
            if (route.audience() == audience && route.matches(path)) {
                return true;
            }
        }
        return false;
    }

    /**
     * A browser lets any page send requests to loopback. It names the page's origin, and a page that points its own
     * domain at loopback shows in the Host header.
     */
    private void refuseOtherOrigins(Exchange exchange, boolean open) {
        if (authenticator.required()) {
            return;
        }
        String host = Objects.requireNonNullElse(exchange.header(HttpHeaderNames.HOST), "localhost");
        String origin = exchange.header(HttpHeaderNames.ORIGIN);
        String site = Objects.requireNonNullElse(exchange.header("sec-fetch-site"), "none");
        if (!isLoopback(host)
                || (origin != null && !origin.replaceFirst("^https?://", "").equalsIgnoreCase(host))
                || !(open || site.equals("none") || site.equals("same-origin"))) {
            throw new TidewaterException(
                    ErrorCode.FORBIDDEN, "A cluster without keys does not answer web pages from other origins");
        }
    }

    private static boolean isLoopback(String hostAndPort) {
        int colon = hostAndPort.lastIndexOf(':');
        String host = colon > hostAndPort.lastIndexOf(']') ? hostAndPort.substring(0, colon) : hostAndPort;
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
        return literal == null ? host.equalsIgnoreCase("localhost") : literal.isLoopbackAddress();
    }

    private static void fail(Exchange exchange, TidewaterException failure) {
        Problem problem = failure.problem();
        if (problem.code() == ErrorCode.INTERNAL) {
            LOG.error("A request failed unexpectedly", failure);
        } else if (problem.code() == ErrorCode.NOT_LEADER) {
            problem = problem.withCode(ErrorCode.UNAVAILABLE, problem.message());
        } else if (problem.code() == ErrorCode.UNAUTHENTICATED) {
            exchange.setHeader(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
        }
        problem = problem.withRetryHint();
        Long millis = problem.retryAfterMillis();
        if (millis != null) {
            exchange.setHeader(HttpHeaderNames.RETRY_AFTER, Math.max(1, Math.ceilDiv(millis, 1_000)));
        }
        if (exchange.isStreaming()) {
            exchange.breakOff(("\n" + Json.error(problem) + "\n").getBytes(UTF_8));
        } else {
            Json.sendError(exchange, problem);
        }
    }

    private static List<String> segments(String pattern) {
        return Arrays.stream(pattern.split("/"))
                .filter(segment -> !segment.isEmpty())
                .toList();
    }
}
