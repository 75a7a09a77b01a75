package io.tidewater.cuts;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Level;
import io.tidewater.core.Problem;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.protocol.WriteStatus;
import io.tidewater.spi.cluster.History;
import io.tidewater.spi.log.OriginalBatch;
import io.tidewater.spi.log.ProducerState;
import io.tidewater.spi.log.ReceiptNames;
import io.tidewater.spi.table.Edit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Producers' logs as one that is perfect. A restore loses all that is not durable, and no request from before it arrives. */
final class ModelLogs implements ProducerLogs {
    /** @param rows 0 for an edit's */
    record Written(int rows, int checksum, int generation) {}

    private record Producer(int generation, List<Written> written) {}

    private final Interleaving order;
    private Map<String, Producer> producers = new HashMap<>();
    private Map<String, Producer> durable = Map.of();
    private final Map<String, Long> writtenIn = new HashMap<>();
    long incarnation = 1;

    ModelLogs(Interleaving order) {
        this.order = order;
    }

    private Producer producer(String name) {
        return producers.getOrDefault(name, new Producer(0, List.of()));
    }

    List<Written> writtenBy(String name) {
        return producer(name).written;
    }

    void makeDurable() {
        durable = Map.copyOf(producers);
    }

    void restore() {
        producers = new HashMap<>(durable);
        incarnation++;
    }

    /** Its IDs are the incarnations. */
    History history() {
        return new History(
                incarnation,
                LongStream.range(1, incarnation)
                        .mapToObj(id -> new History.Ancestor(id, 1, Map.of()))
                        .toList());
    }

    /** Fails once a restore has ended the caller's cluster. */
    <T> T request(Supplier<T> effect) {
        long own = incarnation;
        Runnable requireAlive = () -> {
            if (own != incarnation) {
                throw new TidewaterException(ErrorCode.UNAVAILABLE, "The cluster is gone");
            }
        };
        T answer = order.request(() -> {
            requireAlive.run();
            return effect.get();
        });
        requireAlive.run();
        return answer;
    }

    private <T> CompletableFuture<T> call(Supplier<T> effect) {
        return CompletableFuture.supplyAsync(() -> request(effect), Runnable::run);
    }

    /** Judges as the sequencer does. */
    boolean write(String name, long sequence, Written record, boolean onlyLooks) {
        Producer producer = producer(name);
        int next = producer.written.size();
        if (sequence == next && record.generation >= producer.generation) {
            if (!onlyLooks) {
                producers.put(
                        name,
                        new Producer(
                                record.generation,
                                Stream.concat(producer.written.stream(), Stream.of(record))
                                        .toList()));
                writtenIn.put(name + sequence, incarnation);
                archive(name, next - ProducerState.REMEMBERED_BATCHES);
            }
            return !onlyLooks;
        }
        Written original =
                sequence < next && !isForgotten(name, sequence) ? producer.written.get((int) sequence) : null;
        if (original != null && original.rows == record.rows && original.checksum == record.checksum) {
            return true;
        }
        ErrorCode code = record.generation < producer.generation
                ? ErrorCode.FENCED
                : sequence > next
                        ? ErrorCode.SEQUENCE_GAP
                        : original == null ? ErrorCode.ALREADY_WRITTEN : ErrorCode.SEQUENCE_REUSED;
        throw Problem.of(code, "Refused").withNextSequence(next).toException();
    }

    private boolean isForgotten(String name, long sequence) {
        return writtenBy(name).size() - sequence > ProducerState.REMEMBERED_BATCHES;
    }

    private void archive(String name, int sequence) {
        String receipt = ReceiptNames.of(name, sequence);
        if (sequence >= 0 && writtenBy(name).get(sequence).rows == 0 && producer(receipt).generation == 0) {
            write(receipt, 0, new Written(0, writtenBy(name).get(sequence).checksum, 0), false);
        }
    }

    @Override
    public CompletableFuture<Boolean> take(
            long tableId, Edit.Origin origin, long named, boolean onlyLooks, Deadline deadline) {
        return call(() -> write(
                        origin.producer(),
                        origin.sequence(),
                        new Written(0, origin.checksum(), origin.generation()),
                        onlyLooks))
                .thenCompose(isTaken -> !isTaken
                        ? CompletableFuture.completedFuture(false)
                        : call(() -> {
                            makeDurable();
                            return true;
                        }));
    }

    @Override
    public CompletableFuture<WriteStatus> status(
            long tableId, String name, long sequence, @Nullable Integer generation, Deadline deadline) {
        return call(() -> {
            Producer producer = producer(name);
            int next = producer.written.size();
            boolean isWritten = next > 0
                    && sequence < next
                    && (generation == null || producer.written.get((int) sequence).generation <= generation);
            if (sequence >= next && generation != null && generation >= producer.generation) {
                producers.put(name, new Producer(generation + 1, producer.written));
            }
            return new WriteStatus(
                    isWritten,
                    Level.REPLICATED,
                    isWritten
                            ? Token.of(tableId, 0, 1).inHistory(writtenIn.getOrDefault(name + sequence, incarnation))
                            : null,
                    next,
                    producer(name).generation,
                    incarnation,
                    false,
                    null);
        });
    }

    @Override
    public CompletableFuture<OriginalBatch> recall(long tableId, String name, long sequence, Deadline deadline) {
        return call(() -> {
            if (isForgotten(name, sequence)) {
                throw Problem.of(ErrorCode.ALREADY_WRITTEN, "Forgotten")
                        .withNextSequence(writtenBy(name).size())
                        .toException();
            }
            Written original = writtenBy(name).get((int) sequence);
            return new OriginalBatch(1, original.rows, original.checksum);
        });
    }
}
