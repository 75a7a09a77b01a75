package io.tidewater.log.sim;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.Level;
import io.tidewater.core.Outcome;
import io.tidewater.core.Problem;
import io.tidewater.core.protocol.WriteAck;
import io.tidewater.log.sim.Promises.Invariant;
import io.tidewater.log.sim.Requests.Reply;
import java.util.ArrayList;
import java.util.List;

/**
 * A client that writes a few batches at a time at mixed levels. It settles each in turn: by a retry, by a wait on its
 * accepted token, or by a status call, after which it gives up those rows and uses the sequence for others.
 */
public final class SimProducer {
    public boolean stopped;

    private final World world;
    private final Scheduler scheduler;
    private final Requests requests;
    private final String name;
    private final int partition;
    private final int maxRows;
    private final List<Write> open = new ArrayList<>();
    private final List<Write> written = new ArrayList<>();
    private SimNode leader;
    private int generation;
    private long durableBatches;
    private int unanswered;
    private int lostTokens;
    private int uncertainWrites;

    public SimProducer(World world, String name, int maxRows) {
        this.world = world;
        this.scheduler = world.scheduler;
        this.requests = new Requests(world, true);
        this.name = name;
        this.partition = requests.partitionOf(name);
        this.maxRows = maxRows;
        this.leader = world.leader(partition);
        scheduler.after(scheduler.between(1, 50), this::sendRound);
    }

    public int writtenBatches() {
        return written.size();
    }

    public boolean isSettled() {
        return open.isEmpty();
    }

    /** Accepted batches whose token said POSITION_LOST. */
    public int lostTokens() {
        return lostTokens;
    }

    public int uncertainWrites() {
        return uncertainWrites;
    }

    private void sendRound() {
        if (stopped && open.isEmpty()) {
            return;
        }
        for (int count = open.isEmpty() ? scheduler.between(1, 3) : 0; count > 0; count--) {
            long sequence = written.size() + (long) open.size();
            open.add(world.promises.newWrite(partition, name, sequence, scheduler.between(1, maxRows)));
        }
        unanswered = open.size();
        for (Write write : List.copyOf(open)) {
            Level level = scheduler.oneOf(List.of(Level.values()));
            long knownNext = written.size();
            requests.write(leader, write, generation, level, reply -> onReply(write, knownNext, reply));
        }
        if (!written.isEmpty() && scheduler.chance(0.1)) {
            retryOld(scheduler.oneOf(written));
        }
        if (!written.isEmpty()) {
            askLevel(written.get((int) Math.clamp(durableBatches - scheduler.between(0, 1), 0, written.size() - 1)));
        }
        if (scheduler.chance(0.1)) {
            writeWithoutName();
        }
    }

    private void onReply(Write write, long knownNext, Reply<WriteAck> reply) {
        Problem problem = reply.problem();
        if (problem == null && reply.value().level() == Level.ACCEPTED) {
            awaitToken(write, reply.value().position());
            return;
        }
        if (problem == null) {
            settle(write.sequence + 1);
        } else {
            Invariant.RETRIES_NEVER_DUPLICATE.require(
                    problem.code().isTransient()
                            || (reply.is(ErrorCode.SEQUENCE_GAP) && problem.nextSequence() >= knownNext),
                    () -> write + " got " + problem);
            uncertainWrites += problem.outcome() == Outcome.UNKNOWN ? 1 : 0;
            reroute();
        }
        endRound();
    }

    private void awaitToken(Write write, long position) {
        requests.await(leader, partition, position, reply -> {
            if (reply.problem() == null || reply.is(ErrorCode.POSITION_LOST)) {
                world.promises.tokenResolved(write, position, reply.problem() == null);
                lostTokens += reply.problem() == null ? 0 : 1;
                settle(reply.problem() == null ? write.sequence + 1 : 0);
                endRound();
            } else {
                Invariant.TOKENS_NAME_THEIR_ROWS.require(
                        reply.problem().code().isTransient(), () -> "The token of " + write + " got " + reply);
                reroute();
                scheduler.after(50, () -> awaitToken(write, position));
            }
        });
    }

    private void endRound() {
        if (--unanswered == 0) {
            boolean asks = !open.isEmpty() && scheduler.chance(0.3);
            scheduler.after(scheduler.between(1, 80), asks ? this::askStatus : this::sendRound);
        }
    }

    private void askStatus() {
        Write write = open.getFirst();
        requests.status(leader, write, generation, reply -> {
            if (reply.problem() != null) {
                reroute();
                scheduler.after(50, this::askStatus);
                return;
            }
            if (reply.value().written()) {
                world.promises.settledAsWritten(
                        write, reply.value().token().marks().getFirst().position());
                settle(write.sequence + 1);
            } else {
                Invariant.RETRIES_NEVER_DUPLICATE.require(
                        reply.value().nextSequence() == write.sequence
                                && reply.value().generation() == generation + 1,
                        () -> "The status of %s in generation %d is %s".formatted(write, generation, reply));
                open.forEach(fenced -> world.promises.settledAsNotWritten(fenced, "a status call"));
                open.clear();
                generation++;
            }
            // An earlier attempt at this call may still arrive, and would fence the batches that are left.
            scheduler.after(1, open.isEmpty() ? this::sendRound : this::askStatus);
        });
    }

    private void retryOld(Write write) {
        requests.write(leader, write, generation, Level.REPLICATED, reply -> {
            if (reply.is(ErrorCode.ALREADY_WRITTEN)) {
                world.promises.settledAsWritten(
                        write, reply.problem().token().marks().getFirst().position());
            } else {
                Invariant.RETRIES_NEVER_DUPLICATE.require(
                        reply.problem() == null
                                ? reply.value().duplicate()
                                : reply.problem().code().isTransient() || reply.is(ErrorCode.FENCED),
                        () -> "A retry of " + write + " got " + reply);
            }
        });
    }

    /** A batch that was called durable proves all before it. */
    private void askLevel(Write write) {
        boolean wasDurable = write.sequence < durableBatches;
        requests.status(leader, write, generation, reply -> {
            if (reply.problem() == null && reply.value().level() == Level.DURABLE) {
                durableBatches = Math.max(durableBatches, write.sequence + 1);
            } else {
                Invariant.WATERMARKS_NEVER_GO_BACK.require(
                        reply.problem() != null || !wasDurable, () -> "The durable " + write + " is now " + reply);
            }
        });
    }

    private void writeWithoutName() {
        Write write = world.promises.newWrite(partition, "", 0, scheduler.between(1, maxRows));
        requests.write(leader, write, 0, Level.REPLICATED, reply -> {
            if (reply.problem() != null && reply.problem().outcome() == Outcome.NOT_WRITTEN) {
                world.promises.settledAsNotWritten(write, reply.problem().toString());
            }
        });
    }

    private void settle(long nextSequence) {
        while (written.size() < nextSequence) {
            written.add(open.removeFirst());
        }
    }

    /** Sometimes it stays with a node that has failed it, or tries any, so that deposed leaders get requests too. */
    private void reroute() {
        if (scheduler.chance(0.7)) {
            leader = scheduler.chance(0.85) ? world.leader(partition) : scheduler.oneOf(world.nodes);
        }
    }
}
