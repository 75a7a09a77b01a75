package io.tidewater.server.binary;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Outcome;
import io.tidewater.core.Problem;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.protocol.ClientProtocol;
import io.tidewater.core.protocol.QueryPage;
import io.tidewater.core.protocol.QueryRequest;
import io.tidewater.core.protocol.StatusRequest;
import io.tidewater.core.protocol.TableRoute;
import io.tidewater.core.protocol.WriteAck;
import io.tidewater.core.protocol.WriteRequest;
import io.tidewater.core.protocol.WriteStatus;
import io.tidewater.core.protocol.WrittenBatch;
import io.tidewater.core.wire.Dispatcher;
import io.tidewater.core.wire.Empty;
import io.tidewater.core.wire.Method;
import io.tidewater.cuts.Stages;
import io.tidewater.peers.SocketPeers;
import io.tidewater.server.auth.KeyRing;
import io.tidewater.server.observe.NodeReports;
import io.tidewater.server.parameters.ClientParameters;
import io.tidewater.server.service.KafkaOwners;
import io.tidewater.server.service.KafkaTokens;
import io.tidewater.server.service.OpenCalls;
import io.tidewater.server.service.Services;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.log.LateWrites;
import io.tidewater.spi.node.HeapBudget;
import io.tidewater.spi.node.MemoryPool;
import io.tidewater.spi.node.MemoryShare;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.node.RequestMemory;
import io.tidewater.spi.sql.Access;
import io.tidewater.spi.table.TableDefinition;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Answers {@link ClientProtocol}. Handlers run on network threads, so anything that blocks goes to a worker. */
public final class NativeEndpoints {
    /** About what a call holds while it waits for other nodes. */
    private static final int CALL_BYTES = 3 << 10;

    private static final long ROUTE_TIMEOUT_MILLIS = 2_000;

    private final Services services;
    private final KafkaOwners kafkaOwners;
    private final MemoryPool pool;
    private final OpenCalls calls;
    private final Dispatcher<SocketPeers.Caller> dispatcher;
    private final HeapBudget waiting;

    /** Apart from the waits, so that a flood of those stops no producer from opening. */
    private final HeapBudget asking;

    private final Cursors cursors = new Cursors();
    private final Routes routes = new Routes();

    public NativeEndpoints(
            Services services,
            KeyRing keys,
            NodeContext node,
            NodeReports reports,
            Dispatcher<SocketPeers.Caller> dispatcher) {
        this.kafkaOwners = new KafkaOwners(services, keys::principals);
        this.pool = node.memory();
        this.waiting = pool.newCrowdBudget(node.bytesFor(MemoryShare.WAITING_CALLS) / 2);
        this.asking = pool.newCrowdBudget(waiting.shareBytes());
        this.calls = services.calls();
        this.services = services;
        this.dispatcher = dispatcher;
        serve(ClientProtocol.WRITE, this::write);
        serve(ClientProtocol.ROUTE, this::route);
        serveCounted(
                ClientProtocol.STATUS,
                (request, caller) -> services.tables()
                        .byId(request.tableId(), Deadline.afterMillis(request.timeoutMillis()))
                        .thenCompose(table -> KafkaOwners.isClaim(request)
                                ? kafkaOwners.claim(
                                        table.definition(), services.cluster().state(), request, caller.access())
                                : status(table.definition(), request, caller.access())));
        serveCounted(
                ClientProtocol.RECALL,
                (request, caller) -> services.tables()
                        .byId(request.tableId(), Deadline.afterMillis(request.timeoutMillis()))
                        .thenCompose(table -> services.writes()
                                .recall(table.definition(), request, caller.access())
                                .thenApply(original -> new WrittenBatch(
                                        original.rows(),
                                        original.checksum(),
                                        // The definition's own list may be packed, which no client reads.
                                        List.copyOf(table.definition().schemas())))));
        servePages(ClientProtocol.QUERY, this::query);
        // Not so for writes, whose producers wait on and would only send them again.
        dispatcher.countTimeInSocket(ClientProtocol.QUERY, (request, heldMillis) -> {
            LateWrites.requireTimeForStatement(heldMillis, request.timeoutMillis());
            return request.begunAt(System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(heldMillis));
        });
        serve(ClientProtocol.RETIRED_QUERY, (_, _) -> {
            throw clientTooOld();
        });
        serve(
                ClientProtocol.NODES,
                (_, _) -> CompletableFuture.completedFuture(
                        routes.addresses(services.cluster().state())));
        serve(
                ClientProtocol.KEY_OWNERS,
                (request, caller) -> CompletableFuture.completedFuture(
                        services.shortReads().ownersOf(ClientParameters.bind(request), caller.access())));
        dispatcher.serveLong(ClientProtocol.NEXT_PAGE, this::nextPage, cursors::whenTaken);
        serveLong(
                ClientProtocol.WAIT,
                (request, caller, abandoned) -> services.await(
                                request.tokens(),
                                request.stage(),
                                caller.access(),
                                Deadline.afterMillis(request.timeoutMillis()),
                                abandoned)
                        .thenApply(_ -> Empty.VALUE));
        serveCounted(ClientProtocol.WATERMARKS, (request, caller) -> {
            if (request.tableId() == null) {
                throw clientTooOld();
            }
            Deadline deadline = Deadline.afterMillis(request.timeoutMillis());
            return services.tables().byId(request.tableId(), deadline).thenCompose(table -> {
                Stages.requireAnyRight(caller.access(), table.definition());
                return services.stages()
                        .progress(table.definition().id(), deadline)
                        .thenComposeAsync(progress -> services.stages().forClient(progress, caller.access()));
            });
        });
        serveLong(
                ClientProtocol.KAFKA_TOKEN,
                (request, caller, abandoned) -> KafkaTokens.await(services, request, caller.access(), abandoned)
                        .thenApply(Object::toString));
        serve(ClientProtocol.USAGE, (_, _) -> reports.usage());
    }

    private <Q, R> void serve(Method<Q, R> method, Dispatcher.Handler<Q, R, SocketPeers.Caller> handler) {
        dispatcher.serve(method, (request, caller) -> handler.handle(request, valid(caller)));
    }

    private <Q, R> void serveCounted(Method<Q, R> method, Dispatcher.Handler<Q, R, SocketPeers.Caller> handler) {
        serve(method, (request, caller) -> asking.during(CALL_BYTES, () -> handler.handle(request, caller)));
    }

    private <Q, R> void serveLong(Method<Q, R> method, Dispatcher.LongHandler<Q, R, SocketPeers.Caller> handler) {
        dispatcher.serveLong(
                method,
                (request, caller, abandoned) ->
                        waiting.during(CALL_BYTES, () -> handler.handle(request, valid(caller), abandoned)));
    }

    private <Q> void servePages(
            Method<Q, QueryPage> method, Dispatcher.LongHandler<Q, QueryPage, SocketPeers.Caller> handler) {
        dispatcher.serveLong(
                method,
                (request, caller, abandoned) -> handler.handle(request, valid(caller), abandoned),
                cursors::whenTaken);
    }

    private static TidewaterException clientTooOld() {
        return Problem.of(ErrorCode.INVALID_REQUEST, "This client is too old; upgrade it to release 0.4.0 or later")
                .withOutcome(Outcome.NOT_WRITTEN)
                .toException();
    }

    /** A connection outlives its greeting, so each request needs the key to be good still. */
    private static SocketPeers.Caller valid(SocketPeers.Caller caller) {
        try {
            caller.access().requireValid();
            return caller;
        } catch (TidewaterException e) {
            throw e.problem().withOutcome(Outcome.NOT_WRITTEN).toException();
        }
    }

    /**
     * No Java producer writes under generation 0, or tells its own. So whoever names 0 without being a holder means only to
     * fence no producer, and asks about whichever batch has the sequence.
     */
    private CompletableFuture<WriteStatus> status(TableDefinition table, StatusRequest request, Access access) {
        CompletableFuture<WriteStatus> asked = services.writes().status(table, request, access);
        if (!Objects.equals(request.generation(), 0) || request.holder() != 0) {
            return asked;
        }
        return asked.handle((status, failure) -> {
                    boolean isTaken = failure == null
                            ? !status.written() && request.sequence() < status.nextSequence()
                            : TidewaterException.from(failure).code() == ErrorCode.FENCED;
                    StatusRequest ofAny = new StatusRequest(
                                    request.tableId(),
                                    request.producer(),
                                    request.sequence(),
                                    null,
                                    request.timeoutMillis())
                            .at(request.level());
                    return isTaken ? services.writes().status(table, ofAny, access) : asked;
                })
                .thenCompose(answer -> answer);
    }

    private CompletableFuture<QueryPage> query(
            QueryRequest given, SocketPeers.Caller caller, CompletableFuture<Void> abandoned) {
        QueryRequest request = ClientParameters.bind(given);
        long beganNanos = System.nanoTime();
        return services.shortReads()
                .answer(request, caller.access())
                .thenCompose(page -> page.isPresent()
                        ? CompletableFuture.completedFuture(page.get())
                        : execute(request.begunAt(beganNanos), caller, abandoned));
    }

    private CompletableFuture<QueryPage> execute(
            QueryRequest request, SocketPeers.Caller caller, CompletableFuture<Void> abandoned) {
        if (calls.isClosed()) {
            throw OpenCalls.refusal();
        }
        RequestMemory memory = pool.forGrowingRequest();
        try {
            memory.growTo(Services.heapBytes(request));
            return counted(services.submit(
                            request, caller.access(), memory, abandoned, result -> cursors.first(result, abandoned)))
                    .whenComplete((_, _) -> memory.close());
        } catch (RuntimeException e) {
            memory.close();
            throw e;
        }
    }

    /** A client asks for a page only once, so a refusal ends its result. */
    private CompletableFuture<QueryPage> nextPage(
            QueryPage.Next request, SocketPeers.Caller caller, CompletableFuture<Void> abandoned) {
        calls.begin();
        try {
            valid(caller);
            return counted(services.workers().query(() -> cursors.next(request, abandoned)));
        } catch (RuntimeException e) {
            Thread.startVirtualThread(() -> cursors.drop(request.cursor()));
            throw e;
        } finally {
            calls.end();
        }
    }

    /** Keeps a call open until the next page is asked for. Short reads need no such care, since a client sends those again. */
    private CompletableFuture<QueryPage> counted(CompletableFuture<QueryPage> coming) {
        calls.begin();
        coming.whenComplete((page, _) -> {
            CompletableFuture<?> taken = page == null ? null : cursors.whenTaken(page);
            (taken == null ? coming : taken).whenComplete((_, _) -> calls.end());
        });
        return coming;
    }

    private CompletableFuture<WriteAck> write(WriteRequest request, SocketPeers.Caller caller) {
        TablePlacement table =
                services.cluster().state().findLiveTable(request.tableId()).orElse(null);
        if (table == null) {
            // Writing once the controller has answered could put this batch behind a later one, so the client asks
            // again.
            return services.tables()
                    .byId(request.tableId(), Deadline.afterMillis(request.timeoutMillis()))
                    .handle((_, failure) -> {
                        Problem problem = failure == null
                                ? Problem.of(ErrorCode.NOT_LEADER, "This node has only just heard of the table")
                                : TidewaterException.from(failure).problem();
                        throw problem.withOutcome(Outcome.NOT_WRITTEN).toException();
                    });
        }
        return services.writes().writeHere(table.definition(), request, caller.access());
    }

    private CompletableFuture<TableRoute> route(TableRoute.Request request, SocketPeers.Caller caller) {
        return services.tables()
                .byNameOrId(request.name(), request.tableId(), Deadline.afterMillis(ROUTE_TIMEOUT_MILLIS))
                .thenApply(table -> {
                    Stages.requireAnyRight(caller.access(), table.definition());
                    return routes.of(
                            services.cluster().state(),
                            services.cluster().featureLevel(),
                            table.definition().id(),
                            request.knownVersion());
                });
    }
}
