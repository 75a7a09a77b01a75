package io.tidewater.log.protocol;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.Outcome;
import io.tidewater.core.Problem;
import io.tidewater.log.replica.LogRecord;
import io.tidewater.log.replica.Replica;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/**
 * Finds batches that their producers no longer remember. Such a batch is either among the records that the log still
 * holds, or durable. Those records may be millions, so only a few thousand are looked at in each tick.
 */
final class BatchSearches {
    private static final int RECORDS_PER_TICK = 16_384;

    /** Each record is read whole, for its checksum. */
    private static final long BYTES_PER_TICK = 16 << 20;

    private static final int MAX_WAITING = 4_096;

    private static final long BEFORE_ALL_SEQUENCES = -1;
    private static final int NO_RECORD = Integer.MAX_VALUE;

    /** If the batch has left the log, the position is the log's base, and neither it nor the generation is below the batch's. */
    record Found(long position, int generation, boolean isExact) {}

    private final LogContext context;
    private final Deque<Search> waiting = new ArrayDeque<>();
    private int recordsLeft = RECORDS_PER_TICK;
    private long bytesLeft = BYTES_PER_TICK;

    BatchSearches(LogContext context) {
        this.context = context;
    }

    /** Unless {@code found} hears of the batch, the call is refused. */
    void find(Leadership leadership, String producer, long sequence, PendingCall<?> call, Consumer<Found> found) {
        start(new Search(leadership, producer, sequence, 0, Long.MAX_VALUE, call, found));
    }

    /** Likewise, whether the producer has a record up to this one that is not known to be durable. */
    void findAny(
            Leadership leadership, String producer, long lastRecord, PendingCall<?> call, Consumer<Boolean> isAny) {
        start(new Search(
                leadership,
                producer,
                BEFORE_ALL_SEQUENCES,
                leadership.lastDurableRecord(),
                lastRecord,
                call,
                found -> isAny.accept(found.generation() != NO_RECORD)));
    }

    private void start(Search search) {
        if (waiting.size() >= MAX_WAITING) {
            search.call.refuse(Problem.of(ErrorCode.OVERLOADED, "Too many status calls for old batches are waiting")
                    .withOutcome(Outcome.NOT_WRITTEN)
                    .withRetryAfterMillis(LogTiming.SILENCE_MILLIS));
            return;
        }
        waiting.addLast(search);
        advance();
    }

    void tick() {
        recordsLeft = RECORDS_PER_TICK;
        bytesLeft = BYTES_PER_TICK;
        waiting.removeIf(Search::giveUpIfMoot);
        advance();
    }

    boolean isIdle() {
        return waiting.isEmpty();
    }

    /** Gives up every search. Call it when no partition is led any more. */
    void abandon() {
        waiting.removeIf(Search::giveUpIfMoot);
    }

    private boolean mayRead() {
        return recordsLeft > 0 && bytesLeft > 0;
    }

    private void advance() {
        while (mayRead() && !waiting.isEmpty()) {
            Search search = waiting.removeFirst();
            if (!search.giveUpIfMoot() && !search.advance()) {
                waiting.addLast(search);
            }
        }
    }

    private final class Search {
        private final Leadership leadership;
        private final String producer;
        private final long sequence;
        private final PendingCall<?> call;
        private final Consumer<Found> found;
        private final long lastNumber;
        private long number;

        Search(
                Leadership leadership,
                String producer,
                long sequence,
                long afterNumber,
                long lastNumber,
                PendingCall<?> call,
                Consumer<Found> found) {
            this.leadership = leadership;
            this.producer = producer;
            this.sequence = sequence;
            this.number = afterNumber;
            this.lastNumber = lastNumber;
            this.call = call;
            this.found = found;
        }

        boolean giveUpIfMoot() {
            if (!leadership.isServing()) {
                call.refuse(LogNode.notLeader(
                        context.nodeId(), leadership.partition.id().partition()));
            } else if (context.now() >= call.deadlineMillis()) {
                call.refuse(Problem.of(ErrorCode.TIMEOUT, "The producer's records were not found in time"));
            }
            return call.answer().isDone();
        }

        /** Whether it has ended. */
        boolean advance() {
            Replica replica = leadership.partition.replica;
            number = Math.max(number, replica.baseNumber());
            while (number < Math.min(lastNumber, replica.lastNumber())) {
                if (!mayRead()) {
                    return false;
                }
                LogRecord record = replica.read(++number);
                recordsLeft--;
                bytesLeft -= record.sizeBytes();
                boolean isFence = record.kind() == LogRecord.Kind.FENCE;
                if (record.sequence() >= sequence + (isFence ? 1 : 0)
                        && record.origin().producer().equals(producer)) {
                    boolean isExact = record.sequence() == sequence;
                    found.accept(new Found(
                            isExact ? record.position() : replica.basePosition(),
                            record.origin().generation() - (isFence ? 1 : 0),
                            isExact));
                    return true;
                }
            }
            found.accept(new Found(replica.basePosition(), NO_RECORD, false));
            return true;
        }
    }
}
