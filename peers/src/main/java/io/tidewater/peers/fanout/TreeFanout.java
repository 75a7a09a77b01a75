package io.tidewater.peers.fanout;

import io.tidewater.core.Deadline;
import io.tidewater.core.wire.Empty;
import io.tidewater.peers.fanout.FanoutProtocol.Answer;
import io.tidewater.peers.fanout.FanoutProtocol.Call;
import io.tidewater.peers.fanout.FanoutProtocol.Question;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.node.Calls;
import io.tidewater.spi.node.Codecs;
import io.tidewater.spi.node.Fanout;
import io.tidewater.spi.node.GroupMethod;
import io.tidewater.spi.node.LateNodes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/** Asks directly in a small cluster, and through the relays of a {@link RelayTree} in a large one. */
public final class TreeFanout implements Fanout {
    /** The first relay is left this soon, since another is at hand. Later ones get the full time, for all may be slow. */
    private static final long HEDGE_MILLIS = 400;

    private static final int MAX_ATTEMPTS = 3;

    private static final GroupMethod<Empty, Empty, Empty> PING =
            new GroupMethod<>(792, "ping", Codecs.NOTHING, Codecs.NOTHING, Codecs.NOTHING);

    /** Where its counters go. */
    public interface Gauges {
        void gauge(String name, String help, DoubleSupplier value);
    }

    private final LateNodes lateNodes = new LateNodes();
    private final String self;
    private final FanoutMetrics traffic = new FanoutMetrics();
    private final FanoutLinks links;
    private final FanoutServer server;
    private volatile RelayTree tree = RelayTree.DIRECT;

    public TreeFanout(String self, Calls peers, ScheduledExecutorService timer) {
        this.self = self;
        this.links = new FanoutLinks(peers, timer, traffic);
        this.server = new FanoutServer(self, links, timer, traffic);
        server.listenOn(peers);
        server.serve(PING, (_, _, _) -> CompletableFuture.completedFuture(Empty.VALUE));
    }

    @Override
    public <C, P, R> void serve(GroupMethod<C, P, R> method, Handler<C, P, R> handler) {
        server.serve(method, handler);
    }

    /** With more than {@code maxDirectNodes} members, it asks through relays from now on. */
    public void arrange(ClusterState state, int maxDirectNodes) {
        Set<String> busy = new HashSet<>(state.reads().readers());
        busy.addAll(state.reads().hubs());
        state.tables().values().forEach(table -> busy.add(table.committer()));
        tree = tree.among(state.members().values(), busy, maxDirectNodes);
    }

    @Override
    public boolean isDirect() {
        return tree.isDirectFor(1);
    }

    @Override
    public boolean isRelay(String nodeId) {
        return tree.isRelay(nodeId);
    }

    @Override
    public LateNodes lateNodes() {
        return lateNodes;
    }

    @Override
    public CompletableFuture<?> ping(String node, Deadline deadline) {
        return ask(PING, Empty.VALUE, node, Empty.VALUE, deadline);
    }

    /** For tests that run so many nodes on so few cores that a healthy one can be silent for a second. */
    void allowSilence(long millis) {
        links.allowSilence(millis);
    }

    public void publishTo(Gauges metrics) {
        traffic.publishTo(metrics);
    }

    @Override
    public <C, P, R> Map<String, CompletableFuture<R>> ask(
            GroupMethod<C, P, R> method, C common, Map<String, P> partsByNode, Deadline deadline) {
        Map<String, CompletableFuture<R>> answers = HashMap.newHashMap(partsByNode.size());
        P own = partsByNode.get(self);
        if (partsByNode.size() > (own == null ? 0 : 1)) {
            try {
                new Asking<>(method, common, deadline).send(partsByNode, answers);
            } catch (RuntimeException e) {
                partsByNode.keySet().forEach(node -> answers.put(node, CompletableFuture.failedFuture(e)));
                return answers;
            }
        }
        if (own != null) {
            answers.put(self, deadline.bound(server.callLocally(method, common, own)));
        }
        return answers;
    }

    /** One question, on the node that asks it. */
    private final class Asking<C, P, R> {
        private final GroupMethod<C, P, R> method;
        private final Deadline deadline;
        private final Question question;
        private final long silenceMillis;

        Asking(GroupMethod<C, P, R> method, C common, Deadline deadline) {
            this.method = method;
            this.deadline = deadline;
            this.question = new Question(
                    method.id(),
                    method.shareable(),
                    self,
                    deadline.remainingMillis(),
                    Payloads.encode(method.common(), common));
            this.silenceMillis = links.silenceMillis(question.timeoutMillis());
        }

        void send(Map<String, P> parts, Map<String, CompletableFuture<R>> answers) {
            Map<FanoutLink, List<FanoutLink.Outgoing>> bundles = new HashMap<>();
            boolean direct = tree.isDirectFor(parts.size());
            parts.forEach((node, part) -> {
                if (!node.equals(self)) {
                    Call call = new Call(question, node, Payloads.encode(method.part(), part));
                    CompletableFuture<R> answer = new CompletableFuture<>();
                    answers.put(node, answer);
                    FanoutLink relay = direct ? null : relayFor(node);
                    FanoutLink link = relay == null ? links.to(node, method.lane()) : relay;
                    FanoutLink.Outgoing outgoing = outgoing(call, relay == null ? MAX_ATTEMPTS : 1, answer);
                    // Calls to single nodes come in crowds, as when a query is cancelled, so they share messages.
                    if (relay != null && parts.size() == 1) {
                        link.enqueue(outgoing);
                    } else {
                        bundles.computeIfAbsent(link, _ -> new ArrayList<>()).add(outgoing);
                    }
                }
            });
            bundles.forEach(FanoutLink::send);
            links.watch();
        }

        private FanoutLink.Outgoing outgoing(Call call, int attempt, CompletableFuture<R> answer) {
            CompletableFuture<Answer> carried = new CompletableFuture<>();
            carried.whenComplete((bytes, failure) -> {
                try {
                    if (failure == null) {
                        answer.complete(Payloads.open(method.answer(), bytes));
                    } else if (attempt < MAX_ATTEMPTS && !deadline.hasPassed()) {
                        reroute(call, attempt + 1, answer);
                    } else {
                        answer.completeExceptionally(failure);
                    }
                } catch (RuntimeException e) {
                    answer.completeExceptionally(e);
                }
            });
            return new FanoutLink.Outgoing(
                    call, attempt == 1 ? Math.min(HEDGE_MILLIS, silenceMillis) : silenceMillis, carried);
        }

        private void reroute(Call call, int attempt, CompletableFuture<R> answer) {
            traffic.reroutes.increment();
            FanoutLink relay = relayFor(call.target());
            (relay == null ? links.inTree(call.target()) : relay)
                    .enqueue(outgoing(call, relay == null ? MAX_ATTEMPTS : attempt, answer));
            links.watch();
        }

        /**
         * Null if the node is to be called directly. Relays that are only slow are no reason for that: when all are, direct
         * calls would connect every node to every other.
         */
        private @Nullable FanoutLink relayFor(String node) {
            FanoutLink slow = null;
            for (String relay : tree.relaysFor(node)) {
                if (relay.equals(self)) {
                    return null;
                }
                FanoutLink link = links.inTree(relay);
                if (link.isBroken()) {
                    continue;
                }
                if (!link.isSlow()) {
                    return link;
                }
                slow = slow == null ? link : slow;
            }
            return slow;
        }
    }
}
