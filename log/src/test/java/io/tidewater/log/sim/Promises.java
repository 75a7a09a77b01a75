package io.tidewater.log.sim;

import static io.tidewater.log.sim.World.TABLE;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.Level;
import io.tidewater.core.Outcome;
import io.tidewater.core.Position;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.Problem;
import io.tidewater.core.Token;
import io.tidewater.core.batch.BatchIdentity;
import io.tidewater.core.batch.BatchPacker;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.protocol.WriteAck;
import io.tidewater.log.Batches;
import io.tidewater.log.protocol.PendingCall;
import io.tidewater.spi.log.HotBatch;
import io.tidewater.spi.log.HotRows;
import io.tidewater.spi.log.LedPartition;
import io.tidewater.spi.log.PartitionState;
import io.tidewater.spi.log.ProducerState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The five promises, judged from outside the log. Whatever any node shows as replicated joins one history for each
 * partition, and everything that is shown or answered afterwards must agree with it.
 */
public final class Promises {
    /** A promise, by the name that a failure gives. */
    public enum Invariant {
        ACKNOWLEDGED_ROWS_ARE_KEPT,
        TOKENS_NAME_THEIR_ROWS,
        WATERMARKS_NEVER_GO_BACK,
        RETRIES_NEVER_DUPLICATE,
        OVERLOAD_IS_REFUSED,
        PROGRESS_RESUMES;

        public void require(boolean holds, Supplier<String> otherwise) {
            if (!holds) {
                throw new AssertionError(this + ": " + otherwise.get());
            }
        }
    }

    /** What a client was told of a write. */
    public record Receipt(Write write, WriteAck ack) {}

    private static final long VALUES_PER_WRITE = 1 << 20;

    /** Leaders learn of their followers' backlog late, and a follower that a quorum needs is sent rows regardless. */
    private static final int MAX_BUDGETS = 4;

    private static final class History {
        final NavigableMap<Long, Write> byPosition = new TreeMap<>();
        final Map<String, Long> nextSequence = new HashMap<>();
        long through;
        long publishedReplicated;
        long publishedAccepted;
    }

    private record Cursor(long runId, long[] positions) {}

    private final World world;
    private final List<Write> writes = new ArrayList<>();
    private final List<Receipt> receipts = new ArrayList<>();
    private final List<History> histories = new ArrayList<>();
    private final Map<SimNode, Cursor> cursors = new HashMap<>();

    Promises(World world) {
        this.world = world;
        for (int partition = 0; partition < world.partitions; partition++) {
            histories.add(new History());
        }
    }

    public Write newWrite(int partition, String producer, long sequence, int rows) {
        writes.add(new Write(partition, producer, sequence, Batches.counting(writes.size() * VALUES_PER_WRITE, rows)));
        return writes.getLast();
    }

    /** The highest position that any node has shown as replicated. */
    public long replicated(int partition) {
        return histories.get(partition).through;
    }

    /** By the position of its last row, every write that any node has shown as replicated. */
    public NavigableMap<Long, Write> history(int partition) {
        return Collections.unmodifiableNavigableMap(histories.get(partition).byPosition);
    }

    /** Oldest first. */
    public List<Receipt> receipts() {
        return Collections.unmodifiableList(receipts);
    }

    /** All disks are lost, so only what is durable is still promised. */
    public void forgetAllBut(List<PartitionState> durable) {
        for (PartitionState state : durable) {
            History history = histories.get(state.partition());
            history.through = state.to().position();
            Map<Long, Write> lost = history.byPosition.tailMap(history.through, false);
            lost.values().forEach(write -> write.position = 0);
            lost.clear();
            history.nextSequence.clear();
            state.producers().forEach(each -> history.nextSequence.put(each.producer(), each.nextSequence()));
        }
    }

    void checkAfterStep(SimNode node) {
        Cursor cursor = cursors.get(node);
        if (cursor == null || cursor.runId() != node.runId() || world.scheduler.chance(0.005)) {
            cursor = new Cursor(node.runId(), new long[world.partitions]);
            cursors.put(node, cursor);
        }
        long[] everything = new long[world.partitions];
        Arrays.fill(everything, Long.MAX_VALUE);
        try (HotRows rows = node.log()
                .reader()
                .pin(TABLE, PositionRanges.between(cursor.positions(), everything), Long.MAX_VALUE)) {
            checkRows(rows);
            for (int range = 0; range < rows.covered().size(); range++) {
                cursor.positions()[rows.covered().partition(range)] =
                        rows.covered().through(range);
            }
        }
        List<LedPartition> proved = node.log().prove(TABLE);
        proved.forEach(led -> checkFigures(node, led));
        long[] published = node.log().reader().provePositions(TABLE, node::clockMillis);
        Invariant.WATERMARKS_NEVER_GO_BACK.require(
                proved.stream().allMatch(led -> published[led.partition()] == led.replicated()),
                () -> node.id() + " shows other threads " + Arrays.toString(published) + " but proves " + proved);
        // In a move, a node gives a position without any other figure.
        for (int partition = 0; partition < published.length; partition++) {
            long position = published[partition];
            long shown = replicated(partition);
            Invariant.WATERMARKS_NEVER_GO_BACK.require(
                    position < 0 || position == shown,
                    () -> "%s shows other threads %s, but %s is replicated"
                            .formatted(node.id(), Position.describe(position), Position.describe(shown)));
            int number = partition;
            Invariant.WATERMARKS_NEVER_GO_BACK.require(
                    position < 0 || proved.stream().anyMatch(led -> led.partition() == number) || !serves(node, number),
                    () -> "%s serves partition %s and shows other threads %s, which it cannot prove"
                            .formatted(node.id(), number, Position.describe(position)));
        }
        long backlog = node.log().load().backlogBytes();
        Invariant.OVERLOAD_IS_REFUSED.require(
                backlog <= MAX_BUDGETS * world.limits.backlogBytes(),
                () -> node.id() + " has a backlog of " + backlog + " bytes");
    }

    /** Only a serving leader takes a wait, and it answers this one at once, with or without a lease. */
    private static boolean serves(SimNode node, int partition) {
        PendingCall<Void> call = new PendingCall<>(new CompletableFuture<>(), node.clockMillis());
        node.log().await(new Token.Mark(TABLE, partition, Position.NONE), Level.ACCEPTED, call);
        return !call.answer().isCompletedExceptionally();
    }

    /** The rows must be exactly the history's in the ranges that they claim to cover. They may extend it. */
    public void checkRows(HotRows rows) {
        PositionRanges covered = rows.covered();
        Deque<HotBatch> left = new ArrayDeque<>(rows.batches());
        for (int range = 0; range < covered.size(); range++) {
            int partition = covered.partition(range);
            History history = histories.get(partition);
            long after = covered.after(range);
            long through = covered.through(range);
            Invariant.TOKENS_NAME_THEIR_ROWS.require(
                    after <= history.through, () -> "Rows before " + Position.describe(after) + " were never shown");
            List<Write> shown = new ArrayList<>();
            while (!left.isEmpty()
                    && left.getFirst().partition() == partition
                    && left.getFirst().firstPosition() <= through) {
                shown.add(observe(history, left.removeFirst()));
            }
            history.through = Math.max(history.through, through);
            List<Write> expected = List.copyOf(
                    history.byPosition.subMap(after, false, through, true).values());
            Invariant.ACKNOWLEDGED_ROWS_ARE_KEPT.require(
                    shown.equals(expected), () -> "%s holds %s, but was %s".formatted(covered, shown, expected));
        }
        Invariant.TOKENS_NAME_THEIR_ROWS.require(left.isEmpty(), () -> "Rows beyond " + covered + " were shown");
    }

    /** The catalog's producers and epoch ends must be those that the history leaves behind. */
    public void checkDurable(PartitionState state) {
        History history = histories.get(state.partition());
        for (ProducerState producer : state.producers()) {
            long[] expected = history.byPosition.headMap(state.to().position(), true).descendingMap().values().stream()
                    .filter(write -> write.producer.equals(producer.producer()))
                    .limit(ProducerState.REMEMBERED_BATCHES)
                    .toList()
                    .reversed()
                    .stream()
                    .flatMapToLong(write -> Arrays.stream(new long[] {
                        write.position,
                        write.batch.rowCount(),
                        BatchIdentity.of(write.batch).checksum()
                    }))
                    .toArray();
            Invariant.RETRIES_NEVER_DUPLICATE.require(
                    Arrays.equals(producer.batches(), expected),
                    () -> "The catalog misremembers " + producer.producer());
        }
        for (long end : state.epochEnds()) {
            Long next = history.byPosition.higherKey(end);
            Invariant.TOKENS_NAME_THEIR_ROWS.require(
                    next == null || Position.epoch(next) > Position.epoch(end),
                    () -> "The catalog ends an epoch early, at " + Position.describe(end));
        }
    }

    public void acknowledged(Write write, Level asked, WriteAck ack) {
        receipts.add(new Receipt(write, ack));
        Invariant.ACKNOWLEDGED_ROWS_ARE_KEPT.require(
                ack.level().reaches(asked), () -> write + " got only " + ack.level());
        if (ack.level() != Level.ACCEPTED) {
            Invariant.ACKNOWLEDGED_ROWS_ARE_KEPT.require(
                    write.position == ack.position(), () -> write + " is not replicated at " + ack);
        }
    }

    public void refused(Write write, Problem problem) {
        Invariant.OVERLOAD_IS_REFUSED.require(problem.outcome() != null, () -> write + " has no outcome: " + problem);
        if (problem.code() == ErrorCode.OVERLOADED || problem.code() == ErrorCode.UNAVAILABLE) {
            Invariant.OVERLOAD_IS_REFUSED.require(
                    problem.retryAfterMillis() != null && problem.outcome() == Outcome.NOT_WRITTEN,
                    () -> write + " was refused without a hint: " + problem);
        }
    }

    /** A client was told for certain that this is written. */
    public void settledAsWritten(Write write, long coveringPosition) {
        Invariant.RETRIES_NEVER_DUPLICATE.require(
                write.position != 0
                        && write.position <= coveringPosition
                        && coveringPosition <= replicated(write.partition),
                () -> write + " is not replicated within " + Position.describe(coveringPosition));
    }

    /** A client was told for certain that this is not written, and never will be. */
    public void settledAsNotWritten(Write write, String by) {
        Invariant.RETRIES_NEVER_DUPLICATE.require(write.position == 0, () -> write + " is there despite " + by);
        write.ruledOutBy = by;
    }

    /** A wait for an accepted position has ended. */
    public void tokenResolved(Write write, long position, boolean survived) {
        Invariant.TOKENS_NAME_THEIR_ROWS.require(
                survived
                        ? write.position == position
                        : write.position != position && replicated(write.partition) > position,
                () -> "The token of %s at %s says %s"
                        .formatted(write, Position.describe(position), survived ? "replicated" : "lost"));
    }

    private Write observe(History history, HotBatch batch) {
        Write write = writes.get((int) (Batches.value(batch, 0) / VALUES_PER_WRITE));
        long position = batch.firstPosition() + batch.toRow() - 1;
        ColumnBatch stored = batch.batch().isPacked() ? BatchPacker.pack(write.batch) : write.batch;
        Invariant.TOKENS_NAME_THEIR_ROWS.require(
                batch.batch().bytes().mismatch(stored.bytes()) == -1 && batch.rowCount() == write.batch.rowCount(),
                () -> write + " has changed");
        if (position > history.through) {
            Invariant.RETRIES_NEVER_DUPLICATE.require(write.position == 0, () -> write + " is there twice");
            Invariant.RETRIES_NEVER_DUPLICATE.require(
                    write.ruledOutBy == null, () -> write + " turned up after " + write.ruledOutBy);
            if (!write.producer.isEmpty()) {
                long next = history.nextSequence.merge(write.producer, 1L, Long::sum);
                Invariant.RETRIES_NEVER_DUPLICATE.require(
                        write.sequence == next - 1, () -> write + " took the place of sequence " + (next - 1));
            }
            write.position = position;
            history.byPosition.put(position, write);
        }
        Invariant.TOKENS_NAME_THEIR_ROWS.require(
                write.position == position, () -> write + " has moved to " + Position.describe(position));
        return write;
    }

    private void checkFigures(SimNode node, LedPartition led) {
        History history = histories.get(led.partition());
        Invariant.WATERMARKS_NEVER_GO_BACK.require(
                led.replicated() >= history.publishedReplicated && led.accepted() >= history.publishedAccepted,
                () -> "%s proves %s after %s was published"
                        .formatted(node.id(), led, Position.describe(history.publishedReplicated)));
        Invariant.WATERMARKS_NEVER_GO_BACK.require(
                led.replicated() == history.through,
                () -> "%s proves %s, but %s is replicated"
                        .formatted(node.id(), led, Position.describe(history.through)));
        if (led.replicated() > history.publishedReplicated) {
            long durable = world.lake.durable(TABLE).get(led.partition()).to().position();
            PositionRanges hot = PositionRanges.of(led.partition(), durable, led.replicated());
            try (HotRows rows = node.log().reader().pin(TABLE, hot, Long.MAX_VALUE)) {
                Invariant.TOKENS_NAME_THEIR_ROWS.require(
                        rows.covered().equals(hot), () -> "The leader holds %s of %s".formatted(rows.covered(), hot));
            }
        }
        history.publishedReplicated = led.replicated();
        history.publishedAccepted = led.accepted();
    }
}
