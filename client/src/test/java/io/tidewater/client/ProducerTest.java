package io.tidewater.client;

import static io.tidewater.client.ModelPartition.batchOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.Level;
import io.tidewater.core.Outcome;
import io.tidewater.core.Position;
import io.tidewater.core.Problem;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.protocol.StatusRequest;
import io.tidewater.core.protocol.WriteAck;
import io.tidewater.core.wire.Empty;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class ProducerTest {
    private static final ProducerOptions OPTIONS = ProducerOptions.named("p");
    private static final ProducerOptions IMPATIENT = OPTIONS.deliveryTimeout(Duration.ofMillis(100));

    @AutoClose
    private final FakeCluster cluster = new FakeCluster();

    @Test
    void rowsAreBatchedBySizeAndTheRestLeaveAfterTheLinger() {
        try (TidewaterClient client = cluster.client().build()) {
            Producer producer = client.table("t").producer(OPTIONS.batchBytes(1_000));
            List<CompletableFuture<WriteAck>> acks = LongStream.range(0, 1_001)
                    .mapToObj(value -> producer.add(value, null))
                    .toList();

            assertThat(acks.getLast().join().position()).isEqualTo(Position.of(1, 1_001));
            assertThat(acks).allMatch(ack -> ack.join().rows() * 8 <= 1_000);
            assertThat(cluster.of("p").values()).isEqualTo(upTo(1_001));
        }
    }

    @Test
    @Timeout(20)
    void anOpenProducerNamesItsTableOnceTheLevelIsRaised() throws InterruptedException {
        try (TidewaterClient client = cluster.client().build()) {
            Producer producer = client.table("t").producer(OPTIONS);
            producer.add(0, null).join();
            assertThat(cluster.firstTableName).isNotDone();

            cluster.raiseLevel();
            while (!cluster.firstTableName.isDone()) {
                Thread.sleep(100);
                producer.add(1, null).join();
            }
            assertThat(cluster.firstTableName).isCompletedWithValue("t");
        }
    }

    @Test
    void aBadRowIsRefusedAloneAndClosingSendsTheOthers() {
        try (TidewaterClient client = cluster.client().build()) {
            Producer producer = client.table("t").producer(OPTIONS.linger(Duration.ofHours(1)));
            producer.add(0, null);
            assertThatThrownBy(() -> producer.add("seven", null)).hasMessageContaining("column n");
            assertThatThrownBy(() -> producer.add(null, null)).hasMessageContaining("a value is required");
            assertThatThrownBy(() -> producer.add(7, LocalDate.of(10_000, 1, 1)))
                    .hasMessageContaining("column day");
            producer.add(1, LocalDate.of(2027, 1, 1));
        }
        assertThat(cluster.of("p").values()).isEqualTo(upTo(2));
        assertThat(cluster.of("p").batchCount()).isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void writesGoOnWhenTheLeaderIsKilledAndTheNextIsPaused(boolean ownConnection) {
        try (TidewaterClient client = cluster.client().build()) {
            Table table = client.table("t");
            List<Producer> producers = IntStream.range(0, 20)
                    .mapToObj(index ->
                            table.producer(ProducerOptions.named("p" + index).ownConnection(ownConnection)))
                    .toList();
            sendAll(producers, 0, 1);
            producers.forEach(producer -> producer.flush().join());
            sendAll(producers, 1, 100);
            cluster.kill(0);
            sendAll(producers, 100, 200);
            cluster.elect(1);
            producers.forEach(producer -> producer.flush().join());
            cluster.pause(1);
            sendAll(producers, 200, 300);
            cluster.elect(2);

            for (Producer producer : producers) {
                producer.flush().join();
                assertThat(cluster.of(producer.id()).values()).isEqualTo(upTo(300));
            }
            assertThat(cluster.connections.get() >= 3 * producers.size()).isEqualTo(ownConnection);
        }
    }

    @Test
    void aBatchThatIsLongOnItsWayToALivingLeaderIsSentOnce() {
        try (TidewaterClient client = cluster.client().build()) {
            Producer producer = client.table("t").producer(OPTIONS);
            cluster.arriving = new CompletableFuture<>().completeOnTimeout("arrived", 12, TimeUnit.SECONDS);

            producer.send(batchOf(0)).join();

            assertThat(cluster.writes).hasValue(1);
        }
    }

    @Test
    void aNodeThatHasMissedAFailoverSendsNobodyBack() {
        cluster.firstNodeHearsNoNews = true;
        try (TidewaterClient client = cluster.client().build()) {
            Producer producer = client.table("t").producer(OPTIONS);
            cluster.elect(1);
            producer.send(batchOf(0)).join();
            cluster.misdirectedWrites.set(0);

            for (long value = 1; value < 10; value++) {
                client.table("t");
                producer.send(batchOf(value)).join();
            }

            assertThat(cluster.misdirectedWrites).hasValue(0);
        }
    }

    @Test
    void aProducerFindsItsLeaderAfterTheClustersVersionHasFallen() {
        cluster.elect(1);
        try (TidewaterClient client = cluster.client().build()) {
            Producer producer = client.table("t").producer(OPTIONS);
            producer.send(batchOf(0)).join();
            cluster.goBackTo(0);

            assertThat(producer.send(batchOf(1)).join().level()).isEqualTo(Level.REPLICATED);
        }
    }

    @Test
    void acceptedBatchesThatTheirLeaderLostAreSentAgain() {
        cluster.replicationStalled = true;
        try (TidewaterClient client = cluster.client().build()) {
            Producer producer = client.table("t").producer(OPTIONS.level(Level.ACCEPTED));
            for (long value = 0; value < 10; value++) {
                assertThat(producer.send(batchOf(value)).join().level()).isEqualTo(Level.ACCEPTED);
            }
            cluster.kill(0);
            cluster.elect(1);

            assertThat(producer.flush().join().marks().getFirst().position()).isEqualTo(Position.of(2, 10));
            assertThat(cluster.of("p").values()).isEqualTo(upTo(10));
        }
    }

    @Test
    void aDurableWriteWaitsForTheStoreWithoutHoldingUpLaterOnes() throws InterruptedException {
        try (TidewaterClient client = cluster.client().build()) {
            Producer producer = client.table("t").producer(OPTIONS.level(Level.DURABLE));
            CompletableFuture<WriteAck> first = producer.send(batchOf(0));
            sendAll(List.of(producer), 1, 100);
            while (cluster.of("p").batchCount() < 100) {
                Thread.sleep(5);
            }

            assertThat(first).isNotDone();
            cluster.durable.complete(Empty.VALUE);
            assertThat(first.join().level()).isEqualTo(Level.DURABLE);
        }
    }

    @Test
    void aResumedProducerThatSendsNothingVouchesForTheBatchesThatItSkipped() {
        try (TidewaterClient client = cluster.client().build()) {
            Table table = client.table("t");
            WriteAck earlier = table.producer(OPTIONS).send(batchOf(0)).join();

            assertThat(table.producer(OPTIONS).flush().join().marks())
                    .isEqualTo(earlier.token().marks());
            assertThat(problemOf(table.producer(IMPATIENT.level(Level.DURABLE))::close)
                            .outcome())
                    .isEqualTo(Outcome.WRITTEN);
            cluster.durable.complete(Empty.VALUE);
            table.producer(OPTIONS.level(Level.DURABLE)).close();
        }
    }

    @Test
    void aResumedProducerThatSentNothingHasItsTokenAfterTheClientIsClosed() {
        cluster.durable.complete(Empty.VALUE);
        for (Level level : Level.values()) {
            WriteAck earlier;
            Producer resumed;
            try (TidewaterClient client = cluster.client().build()) {
                earlier = client.table("t").producer(OPTIONS).send(batchOf(0)).join();
                resumed = client.table("t").producer(OPTIONS.level(level));
            }

            assertThat(resumed.flush().join().marks()).isEqualTo(earlier.token().marks());
        }
    }

    @Test
    void theClientsOwnRefusalsHaveAHintAndAnOutcome() {
        cluster.overloaded = true;
        TidewaterClient client =
                cluster.client().bufferBytes(1).timeout(Duration.ofSeconds(3)).build();
        Table table = client.table("t");
        Producer impatient = table.producer(IMPATIENT);
        table.producer("patient").send(batchOf(0));
        Problem full = problemOf(() -> impatient.send(batchOf(0)));
        cluster.overloaded = false;
        cluster.beforeStatus = () -> {
            throw new TidewaterException(ErrorCode.UNAVAILABLE, "No leader answers");
        };
        Problem unsettled = problemOf(() -> table.status("p", 0).join());
        client.close();

        assertThat(List.of(full, unsettled))
                .extracting(Problem::retryAfterMillis)
                .doesNotContainNull();
        assertThat(unsettled.outcome()).isEqualTo(Outcome.UNKNOWN);
    }

    @Test
    void aFullBufferHoldsTheCallerBackUntilTheClusterDrainsIt() throws InterruptedException {
        cluster.overloaded = true;
        try (TidewaterClient client = cluster.client().bufferBytes(10_000).build()) {
            Producer producer = client.table("t").producer(OPTIONS);
            AtomicInteger taken = new AtomicInteger();
            Thread caller = Thread.ofPlatform().start(() -> {
                for (; taken.get() < 1_000; taken.incrementAndGet()) {
                    producer.send(batchOf(taken.get()));
                }
            });
            while (caller.isAlive() && caller.getState() != Thread.State.TIMED_WAITING) {
                Thread.sleep(5);
            }

            assertThat(taken.get()).isLessThan(50);
            cluster.overloaded = false;
            caller.join();
        }
        assertThat(cluster.of("p").values()).isEqualTo(upTo(1_000));
    }

    @Test
    void aBulkProducerThatHasFilledTheBufferStopsNoSmallOne() throws InterruptedException {
        try (TidewaterClient client = cluster.client().bufferBytes(100_000).build()) {
            Producer bulk = client.table("t").producer(ProducerOptions.named("bulk"));
            Producer small = client.table("t").producer(OPTIONS.deliveryTimeout(Duration.ofSeconds(20)));
            cluster.overloaded = true;
            Thread caller = Thread.ofPlatform().start(() -> sendAll(List.of(bulk), 0, 500));
            while (caller.isAlive() && caller.getState() != Thread.State.TIMED_WAITING) {
                Thread.sleep(5);
            }
            try {
                small.send(batchOf(0));
                assertThat(bulk.nextSequence()).isLessThan(500);
            } finally {
                cluster.overloaded = false;
                caller.join();
            }
        }
        assertThat(cluster.of("p").values()).isEqualTo(upTo(1));
    }

    @Test
    void aProducerThatIsBehindAsksForAPauseAndGathersItsRowsAlthoughNothingIsRefused() throws InterruptedException {
        try (TidewaterClient client = cluster.client().build()) {
            Producer producer = client.table("t").producer(OPTIONS.linger(Duration.ZERO));
            CompletableFuture<?> arriving = new CompletableFuture<>();
            cluster.arriving = arriving;
            sendAll(List.of(producer), 0, 33);
            long value = 33;
            CompletableFuture<WriteAck> last;
            try {
                do {
                    last = producer.add(value++, null);
                    Thread.sleep(10);
                } while (producer.retryAfter().isZero());
            } finally {
                arriving.complete(null);
            }

            assertThat(last.join().rows()).isEqualTo(value - 33);
            assertThat(producer.retryAfter()).isZero();
            assertThat(cluster.of("p").values()).isEqualTo(upTo((int) value));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aProducerThatGaveUpIsOpenedAgainWithOneCallUnlessAnotherHasHadItsId(boolean isTakenOver) {
        try (TidewaterClient client = cluster.client().build();
                TidewaterClient another = cluster.client().build()) {
            Producer first = client.table("t").producer(OPTIONS.deliveryTimeout(Duration.ofSeconds(2)));
            Token written = first.send(batchOf(0)).join().token();
            cluster.overloaded = true;
            first.send(batchOf(-1));
            assertThat(problemOf(first::close).outcome()).isEqualTo(Outcome.NOT_WRITTEN);
            cluster.overloaded = false;
            if (isTakenOver) {
                written = another.table("t")
                        .producer(OPTIONS)
                        .send(batchOf(1))
                        .join()
                        .token();
            }
            AtomicInteger calls = new AtomicInteger();
            cluster.beforeStatus = calls::incrementAndGet;

            Producer next = client.table("t").producer(OPTIONS);

            assertThat(calls).hasValue(isTakenOver ? 3 : 1);
            assertThat(next.flush().join()).isEqualTo(written);
            next.send(batchOf(next.nextSequence())).join();
            assertThat(cluster.of("p").values()).isEqualTo(upTo(isTakenOver ? 3 : 2));
        }
    }

    @Test
    void aResumedProducerGoesOnWhereItsPredecessorStoppedAndFencesIt() {
        try (TidewaterClient client = cluster.client().build()) {
            Producer earlier = client.table("t").producer("p");
            sendAll(List.of(earlier), 0, 50);
            earlier.flush().join();

            Producer later = client.table("t").producer("p");
            assertThat(later.nextSequence()).isEqualTo(50);
            assertThat(problemOf(() -> earlier.send(batchOf(-1)).join()).code()).isEqualTo(ErrorCode.FENCED);
            assertThat(problemOf(() -> earlier.add(-2, null)).outcome()).isEqualTo(Outcome.NOT_WRITTEN);
            assertThat(problemOf(earlier::close).code()).isEqualTo(ErrorCode.FENCED);
            later.send(batchOf(50));
        }
        assertThat(cluster.of("p").values()).isEqualTo(upTo(51));
    }

    @Test
    void openingFencesAHolderThatOpensMeanwhile() {
        ModelPartition partition = cluster.of("p");
        List<ProducerClaim> rivals = new CopyOnWriteArrayList<>(List.of(new ProducerClaim(1, 0, 1)));
        cluster.beforeStatus = () -> {
            if (rivals.size() < 4) {
                ProducerClaim rival = rivals.getLast();
                rivals.add(rival.after(partition.status(rival.ask(0, "p", StatusRequest.UNUSED_SEQUENCE, 0))));
            }
        };
        try (TidewaterClient client = cluster.client().build()) {
            Producer producer = client.table("t").producer("p");

            int generation = rivals.getLast().generation();
            assertThat(problemOf(() -> partition.append(0, generation, 1, Level.REPLICATED, batchOf(-1)))
                            .code())
                    .isEqualTo(ErrorCode.FENCED);
            producer.send(batchOf(0)).join();
        }
    }

    @Test
    void aProducerGoesOnAfterARestoreUnlessThatHasLostItsBatches() {
        try (TidewaterClient client = cluster.client().build()) {
            Producer producer = client.table("t").producer("p");
            producer.send(batchOf(0)).join();
            cluster.of("p").restore(1);
            sendAll(List.of(producer), 1, 50);
            producer.flush().join();
            assertThat(cluster.of("p").values()).isEqualTo(upTo(50));

            cluster.of("p").restore(49);
            producer.send(batchOf(50));
            assertThat(problemOf(producer::close).code()).isEqualTo(ErrorCode.SEQUENCE_GAP);
        }
    }

    @Test
    void aWriteThatGetsNoAnswerIsSettledByAStatusCall() {
        try (TidewaterClient client = cluster.client().build()) {
            Producer producer = client.table("t").producer(OPTIONS.deliveryTimeout(Duration.ofMillis(500)));
            cluster.pause(0);
            producer.send(batchOf(0));

            Problem problem = problemOf(producer::close);
            assertThat(problem.code()).isEqualTo(ErrorCode.TIMEOUT);
            assertThat(problem.outcome()).isEqualTo(Outcome.NOT_WRITTEN);
        }
    }

    @Test
    void aStatusUnderGenerationZeroSettlesForGoodWhatAProducerLeftUnknown() {
        try (TidewaterClient client = cluster.client().build()) {
            Table table = client.table("t");
            Producer producer = table.producer(IMPATIENT);
            leaveUnknown(producer);

            assertThat(table.status("p", 0, 0).join().written()).isFalse();

            assertThat(problemOf(() -> cluster.of("p").append(0, 1, 1, Level.REPLICATED, batchOf(0)))
                            .code())
                    .isEqualTo(ErrorCode.FENCED);
        }
    }

    @Test
    void aBatchThatWasLeftUnknownIsNotTakenForThatOfALaterProducer() {
        try (TidewaterClient client = cluster.client().build()) {
            Table table = client.table("t");
            for (long sequence = 0; sequence < 2; sequence++) {
                leaveUnknown(table.producer(IMPATIENT));
                table.producer(OPTIONS).send(batchOf(sequence)).join();
            }

            assertThat(cluster.of("p").values()).isEqualTo(upTo(2));
            assertThat(table.status("p", 0, 0).join().written()).isFalse();
            assertThat(table.status("p", 1, 0).join().written()).isFalse();
        }
    }

    @Test
    void twoProducersThatLeftOneSequenceUnknownAreEachAskedForTheirOwn() {
        try (TidewaterClient client = cluster.client().build()) {
            Table table = client.table("t");
            Producer first = table.producer(IMPATIENT);
            leaveUnknown(first);
            Producer second = table.producer(IMPATIENT);
            leaveUnknown(second);
            cluster.of("p").append(0, 2, 1, Level.REPLICATED, batchOf(-1));

            assertThat(problemOf(table.status("p", 0, 0)::join).outcome()).isEqualTo(Outcome.UNKNOWN);
            assertThat(first.status(0).join().written()).isFalse();
            assertThat(second.status(0).join().written()).isTrue();
        }
    }

    @Test
    void closingTheClientWaitsForAProducerWhoseOwnCloseWasInterrupted() {
        TidewaterClient client = cluster.client().build();
        Producer producer = client.table("t").producer(OPTIONS);
        CompletableFuture<Empty> arriving = new CompletableFuture<>();
        cluster.arriving = arriving;
        CompletableFuture<WriteAck> sent = producer.send(batchOf(0));
        interrupted(producer::close);

        Thread closer = Thread.ofPlatform().start(client::close);
        while (closer.isAlive() && closer.getState() != Thread.State.WAITING) {
            Thread.onSpinWait();
        }
        arriving.complete(Empty.VALUE);

        assertThat(sent).succeedsWithin(Duration.ofSeconds(30));
        assertThat(cluster.of("p").values()).isEqualTo(upTo(1));
    }

    @Test
    void aClientThatCannotWaitGivesEveryBatchAnOutcome() {
        TidewaterClient client = cluster.client().build();
        Producer producer = client.table("t").producer(OPTIONS);
        cluster.arriving = new CompletableFuture<>();
        CompletableFuture<WriteAck> sent = producer.send(batchOf(0));
        while (cluster.writes.get() == 0) {
            Thread.onSpinWait();
        }

        interrupted(client::close);

        assertThat(sent).failsWithin(Duration.ofSeconds(30)).withThrowableThat().withMessageContaining("closed");
        assertThat(problemOf(producer::close).outcome()).isEqualTo(Outcome.UNKNOWN);
    }

    @Test
    void aWrongKeyIsReportedAndNotRetried() {
        try (TidewaterClient client =
                cluster.client().key("guess").timeout(Duration.ofHours(1)).build()) {
            assertThat(problemOf(() -> client.table("t")).code()).isEqualTo(ErrorCode.UNAUTHENTICATED);
        }
    }

    /** Stops the producer with a batch that never arrives, and whose status call fails. */
    private void leaveUnknown(Producer producer) {
        var arrived = cluster.arriving;
        cluster.arriving = new CompletableFuture<>();
        cluster.beforeStatus = () -> {
            throw new TidewaterException(ErrorCode.FORBIDDEN, "No status now");
        };
        producer.send(batchOf(-1));
        assertThat(problemOf(producer::close).outcome()).isEqualTo(Outcome.UNKNOWN);
        cluster.beforeStatus = () -> {};
        cluster.arriving = arrived;
    }

    private static void interrupted(ThrowingCallable close) {
        Thread.currentThread().interrupt();
        Throwable thrown = catchThrowable(close);
        assertThat(Thread.interrupted()).isTrue();
        assertThat(thrown).isInstanceOf(TidewaterException.class);
    }

    private static void sendAll(List<Producer> producers, long from, long to) {
        LongStream.range(from, to).forEach(value -> producers.forEach(producer -> producer.send(batchOf(value))));
    }

    private static Problem problemOf(ThrowingCallable call) {
        return TidewaterException.from(catchThrowable(call)).problem();
    }

    private static List<Long> upTo(int count) {
        return LongStream.range(0, count).boxed().toList();
    }
}
