package io.tidewater.check.load;

import io.tidewater.check.client.Native;
import io.tidewater.check.history.AckLevel;
import io.tidewater.check.history.Batch;
import io.tidewater.check.history.Call;
import io.tidewater.check.history.Event.Purpose;
import io.tidewater.check.history.Event.Status;
import io.tidewater.check.history.Event.Write;
import io.tidewater.check.history.Receipt;
import io.tidewater.check.history.RecordedHistory;
import io.tidewater.check.testbed.Pause;
import io.tidewater.client.Producer;
import io.tidewater.client.ProducerOptions;
import io.tidewater.client.Table;
import io.tidewater.core.Problem;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.protocol.WriteAck;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * A producer of the Java client, which resends and settles by itself. Its delivery timeout is shorter than many faults,
 * so it often stops. It is then opened again, and its next sequence says which of its batches were written.
 */
final class NativeProducer {
    private static final long DELIVERY_MILLIS = 4_000;
    private static final int MAX_PIPELINE = 4;
    private static final double REOPENINGS = 0.03;
    private static final long RETRY_MILLIS = 200;

    private final CheckSession session;
    private final int number;
    private final SplittableRandom random;
    private final List<Batch> uncertain = new ArrayList<>();
    private int era;
    private @Nullable Opened opened;

    /** The table has the columns of that moment, and some may have been dropped since. */
    private record Opened(Table table, Producer producer, AckLevel level) {}

    NativeProducer(CheckSession session, int number, SplittableRandom random) {
        this.session = session;
        this.number = number;
        this.random = random;
    }

    /** Sends a few batches, and returns once each is known to be replicated or known not to be written. */
    void step() {
        if (era != session.history.era() || random.nextDouble() < REOPENINGS) {
            close();
        }
        try {
            Opened current = open();
            session.history.within(era, () -> send(current));
            if (!uncertain.isEmpty()) {
                close();
                open();
            }
        } catch (RecordedHistory.EraEnded _) {
            close();
        }
    }

    private Opened open() {
        while (opened == null) {
            if (era != session.history.era()) {
                era = session.history.era();
                uncertain.clear();
            }
            session.history.within(era, this::tryToOpen);
            if (opened == null) {
                Pause.millis(RETRY_MILLIS);
            }
        }
        return opened;
    }

    private void tryToOpen() {
        AckLevel level = CheckSession.anyLevel(random);
        long startMicros = session.history.nowMicros();
        try {
            Table table = session.nativeClient.table(CheckSchema.TABLE);
            Producer producer = table.producer(ProducerOptions.named(CheckSession.nameOf(number))
                    .level(io.tidewater.core.Level.valueOf(level.name()))
                    .deliveryTimeout(Duration.ofMillis(DELIVERY_MILLIS)));
            long next = producer.nextSequence();
            for (Batch batch : uncertain) {
                AckLevel written = batch.sequence() < next ? AckLevel.REPLICATED : null;
                session.history.record(new Status(Native.succeeded(startMicros), batch, 0, written, next, 1));
            }
            uncertain.clear();
            opened = new Opened(table, producer, level);
        } catch (TidewaterException e) {
            Call call = Native.failed(startMicros, e.problem());
            session.history.record(new Status(call, session.newBatch(number, 0), 0, null, 0, 0));
        }
    }

    private void send(Opened current) {
        long startMicros = session.history.nowMicros();
        List<CompletableFuture<WriteAck>> answers = new ArrayList<>();
        long sequence = current.producer().nextSequence();
        for (int count = 1 + random.nextInt(MAX_PIPELINE); count > 0; count--) {
            Batch batch = session.newBatch(number, sequence++);
            uncertain.add(batch);
            answers.add(send(current, batch));
        }
        boolean acknowledged = true;
        for (int index = 0; index < answers.size(); index++) {
            Write write = outcomeOf(answers.get(index), uncertain.get(index), current.level(), startMicros);
            session.history.record(write);
            session.offer(write);
            acknowledged &= write.call().succeeded();
        }
        if (current.producer().flush().handle((_, failure) -> failure == null).join() && acknowledged) {
            if (current.level() == AckLevel.ACCEPTED) {
                // They may have been lost and sent again meanwhile, so their positions are not known.
                Call flush = Native.succeeded(startMicros);
                uncertain.forEach(batch ->
                        session.history.record(write(flush, batch, AckLevel.REPLICATED, AckLevel.REPLICATED, null)));
            }
            uncertain.clear();
        }
    }

    private CompletableFuture<WriteAck> send(Opened current, Batch batch) {
        BatchBuilder rows = current.table().newBatch();
        batch.values(session.keys).forEach(row -> rows.addRow(Arrays.copyOf(row.toArray(), rows.columnCount())));
        try {
            return current.producer().send(rows.buildForWrite());
        } catch (TidewaterException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private static Write outcomeOf(CompletableFuture<WriteAck> answer, Batch batch, AckLevel asked, long startMicros) {
        try {
            WriteAck ack = answer.join();
            Receipt receipt = new Receipt(
                    batch, ack.partition(), ack.position(), ack.token().toString());
            return write(
                    Native.succeeded(startMicros),
                    batch,
                    asked,
                    AckLevel.valueOf(ack.level().name()),
                    receipt);
        } catch (CompletionException e) {
            Problem problem = TidewaterException.from(e).problem();
            AckLevel reached = problem.level() == null
                    ? null
                    : AckLevel.valueOf(problem.level().name());
            return write(Native.failed(startMicros, problem), batch, asked, reached, null);
        }
    }

    private static Write write(
            Call call, Batch batch, AckLevel asked, @Nullable AckLevel reached, @Nullable Receipt receipt) {
        return new Write(call, batch, Purpose.IN_ORDER, asked, 0, DELIVERY_MILLIS, reached, receipt, false, true);
    }

    private void close() {
        try {
            if (opened != null) {
                opened.producer().close();
            }
        } catch (TidewaterException _) {
            // It repeats the failure of a batch, which is on record.
        } finally {
            opened = null;
        }
    }
}
