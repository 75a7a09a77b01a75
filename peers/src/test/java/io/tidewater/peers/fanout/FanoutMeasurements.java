package io.tidewater.peers.fanout;

import io.tidewater.core.Deadline;
import io.tidewater.core.wire.Codec;
import io.tidewater.core.wire.Method;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.node.Calls;
import io.tidewater.spi.node.Codecs;
import io.tidewater.spi.node.GroupMethod;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * Prints what 200 queries a second cost each node, with and without relays. The fan-out is the real one, with a thread for each
 * node and no sockets. A query asks for a cut of 2,000 partitions and then makes a lookup, and the handlers do nothing.
 */
final class FanoutMeasurements {
    private static final int QUERIES_PER_SECOND = 200;
    private static final int PARTITIONS = 2_000;
    private static final int SECONDS = 5;
    private static final GroupMethod<byte[], byte[], byte[]> CUT =
            new GroupMethod<>(900, "cut", Method.Lane.BULK, Codecs.BYTES, Codecs.BYTES, Codecs.BYTES, true);
    private static final GroupMethod<byte[], byte[], byte[]> LOOKUP =
            new GroupMethod<>(901, "lookup", Codecs.BYTES, Codecs.BYTES, Codecs.BYTES);

    private final Map<String, Node> nodes = new HashMap<>();
    private final int partitionsPerNode;

    private FanoutMeasurements(int size, int maxDirectNodes) {
        partitionsPerNode = PARTITIONS / size;
        Map<String, Member> members = new HashMap<>();
        for (int index = 0; index < size; index++) {
            String id = "n" + index;
            members.put(id, new Member(id, 1, "", "", "", Set.of(Member.Role.INGEST), Member.State.UP, true));
            nodes.put(id, new Node(id));
        }
        nodes.values().forEach(node -> node.fanout.arrange(new ClusterState(1, 1, members, Map.of()), maxDirectNodes));
    }

    public static void main(String[] arguments) {
        for (int size : new int[] {10, 100, 1_000}) {
            new FanoutMeasurements(size, Integer.MAX_VALUE).print("direct");
            new FanoutMeasurements(size, 1).print("relayed");
        }
    }

    private void print(String design) {
        ask(nodes.size() >= 1_000 ? 5 : 2);
        nodes.values().forEach(Node::reset);
        ask(SECONDS);
        List<Node> byMessages = new ArrayList<>(nodes.values());
        byMessages.sort(Comparator.comparingLong(node -> node.messages.sum()));
        System.out.printf(
                "%,5d nodes, %s: a query's coordinator sends %d messages. Median node: %s. Busiest: %s%n",
                nodes.size(),
                design,
                2 * byMessages.getFirst().mostSentAtOnce(),
                byMessages.get(nodes.size() / 2).describe(),
                byMessages.getLast().describe());
        nodes.values().forEach(node -> node.thread.shutdownNow());
    }

    private void ask(int seconds) {
        List<Node> all = List.copyOf(nodes.values());
        Random random = new Random(1);
        List<CompletableFuture<Void>> queries = new ArrayList<>();
        long dueNanos = System.nanoTime();
        for (int query = 0; query < seconds * QUERIES_PER_SECOND; query++) {
            dueNanos += (long) (random.nextExponential() * TimeUnit.SECONDS.toNanos(1) / QUERIES_PER_SECOND);
            LockSupport.parkNanos(dueNanos - System.nanoTime());
            Node from = all.get(query % all.size());
            queries.add(from.askAll(CUT, 8, 8).thenCompose(_ -> from.askAll(LOOKUP, 500, 16 + 20 * partitionsPerNode)));
        }
        queries.forEach(CompletableFuture::join);
    }

    private final class Node implements Calls {
        final ScheduledThreadPoolExecutor thread = new ScheduledThreadPoolExecutor(1, (_, _) -> {});
        final TreeFanout fanout;
        final LongAdder messages = new LongAdder();
        private final String id;
        private final Map<Integer, Function<Object, CompletableFuture<?>>> handlers = new ConcurrentHashMap<>();
        private final LongAdder bytes = new LongAdder();
        private final Set<String> neighbours = ConcurrentHashMap.newKeySet();
        private long cpuNanosAtReset;
        private int sent;

        Node(String id) {
            this.id = id;
            fanout = new TreeFanout(id, this, thread);
            fanout.serve(CUT, (_, _, _) -> CompletableFuture.completedFuture(new byte[12 * partitionsPerNode]));
            fanout.serve(LOOKUP, (_, part, _) -> CompletableFuture.completedFuture(new byte[part.length + 90]));
        }

        CompletableFuture<Void> askAll(GroupMethod<byte[], byte[], byte[]> method, int commonBytes, int partBytes) {
            return CompletableFuture.supplyAsync(() -> send(method, commonBytes, partBytes), thread)
                    .thenCompose(Function.identity());
        }

        private CompletableFuture<Void> send(
                GroupMethod<byte[], byte[], byte[]> method, int commonBytes, int partBytes) {
            Map<String, byte[]> parts = new HashMap<>();
            nodes.keySet().forEach(node -> parts.put(node, new byte[partBytes]));
            return CompletableFuture.allOf(
                    fanout.ask(method, new byte[commonBytes], parts, Deadline.afterMillis(60_000))
                            .values()
                            .toArray(CompletableFuture<?>[]::new));
        }

        int mostSentAtOnce() {
            return CompletableFuture.supplyAsync(
                            () -> {
                                sent = 0;
                                send(LOOKUP, 0, 0);
                                return sent;
                            },
                            thread)
                    .join();
        }

        @Override
        @SuppressWarnings("unchecked")
        public <Q, R> CompletableFuture<R> call(String nodeId, Method<Q, R> method, Q request, long timeoutMillis) {
            Node other = Objects.requireNonNull(nodes.get(nodeId));
            sent++;
            return carry(other, method.request(), request)
                    .thenCompose(
                            arrived -> (CompletableFuture<R>) Objects.requireNonNull(other.handlers.get(method.id()))
                                    .apply(arrived))
                    .thenCompose(answer -> other.carry(this, method.response(), answer));
        }

        @Override
        @SuppressWarnings("unchecked")
        public <Q, R> void serve(Method<Q, R> method, BiFunction<Q, String, CompletableFuture<R>> handler) {
            handlers.put(method.id(), request -> handler.apply((Q) request, ""));
        }

        private <T> CompletableFuture<T> carry(Node to, Codec<T> codec, T message) {
            byte[] encoded = Payloads.encode(codec, message);
            count(to, encoded.length);
            to.count(this, encoded.length);
            return CompletableFuture.supplyAsync(() -> Payloads.decode(codec, encoded), to.thread);
        }

        private void count(Node other, int messageBytes) {
            messages.increment();
            bytes.add(messageBytes);
            neighbours.add(other.id);
        }

        void reset() {
            messages.reset();
            bytes.reset();
            cpuNanosAtReset = cpuNanos();
        }

        String describe() {
            return "%,d messages/s, %,d kB/s, %d neighbours, %.1f%% of a core"
                    .formatted(
                            messages.sum() / SECONDS,
                            bytes.sum() / SECONDS / 1_000,
                            neighbours.size(),
                            (cpuNanos() - cpuNanosAtReset) / 1e7 / SECONDS);
        }

        private long cpuNanos() {
            return CompletableFuture.supplyAsync(ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime, thread)
                    .join();
        }
    }
}
