package io.tidewater.client;

import io.netty.channel.Channel;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.PartitionId;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.protocol.ClientProtocol;
import io.tidewater.core.protocol.QueryPage;
import io.tidewater.core.protocol.QueryRequest;
import io.tidewater.core.protocol.TableRoute;
import io.tidewater.core.protocol.WriteAck;
import io.tidewater.core.protocol.WriteRequest;
import io.tidewater.core.wire.Dispatcher;
import io.tidewater.core.wire.Empty;
import io.tidewater.core.wire.Method;
import io.tidewater.core.wire.Network;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Three nodes on real sockets that serve one table from shared memory. */
final class FakeCluster implements AutoCloseable {
    static final String KEY = "open sesame";

    final AtomicInteger connections = new AtomicInteger();
    final CompletableFuture<Empty> durable = new CompletableFuture<>();
    volatile boolean overloaded;
    /** While this is set, accepted batches are not replicated and waits for them hang. */
    volatile boolean replicationStalled;

    final CompletableFuture<String> firstTableName = new CompletableFuture<>();
    final AtomicInteger writes = new AtomicInteger();
    /** Writes take effect once this is done, as if they were still on their way. */
    volatile CompletableFuture<?> arriving = CompletableFuture.completedFuture(null);

    volatile Runnable beforeStatus = () -> {};
    volatile Function<QueryRequest, QueryPage> queries;
    volatile Function<QueryPage.Next, QueryPage> pages;
    /** Queries are answered once this is done. */
    volatile CompletableFuture<?> answering = CompletableFuture.completedFuture(null);

    final Set<Integer> readers = ConcurrentHashMap.newKeySet();
    /** The nodes before this one are not named for reads. */
    volatile int firstReader;

    final Set<Integer> waitedAt = ConcurrentHashMap.newKeySet();
    volatile int cutOff = -1;
    final AtomicInteger readsWhileCutOff = new AtomicInteger();
    volatile boolean firstNodeHearsNoNews;
    final AtomicInteger misdirectedWrites = new AtomicInteger();

    /** How many the route shows. They all have one leader. */
    volatile int partitions = 1;

    private final Map<String, ModelPartition> producers = new ConcurrentHashMap<>();
    private final List<Network> networks = new ArrayList<>();
    private final List<String> addresses = new ArrayList<>();
    private final Semaphore resume = new Semaphore(0);
    private volatile int leader;
    private long version = 1;
    private boolean takesNames;

    FakeCluster() {
        for (int node = 0; node < 3; node++) {
            Dispatcher<String> dispatcher = dispatcherFor(node);
            networks.add(new Network("fake-node", 1));
            Channel listener = networks.getLast()
                    .listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), channel -> {
                        connections.incrementAndGet();
                        dispatcher.attach(channel);
                    });
            addresses.add("127.0.0.1:" + ((InetSocketAddress) listener.localAddress()).getPort());
        }
    }

    /** The client is told only of the first leader, so it has to learn of the others. */
    TidewaterClient.Builder client() {
        return TidewaterClient.builder(addresses.subList(0, 1)).key(KEY);
    }

    ModelPartition of(String producer) {
        return producers.computeIfAbsent(
                producer, _ -> new ModelPartition(PartitionId.ofProducer(producer, partitions)));
    }

    void kill(int node) {
        networks.get(node).close();
    }

    /** Its sockets stay open, but it reads nothing. */
    void pause(int node) {
        // The thread may serve its sockets before its tasks, so the pause holds only once the task has begun.
        CompletableFuture<Empty> begun = new CompletableFuture<>();
        networks.get(node).loops().execute(() -> {
            begun.complete(Empty.VALUE);
            resume.acquireUninterruptibly();
        });
        begun.join();
    }

    /** As when a cluster starts from an older copy of its store. */
    synchronized void goBackTo(int node) {
        elect(node);
        version = 1;
    }

    synchronized void raiseLevel() {
        takesNames = true;
        version++;
    }

    synchronized void elect(int node) {
        producers.values().forEach(ModelPartition::failOver);
        replicationStalled = false;
        leader = node;
        version++;
    }

    @Override
    public void close() {
        resume.release(networks.size());
        networks.forEach(Network::close);
    }

    private Dispatcher<String> dispatcherFor(int node) {
        Dispatcher<String> dispatcher = new Dispatcher<>(hello -> {
            if (!KEY.equals(hello.secret())) {
                throw new TidewaterException(ErrorCode.UNAUTHENTICATED, "The key is wrong");
            }
            return "client";
        });
        serve(dispatcher, ClientProtocol.ROUTE, request -> route(node, request));
        dispatcher.serve(ClientProtocol.WRITE, (request, _) -> {
            writes.incrementAndGet();
            if (request.tableName() != null) {
                firstTableName.complete(request.tableName());
            }
            return arriving.thenApply(_ -> write(node, request));
        });
        serve(dispatcher, ClientProtocol.STATUS, request -> {
            beforeStatus.run();
            return of(request.producer()).status(request);
        });
        dispatcher.serve(ClientProtocol.QUERY, (request, _) -> {
            readers.add(node);
            if (node == cutOff) {
                readsWhileCutOff.incrementAndGet();
                throw new TidewaterException(ErrorCode.UNAVAILABLE, "No partition could be reached");
            }
            QueryPage page = queries.apply(request);
            return answering.thenApply(_ -> page);
        });
        serve(
                dispatcher,
                ClientProtocol.NODES,
                _ -> addresses.subList(firstReader, addresses.size()).toArray(String[]::new));
        serve(dispatcher, ClientProtocol.NEXT_PAGE, request -> pages.apply(request));
        dispatcher.serve(ClientProtocol.WAIT, (request, _) -> {
            waitedAt.add(node);
            if (request.stage().equals("durable")) {
                return durable;
            }
            if (replicationStalled) {
                return new CompletableFuture<>();
            }
            long position = request.tokens().getFirst().marks().getFirst().position();
            producers.values().forEach(partition -> partition.awaitReplicated(position));
            return CompletableFuture.completedFuture(Empty.VALUE);
        });
        return dispatcher;
    }

    private synchronized TableRoute route(int node, TableRoute.Request request) {
        boolean stale = node == 0 && firstNodeHearsNoNews;
        TableRoute route = new TableRoute(
                ModelPartition.TABLE_ID,
                request.name(),
                ModelPartition.SCHEMA,
                addresses,
                IntStream.range(0, partitions).map(_ -> stale ? 0 : leader).toArray(),
                stale ? 1 : version,
                takesNames ? true : null);
        return route.version() > request.knownVersion() ? route : route.withoutLeaders();
    }

    private synchronized WriteAck write(int node, WriteRequest request) {
        ModelPartition partition = of(request.producer());
        if (request.columns() != ModelPartition.SCHEMA.fingerprint()) {
            throw partition.refusal(ErrorCode.INVALID_ROW);
        }
        if (node != leader) {
            misdirectedWrites.incrementAndGet();
            throw partition.refusal(ErrorCode.NOT_LEADER);
        }
        if (overloaded) {
            throw partition
                    .refusal(ErrorCode.OVERLOADED)
                    .problem()
                    .withRetryAfterMillis(20)
                    .toException();
        }
        return partition.append(
                request.sequence(), request.generation(), request.incarnation(), request.level(), request.batch());
    }

    private static <Q, R> void serve(Dispatcher<String> dispatcher, Method<Q, R> method, Function<Q, R> answer) {
        dispatcher.serve(method, (request, _) -> CompletableFuture.completedFuture(answer.apply(request)));
    }
}
