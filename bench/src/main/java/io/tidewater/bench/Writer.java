package io.tidewater.bench;

import io.tidewater.bench.check.WriteLedger;
import io.tidewater.bench.rows.Rows;
import io.tidewater.core.Level;
import io.tidewater.core.Outcome;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.protocol.WriteAck;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** One thread's share of the producers: makes their batches and sends them. */
final class Writer {
    /** A generator that back pressure has held up may catch up for this long after the end. */
    private static final long GRACE_NANOS = 5 * Timeline.SECOND_NANOS;

    private static final int BULK_BATCH_ROWS = 500;

    /** Waking costs more than a small batch, so it wakes at most this often. What that delays counts as the cluster's latency. */
    private static final long WAKE_GAP_NANOS = 500_000;

    private final List<BatchSource> sources;
    private final Scoreboard board;
    private final Readers readers;
    private final boolean givesUp;
    private final SplittableRandom random;
    private final IdentityHashMap<TableLoad, Rows> scratch = new IdentityHashMap<>();
    private long wokeNanos;

    /** One that gives up drops the batches that a producer cannot take or deliver, and goes on with new ones. */
    Writer(List<BatchSource> sources, Scoreboard board, Readers readers, boolean givesUp, SplittableRandom random) {
        this.sources = sources;
        this.board = board;
        this.readers = readers;
        this.givesUp = givesUp;
        this.random = random;
        sources.forEach(source -> source.start(board.startNanos, random));
    }

    /** Sends each batch when it is due, whatever has become of earlier ones. */
    void runOpenLoop() throws InterruptedException {
        PriorityQueue<BatchSource> schedule = new PriorityQueue<>(Comparator.comparingLong(BatchSource::dueNanos));
        schedule.addAll(sources);
        while (schedule.element().dueNanos() < board.endNanos) {
            BatchSource source = schedule.remove();
            long dueNanos = source.dueNanos();
            int count = source.advance();
            schedule.add(source);
            if (count == 0) {
                continue;
            }
            Outlet outlet = source.nextOutlet();
            if (Timeline.now() > board.endNanos + GRACE_NANOS || (givesUp && !isReadyBy(outlet, dueNanos))) {
                board.unsentRows.add(count);
            } else {
                send(source, outlet, count, dueNanos);
            }
        }
    }

    /** Sends each producer's next batch as soon as its last is acknowledged. */
    void runClosedLoop() throws InterruptedException {
        BlockingQueue<BatchSource> idle = new ArrayBlockingQueue<>(sources.size(), false, sources);
        Timeline.sleepUntil(board.startNanos);
        for (long now = Timeline.now(); now < board.endNanos; now = Timeline.now()) {
            BatchSource source = idle.poll(board.endNanos - now, TimeUnit.NANOSECONDS);
            if (source != null) {
                send(source, source.nextOutlet(), Math.max(1, source.advance()), Timeline.now())
                        .thenRun(() -> idle.add(source));
            }
        }
    }

    /** Sends so many rows at once, in large batches from producers picked at random. */
    void sendNow(long rowCount) throws InterruptedException {
        for (long left = rowCount; left > 0; ) {
            BatchSource source = sources.get(random.nextInt(sources.size()));
            int count = (int)
                    Math.min(left, Math.min(BULK_BATCH_ROWS, source.load.pool().size()));
            send(source, source.nextOutlet(), count, Timeline.now());
            left -= count;
        }
    }

    private static boolean isReadyBy(Outlet outlet, long dueNanos) throws InterruptedException {
        if (outlet.makeReady()) {
            return true;
        }
        Timeline.sleepUntil(dueNanos);
        return outlet.makeReady();
    }

    private void settleFailure(TableLoad load, WriteLedger.Receipt receipt, int count, Level level, Throwable failure) {
        if (givesUp && TidewaterException.from(failure).problem().outcome() == Outcome.NOT_WRITTEN) {
            board.givenUpRows.add(count);
            load.ledger().withdraw(receipt);
        } else {
            board.fail(Scoreboard.nameOfAcks(level), Timeline.now(), failure);
            load.ledger().fail(receipt);
        }
    }

    private CompletableFuture<WriteAck> send(BatchSource source, Outlet outlet, int count, long dueNanos)
            throws InterruptedException {
        TableLoad load = source.load;
        Rows rows = scratch.computeIfAbsent(
                load, _ -> new Rows(load.pool(), load.table().newBatch()));
        source.fill(rows, count, dueNanos, random);
        WriteLedger.Receipt receipt = load.ledger().record(outlet.partition(), rows);
        Level level = source.stream.level();
        Consumer<WriteAck> followUp = level == Level.DURABLE ? _ -> {} : readers.follow(load, receipt, dueNanos);

        // Inventing rows and noting them is the generator's own work, done ahead. Encoding them is a client's,
        // and is timed.
        if (dueNanos > Timeline.now()) {
            wokeNanos = Math.max(dueNanos, wokeNanos + WAKE_GAP_NANOS);
            Timeline.sleepUntil(wokeNanos);
        }
        long sentNanos = Timeline.now();
        return outlet.send(rows.toBatch()).whenComplete((ack, failure) -> {
            if (level != Level.DURABLE) {
                board.recordTold(outlet.toldNanos(sentNanos) - dueNanos);
            }
            if (failure != null) {
                settleFailure(load, receipt, count, level, failure);
                return;
            }
            board.succeed(Scoreboard.nameOfAcks(level), dueNanos);
            board.rows.add(count);
            if (level != Level.DURABLE) {
                long now = Timeline.now();
                board.lastAckNanos.accumulate(now);
                board.recordStall(now - Math.max(sentNanos, source.lastAckNanos.getAndSet(now)));
            }
            // In this order, every read has started once the ledger has no batch outstanding.
            followUp.accept(ack);
            load.ledger().acknowledge(receipt, ack);
        });
    }
}
