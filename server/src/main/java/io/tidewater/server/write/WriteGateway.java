package io.tidewater.server.write;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Level;
import io.tidewater.core.Outcome;
import io.tidewater.core.PartitionId;
import io.tidewater.core.Problem;
import io.tidewater.core.ProducerNames;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.BatchCheck;
import io.tidewater.core.batch.BatchPacker;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.protocol.StatusRequest;
import io.tidewater.core.protocol.WriteAck;
import io.tidewater.core.protocol.WriteRequest;
import io.tidewater.core.protocol.WriteStatus;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.Schema;
import io.tidewater.core.wire.Method;
import io.tidewater.cuts.Stages;
import io.tidewater.cuts.WriteGate;
import io.tidewater.cuts.route.LeaderRouter;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.lake.Catalog;
import io.tidewater.spi.log.OriginalBatch;
import io.tidewater.spi.log.PartitionLogs;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.sql.Access;
import io.tidewater.spi.sql.RowWriter;
import io.tidewater.spi.table.TableDefinition;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Checks writes, takes them to their leader, and follows them to their level. Every failure has an outcome. */
public final class WriteGateway implements RowWriter {
    /** Past a write's timeout, how long to wait for the leader's own account of it. */
    private static final long ANSWER_GRACE_MILLIS = 250;

    /** How long a replaced leader is given to answer a write that cannot be sent again. */
    private static final long HANDOVER_MILLIS = 6_000;

    /** The same for one that is down. */
    private static final long FAILOVER_MILLIS = 1_000;

    /** A leader that is unavailable and hints at no more than this is asked again, until the write's deadline. */
    static final long SHORT_HINT_MILLIS = 250;

    /** How long a status call waits for its fence to reach the store, which it can do without. */
    private static final long FENCE_MILLIS = 2_000;

    private static final long STORE_DOWN_HINT_MILLIS = 1_000;

    /** Only an operator can mend a store that has gone back. */
    private static final long OLD_STORE_HINT_MILLIS = 5_000;

    public static final Method<ForwardedWrite, WriteAck> FORWARD =
            new Method<>(710, "write", Method.Lane.BULK, ForwardedWrite.CODEC, WriteAck.CODEC).withDetours();
    private static final Method<StatusRequest, WriteStatus> FORWARD_STATUS = Method.of(
                    711, "status", Method.Lane.CONTROL, StatusRequest.class, WriteStatus.class)
            .withDetours();

    private static final Method<StatusRequest, OriginalBatch> FORWARD_RECALL = Method.of(
                    712, "recall", Method.Lane.CONTROL, StatusRequest.class, OriginalBatch.class)
            .withDetours();

    private final NodeContext node;
    private final Cluster cluster;
    private final PartitionLogs logs;
    private final Catalog catalog;
    private final LeaderRouter router;
    private final Stages stages;
    private final WriteGate gate;
    private final WriteTimes times;

    public WriteGateway(
            NodeContext node,
            Cluster cluster,
            PartitionLogs logs,
            Catalog catalog,
            LeaderRouter router,
            Stages stages,
            WriteGate gate) {
        this.node = node;
        this.cluster = cluster;
        this.logs = logs;
        this.catalog = catalog;
        this.router = router;
        this.stages = stages;
        this.gate = gate;
        this.times = new WriteTimes(node.metrics());
        node.peers().serve(FORWARD, (write, _) -> appendForwarded(write));
        node.peers().serve(FORWARD_STATUS, (request, _) -> {
            requireLeaseAsLeader();
            return requireStoreForFence(request)
                    .thenCompose(_ -> logs.status(request))
                    .thenCompose(status -> makeDurable(status, request));
        });
        node.peers().serve(FORWARD_RECALL, (request, _) -> logs.recall(request));
    }

    /** For a client that routes its own writes. It fails with NOT_LEADER unless this node leads the partition. */
    public CompletableFuture<WriteAck> writeHere(TableDefinition table, WriteRequest given, Access access) {
        long startNanos = System.nanoTime();
        if (given.columns() == 0) {
            throw Problem.of(
                            ErrorCode.INVALID_REQUEST,
                            "This write does not name its columns, so its values could land in others. Upgrade the Java client to 0.4.0 or later")
                    .withOutcome(Outcome.NOT_WRITTEN)
                    .toException();
        }
        Schema named = schemaOf(given, table).orElse(null);
        if (named == null) {
            return refuseColumns(table, given, access);
        }
        verify(table, given, access, true);
        String name = Objects.requireNonNullElse(given.tableName(), table.name());
        WriteRequest request = StaleWrites.refusal(given.batch(), name, named, table, cluster.state())
                .map(given::refusedIfNew)
                .orElse(given)
                .by(access.principal());
        if (request.level() != Level.DURABLE) {
            return times.record(request.level(), startNanos, append(request));
        }
        Deadline deadline = Deadline.afterMillis(request.timeoutMillis());
        // The wait must not keep the request, whose rows no share counts any more.
        return times.record(
                Level.DURABLE,
                startNanos,
                append(request).thenCompose(ack -> reachLevel(ack, Level.DURABLE, deadline)));
    }

    /**
     * Writes through whichever node leads the partition, and follows it through a failover where that is safe.
     *
     * @param name the writer's name for the table
     */
    public CompletableFuture<WriteAck> write(TableDefinition table, String name, WriteRequest given, Access access) {
        verify(table, given, access, false);
        WriteRequest request = given.by(access.principal());
        Deadline deadline = Deadline.afterMillis(request.timeoutMillis());
        return times.record(
                request.level(),
                System.nanoTime(),
                new Forwarding(table, name, request, deadline)
                        .run()
                        .thenCompose(ack -> reachLevel(ack, request.level(), deadline)));
    }

    @Override
    public CompletableFuture<WriteAck> write(TableDefinition table, ColumnBatch batch, Level level, Deadline deadline) {
        try {
            int partition = partitionWithoutProducer(cluster.state().table(table.id()));
            return write(
                    table,
                    table.name(),
                    new WriteRequest(table.id(), partition, "", 0, 0, level, deadline.remainingMillis(), batch),
                    Access.ALL);
        } catch (TidewaterException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    /**
     * One of this node's if a few draws find one, and else one that is up. In a table with a primary key it is the last: between
     * equal versions the highest partition and then position wins, so there a write wins over all earlier ones.
     */
    public int partitionWithoutProducer(TablePlacement table) {
        if (table.definition().primaryKey() != null) {
            return table.definition().partitionCount() - 1;
        }
        Map<String, Member> members = cluster.state().members();
        int chosen = ThreadLocalRandom.current().nextInt(table.assignments().size());
        for (int draw = 0; draw < 16 && !table.leader(chosen).equals(node.nodeId()); draw++) {
            int other = ThreadLocalRandom.current().nextInt(table.assignments().size());
            Member leader = members.get(table.leader(other));
            chosen = leader != null && leader.state() == Member.State.UP ? other : chosen;
        }
        return chosen;
    }

    public CompletableFuture<WriteStatus> status(TableDefinition table, StatusRequest request, Access access) {
        access.require(Access.Right.WRITE, table);
        Deadline deadline = Deadline.afterMillis(request.timeoutMillis());
        return askLeader(FORWARD_STATUS, table, request, access.principal())
                .thenCompose(status -> stages.editCommits()
                        .complete(table, request.by(access.principal(), deadline.remainingMillis()), status))
                .thenApply(status -> {
                    if (request.needsDurable(status.written()) && status.level() != Level.DURABLE) {
                        throw notDurable(status).toException();
                    }
                    return status;
                });
    }

    /** The status of a producer's latest batch, which changes nothing. The caller checks the rights. */
    public CompletableFuture<WriteStatus> latest(
            TableDefinition table, String principal, String producerId, Deadline deadline) {
        StatusRequest request = new StatusRequest(
                table.id(), producerId, StatusRequest.LATEST_SEQUENCE, null, deadline.remainingMillis());
        return askLeader(FORWARD_STATUS, table, request, principal);
    }

    /** Raises a producer to the generation after this one, unless it is there already. The caller checks the rights. */
    public CompletableFuture<WriteStatus> fence(
            TableDefinition table, String principal, String producerId, int generation, int holder, Deadline deadline) {
        StatusRequest request = new StatusRequest(
                table.id(),
                producerId,
                StatusRequest.UNUSED_SEQUENCE,
                generation,
                holder,
                0,
                null,
                deadline.remainingMillis());
        return askLeader(FORWARD_STATUS, table, request, principal);
    }

    /** See {@link PartitionLogs#recall}. */
    public CompletableFuture<OriginalBatch> recall(TableDefinition table, StatusRequest request, Access access) {
        access.require(Access.Right.WRITE, table);
        verifyProducer(request.producer(), request.sequence(), 0);
        return askLeader(FORWARD_RECALL, table, request, access.principal());
    }

    /** One of a producer's last batches. The caller checks the rights. */
    public CompletableFuture<OriginalBatch> recall(
            TableDefinition table, String principal, String producerId, long sequence, Deadline deadline) {
        StatusRequest request = new StatusRequest(table.id(), producerId, sequence, null, deadline.remainingMillis());
        return askLeader(FORWARD_RECALL, table, request, principal);
    }

    private <T> CompletableFuture<T> askLeader(
            Method<StatusRequest, T> method, TableDefinition table, StatusRequest request, String principal) {
        if (request.producer().isEmpty()) {
            throw new TidewaterException(ErrorCode.INVALID_REQUEST, "A status call needs a producer");
        }
        long sequence = request.sequence() == StatusRequest.LATEST_SEQUENCE ? 0 : request.sequence();
        verifyProducer(request.producer(), sequence, Objects.requireNonNullElse(request.generation(), 0));
        Deadline deadline = Deadline.afterMillis(request.timeoutMillis());
        int partition = PartitionId.ofProducer(request.producer(), table.partitionCount());
        Question<T> question = new Question<>(method, request, principal, deadline);
        return router.ask(
                        table.id(),
                        List.of(partition),
                        Integer::intValue,
                        deadline,
                        (nodeId, _) -> question.ask(nodeId))
                .thenApply(missing -> {
                    T answer = question.answer;
                    if (answer == null) {
                        throw Objects.requireNonNullElseGet(
                                question.refusal, () -> router.unreachable(table.id(), missing));
                    }
                    return answer;
                });
    }

    private CompletableFuture<WriteAck> appendForwarded(ForwardedWrite write) {
        requireLeaseAsLeader();
        return append(write.under(cluster.state()));
    }

    private CompletableFuture<WriteAck> append(WriteRequest request) {
        if (catalog.lacksDurableRows(request.tableId())) {
            return CompletableFuture.failedFuture(Problem.of(
                            ErrorCode.UNAVAILABLE,
                            "The object store lacks rows of this table that were durable, so no later one can be. See system.failures")
                    .withOutcome(Outcome.NOT_WRITTEN)
                    .withRetryAfterMillis(OLD_STORE_HINT_MILLIS)
                    .toException());
        }
        return gate.append(request, logs::append);
    }

    /** The latest in which all columns, or just those of the batch, have the write's fingerprint. */
    private static Optional<Schema> schemaOf(WriteRequest request, TableDefinition table) {
        return table.schema().fingerprint() == request.columns()
                ? Optional.of(table.schema())
                : table.schemas().reversed().stream()
                        .filter(schema -> schema.fingerprint() == request.columns() || namesFieldsAs(request, schema))
                        .findFirst();
    }

    private static boolean namesFieldsAs(WriteRequest request, Schema schema) {
        ColumnBatch batch = request.batch();
        Map<Integer, Column> byFieldId =
                schema.columns().stream().collect(Collectors.toMap(Column::fieldId, column -> column));
        List<Column> named = IntStream.range(0, batch.columnCount())
                .mapToObj(index -> byFieldId.get(batch.fieldId(index)))
                .filter(Objects::nonNull)
                .toList();
        return named.size() == batch.columnCount() && Schema.fingerprintOf(named) == request.columns();
    }

    /** The client may have heard of a change before this node. It then sends the batch again, so that none overtakes another. */
    private CompletableFuture<WriteAck> refuseColumns(TableDefinition table, WriteRequest request, Access access) {
        return CompletableFuture.completedFuture(table)
                .thenCompose(_ -> {
                    access.require(Access.Right.WRITE, table);
                    return cluster.refresh(Deadline.afterMillis(request.timeoutMillis()));
                })
                .thenApply(fresh -> schemaOf(request, fresh.table(table.id()).definition())
                                .isPresent()
                        ? Problem.of(ErrorCode.NOT_LEADER, "This node has only just heard of the table's columns")
                        : StaleWrites.ofColumns(table, "they are another table's, or a restored backup lacks them"))
                .handle((problem, failure) -> {
                    throw (failure == null
                                    ? problem
                                    : TidewaterException.from(failure).problem())
                            .withOutcome(Outcome.NOT_WRITTEN)
                            .toException();
                });
    }

    /** There is no retry hint, so the forwarding node tries again by itself, here or at the next leader. */
    private void requireLeaseAsLeader() {
        if (!cluster.holdsLease()) {
            throw Problem.of(
                            ErrorCode.UNAVAILABLE,
                            "Node %s leads the partition, but cannot prove that its tables are current"
                                    .formatted(node.nodeId()))
                    .withOutcome(Outcome.NOT_WRITTEN)
                    .toException();
        }
    }

    /** A fence that cannot be reported would only stop the caller from sending its batch again. */
    private CompletableFuture<?> requireStoreForFence(StatusRequest request) {
        if (!request.settlesAttempts() || !request.needsDurable(false) || !catalog.isStoreDown()) {
            return CompletableFuture.completedFuture(null);
        }
        StatusRequest ofLatest = new StatusRequest(
                request.tableId(), request.producer(), StatusRequest.LATEST_SEQUENCE, null, request.timeoutMillis());
        return logs.status(ofLatest).thenAccept(latest -> {
            boolean isFenced = request.generation() != null && request.generation() < latest.generation();
            if (request.sequence() >= latest.nextSequence() && !isFenced) {
                throw Problem.of(
                                ErrorCode.UNAVAILABLE,
                                "The batch has not arrived, but that cannot be made final while the object store is down, so nothing was fenced. Send the batch again, or ask later")
                        .withRetryAfterMillis(STORE_DOWN_HINT_MILLIS)
                        .withNextSequence(latest.nextSequence())
                        .withGeneration(latest.generation())
                        .withOutcome(Outcome.UNKNOWN)
                        .toException();
            }
        });
    }

    /**
     * Waits for the store if the answer needs that, and gives the level that was reached. A fence is given a short
     * while: one that is only replicated would go with the disks, and let an old attempt in after the restore. The exception is
     * a holder that gives up, as thousands do under overload: the incarnation keeps its attempts out, so it needs no seal.
     */
    private CompletableFuture<WriteStatus> makeDurable(WriteStatus status, StatusRequest request) {
        boolean isRequired = request.needsDurable(status.written());
        boolean isOwnFence = request.holder() != 0 && request.incarnation() != 0 && request.level() == Level.REPLICATED;
        boolean isWanted = isRequired || (!status.written() && request.settlesAttempts() && !isOwnFence);
        if (!isWanted || status.level() == Level.DURABLE || catalog.isStoreDown()) {
            return CompletableFuture.completedFuture(status);
        }
        int partition = PartitionId.ofProducer(
                ProducerNames.idOf(request.producer()),
                cluster.state().table(request.tableId()).definition().partitionCount());
        long halfMillis = request.timeoutMillis() / 2;
        Deadline deadline = Deadline.afterMillis(
                isRequired
                        ? Math.max(halfMillis, request.timeoutMillis() - ANSWER_GRACE_MILLIS)
                        : Math.min(halfMillis, FENCE_MILLIS));
        catalog.sealNow(request.tableId(), partition);
        return logs.awaitDurable(request.tableId(), partition, deadline).handle((_, failure) -> {
            if (isRequired
                    && failure != null
                    && TidewaterException.from(failure).code() == ErrorCode.NOT_LEADER) {
                throw TidewaterException.from(failure);
            }
            return failure == null ? status.withLevel(Level.DURABLE) : status;
        });
    }

    private static Problem notDurable(WriteStatus status) {
        Problem problem = Problem.of(
                        ErrorCode.UNAVAILABLE,
                        "The %s is replicated, but the object store does not have it yet; ask again"
                                .formatted(status.written() ? "batch" : "fence"))
                .withRetryAfterMillis(STORE_DOWN_HINT_MILLIS)
                .withNextSequence(status.nextSequence())
                .withGeneration(status.generation());
        return status.token() == null
                ? problem.withOutcome(Outcome.UNKNOWN)
                : problem.withWritten(Level.REPLICATED, status.token());
    }

    /** Follows a written batch to a level. */
    public CompletableFuture<WriteAck> reachLevel(WriteAck ack, Level level, Deadline deadline) {
        if (ack.level().reaches(level)) {
            return CompletableFuture.completedFuture(ack);
        }
        return stages.await(List.of(ack.token()), level.label(), Access.ALL, deadline)
                .handle((_, failure) -> {
                    if (failure == null) {
                        return ack.withLevel(level);
                    }
                    throw shortOf(level, ack, TidewaterException.from(failure).problem())
                            .toException();
                });
    }

    /** What to say of a written batch that was not seen to reach its level. */
    static Problem shortOf(Level level, WriteAck ack, Problem cause) {
        if (cause.code() == ErrorCode.POSITION_LOST) {
            return cause.withOutcome(Outcome.NOT_WRITTEN);
        }
        String message = "The rows are %s but not yet %s; wait on the token or retry. %s"
                .formatted(ack.level().label(), level.label(), cause.message());
        return Problem.of(cause.code(), message).withWritten(ack.level(), ack.token());
    }

    /** Rows can have waited long since their request was let in, as in a COPY, so the lease is checked again. */
    private void verify(TableDefinition table, WriteRequest request, Access access, boolean mayBePacked) {
        try {
            cluster.requireLease();
            access.require(Access.Right.WRITE, table);
            // The caller may have held the definition since before a drop.
            cluster.state().liveTable(table.id());
            verifyProducer(request.producer(), request.sequence(), request.generation());
            boolean routed = request.hasProducer()
                    ? request.partition() == PartitionId.ofProducer(request.producer(), table.partitionCount())
                    : request.partition() >= 0 && request.partition() < table.partitionCount();
            if (!routed) {
                throw new TidewaterException(
                        ErrorCode.INVALID_REQUEST, "This write does not belong in partition " + request.partition());
            }
            BatchCheck.verify(request.batch(), table.schemas(), mayBePacked);
            if (request.batch().isPacked() && cluster.featureLevel() < BatchPacker.LEVEL) {
                // The client heard of a raise first, or a restore has undone one. This code makes it ask for the route
                // again.
                throw new TidewaterException(
                        ErrorCode.NOT_LEADER, "Node %s does not take packed batches yet".formatted(node.nodeId()));
            }
        } catch (TidewaterException e) {
            throw e.problem().withOutcome(Outcome.NOT_WRITTEN).toException();
        }
    }

    private static void verifyProducer(String producer, long sequence, int generation) {
        ProducerNames.verify(producer, sequence, generation);
    }

    /** Whether it is worth waiting out: the leader is changing, or has just missed its followers' answers. */
    private static boolean isPassing(Problem problem) {
        return problem.code() == ErrorCode.NOT_LEADER
                || (problem.code() == ErrorCode.UNAVAILABLE
                        && (problem.retryAfterMillis() == null || problem.retryAfterMillis() <= SHORT_HINT_MILLIS));
    }

    /** One write on its way to the leader, over as many attempts as are safe. */
    private final class Forwarding {
        private final TableDefinition table;
        private final String name;
        private final WriteRequest request;
        private final Deadline deadline;
        private final CompletableFuture<WriteAck> result = new CompletableFuture<>();
        /** Attempts that are not known to have added nothing. */
        private final AtomicInteger uncertain = new AtomicInteger();

        private volatile @Nullable Problem lastProblem;
        private String lastNodeId = "";
        private CompletableFuture<List<Integer>> lastAttempt = CompletableFuture.completedFuture(List.of());

        Forwarding(TableDefinition table, String name, WriteRequest request, Deadline deadline) {
            this.name = name;
            this.table = table;
            this.request = request;
            this.deadline = deadline;
        }

        CompletableFuture<WriteAck> run() {
            Deadline patience = Deadline.afterMillis(deadline.remainingMillis() + ANSWER_GRACE_MILLIS);
            router.ask(request.tableId(), List.of(request.partition()), Integer::intValue, patience, this::attempt)
                    .whenComplete((_, failure) -> giveUp(
                            failure == null
                                    ? null
                                    : TidewaterException.from(failure).problem()));
            return result;
        }

        private synchronized CompletableFuture<List<Integer>> attempt(String nodeId, List<Integer> partition) {
            if (result.isDone() || (deadline.hasPassed() && lastProblem != null)) {
                return CompletableFuture.completedFuture(List.of());
            }
            if (!request.hasProducer() && uncertain.get() > 0) {
                // A second attempt could write the rows twice. A leader that hands over in good order still answers the
                // first.
                Member replaced = cluster.state().members().get(lastNodeId);
                boolean handsOver = replaced != null && replaced.state().isRunning();
                return lastAttempt
                        .copy()
                        .completeOnTimeout(
                                List.of(), handsOver ? HANDOVER_MILLIS : FAILOVER_MILLIS, TimeUnit.MILLISECONDS)
                        .thenApply(rest -> uncertain.get() > 0 ? List.of() : rest);
            }
            uncertain.incrementAndGet();
            lastProblem = null;
            lastNodeId = nodeId;
            ForwardedWrite timed =
                    new ForwardedWrite(name, table.schema().version(), request.within(deadline.remainingMillis()));
            lastAttempt = node.peers()
                    .call(nodeId, FORWARD, timed, deadline.remainingMillis() + ANSWER_GRACE_MILLIS)
                    .handle((ack, failure) -> {
                        if (failure == null) {
                            result.complete(ack);
                            return List.of();
                        }
                        Problem problem = TidewaterException.from(failure).problem();
                        lastProblem = problem;
                        if (problem.outcome() == Outcome.NOT_WRITTEN) {
                            uncertain.decrementAndGet();
                        }
                        if (isPassing(problem)) {
                            return partition;
                        }
                        giveUp(problem);
                        return List.of();
                    });
            return lastAttempt;
        }

        private synchronized void giveUp(@Nullable Problem cause) {
            if (result.isDone()) {
                return;
            }
            Problem problem = cause != null ? cause : lastProblem;
            if (problem == null || problem.code() == ErrorCode.NOT_LEADER) {
                problem = Problem.of(
                        ErrorCode.UNAVAILABLE,
                        cluster.explain("Partition %s has no leader that answers".formatted(request.partition())));
            }
            if (problem.outcome() != Outcome.WRITTEN) {
                problem = problem.withOutcome(uncertain.get() > 0 ? Outcome.UNKNOWN : Outcome.NOT_WRITTEN);
            }
            result.completeExceptionally(problem.toException());
        }
    }

    /** One question about a producer on its way to the leader. */
    private final class Question<T> {
        private final Method<StatusRequest, T> method;
        private final StatusRequest request;
        private final String principal;
        private final Deadline deadline;
        private volatile @Nullable T answer;
        /** One that names the next sequence is the leader's verdict, so the router must not ask again. */
        private volatile @Nullable TidewaterException refusal;

        Question(Method<StatusRequest, T> method, StatusRequest request, String principal, Deadline deadline) {
            this.method = method;
            this.principal = principal;
            this.request = request;
            this.deadline = deadline;
        }

        CompletableFuture<List<Integer>> ask(String nodeId) {
            StatusRequest timed = request.by(principal, deadline.remainingMillis());
            return node.peers()
                    .call(nodeId, method, timed, deadline.remainingMillis())
                    .handle((status, failure) -> {
                        TidewaterException cause = failure == null ? null : TidewaterException.from(failure);
                        if (cause != null && cause.problem().nextSequence() == null) {
                            throw cause;
                        }
                        if (cause == null) {
                            answer = status;
                        } else {
                            refusal = cause;
                        }
                        return List.of();
                    });
        }
    }
}
