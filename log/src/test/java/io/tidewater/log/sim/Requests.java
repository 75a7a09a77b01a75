package io.tidewater.log.sim;

import static io.tidewater.log.sim.World.TABLE;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.Level;
import io.tidewater.core.Outcome;
import io.tidewater.core.PartitionId;
import io.tidewater.core.Problem;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.batch.BatchIdentity;
import io.tidewater.core.batch.BatchPacker;
import io.tidewater.core.protocol.StatusRequest;
import io.tidewater.core.protocol.WriteAck;
import io.tidewater.core.protocol.WriteRequest;
import io.tidewater.core.protocol.WriteStatus;
import io.tidewater.log.protocol.LogNode;
import io.tidewater.log.protocol.PendingCall;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** Carries clients' requests to nodes. Every request gets one reply: the node's answer, or a timeout of unknown outcome. */
public final class Requests {
    /** Either part is null. */
    public record Reply<T>(T value, Problem problem) {
        public boolean is(ErrorCode code) {
            return problem != null && problem.code() == code;
        }
    }

    /** Hears a reply. Unlike a future's callback, it lets a failed assertion through. */
    public interface Listener<T> {
        void hear(Reply<T> reply);
    }

    private static final int TIMEOUT_MILLIS = 700;

    private final World world;
    private final Scheduler scheduler;

    /** Whether every other write is packed, so that a retry meets the other form, as it may around a raise of the level. */
    private final boolean packs;

    private int sent;

    public Requests(World world) {
        this(world, false);
    }

    public Requests(World world, boolean packs) {
        this.packs = packs;
        this.world = world;
        this.scheduler = world.scheduler;
    }

    public int partitionOf(String producer) {
        return PartitionId.ofProducer(producer, world.partitions);
    }

    public void write(SimNode node, Write write, int generation, Level level, Listener<WriteAck> listener) {
        WriteRequest request = new WriteRequest(
                TABLE, write.partition, write.producer, write.sequence, generation, level, TIMEOUT_MILLIS, write.batch);
        write(node, write, request, listener);
    }

    public void write(SimNode node, Write write, WriteRequest request, Listener<WriteAck> listener) {
        Level level = request.level();
        WriteRequest stored = packs && ++sent % 2 == 0 ? request.holding(BatchPacker.pack(request.batch())) : request;
        send(node, (log, call) -> log.append(stored, BatchIdentity.of(write.batch), call), (Reply<WriteAck> reply) -> {
            if (reply.problem() == null) {
                world.promises.acknowledged(write, level == Level.DURABLE ? Level.REPLICATED : level, reply.value());
            } else {
                world.promises.refused(write, reply.problem());
            }
            scheduler.trace("write", write, node.id(), reply);
            listener.hear(reply);
        });
    }

    public void status(SimNode node, Write write, int generation, Listener<WriteStatus> listener) {
        status(node, new StatusRequest(TABLE, write.producer, write.sequence, generation, TIMEOUT_MILLIS), listener);
    }

    public void status(SimNode node, StatusRequest request, Listener<WriteStatus> listener) {
        send(node, (log, call) -> log.status(request, call), listener);
    }

    public void await(SimNode node, int partition, long position, Listener<Void> listener) {

        Token.Mark mark = new Token.Mark(TABLE, partition, position);
        send(node, (log, call) -> log.await(mark, Level.REPLICATED, call), listener);
    }

    /** Asks a question that the node answers at once. */
    public <T> void ask(SimNode node, Function<LogNode, T> question, Listener<T> listener) {
        send(node, (log, call) -> call.answer().complete(question.apply(log)), listener);
    }

    private <T> void send(SimNode node, BiConsumer<LogNode, PendingCall<T>> request, Listener<T> listener) {
        double faultRate = world.network.faultRate;
        CompletableFuture<Reply<T>> first = new CompletableFuture<>();
        first.thenAccept(reply -> scheduler.after(0, () -> listener.hear(reply)));
        CompletableFuture<T> answer = new CompletableFuture<>();
        if (!scheduler.chance(faultRate)) {
            answer.whenComplete((value, failure) -> first.complete(new Reply<>(
                    value,
                    failure == null ? null : TidewaterException.from(failure).problem())));
        }
        Problem silence = Problem.of(ErrorCode.TIMEOUT, "No answer").withOutcome(Outcome.UNKNOWN);
        scheduler.after(node.isUp() ? TIMEOUT_MILLIS + 50 : 10, () -> first.complete(new Reply<>(null, silence)));
        scheduler.after(
                scheduler.chance(faultRate) ? scheduler.between(1, 3_000) : 1,
                () -> node.step(
                        log -> request.accept(log, new PendingCall<>(answer, node.clockMillis() + TIMEOUT_MILLIS))));
    }
}
