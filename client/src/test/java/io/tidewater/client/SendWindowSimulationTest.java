package io.tidewater.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.Level;
import io.tidewater.core.Outcome;
import io.tidewater.core.Problem;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.protocol.StatusRequest;
import io.tidewater.core.protocol.WriteAck;
import io.tidewater.core.protocol.WriteStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs the write protocol against a model partition, with requests and answers that are lost, late or refused. */
class SendWindowSimulationTest {
    private static final int SEEDS = 400;
    private static final int BATCHES = 150;
    private static final ProducerClaim HOLD = new ProducerClaim(1, 0, 1);

    @ParameterizedTest
    @EnumSource(names = {"ACCEPTED", "REPLICATED"})
    void everyBatchIsWrittenOnceAndInOrder(Level level) {
        for (int seed = 0; seed < SEEDS; seed++) {
            Simulation run = new Simulation(seed, level, 3_600_000);
            assertThat(run.failed).as("seed %d", seed).isEmpty();
            assertThat(run.partition.values()).as("seed %d", seed).isEqualTo(upTo(BATCHES));
            run.verifyReports();
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"ACCEPTED", "REPLICATED"})
    void aProducerThatGivesUpTellsTheTruthAboutEachBatch(Level level) {
        int gaveUp = 0;
        for (int seed = 0; seed < SEEDS; seed++) {
            for (long deliveryMillis : List.of(100L + seed, 300 + 10L * seed)) {
                Simulation run = new Simulation(seed, level, deliveryMillis);
                run.verifyReports();
                gaveUp += run.failed.isEmpty() ? 0 : 1;
            }
        }
        assertThat(gaveUp).as("a quarter of the runs give up").isGreaterThan(2 * SEEDS / 4);
    }

    @ParameterizedTest
    @EnumSource(names = {"ACCEPTED", "REPLICATED"})
    void aProducerWhoseIdIsTakenTellsTheTruthAboutEachBatch(Level level) {
        int fenced = 0;
        for (int seed = 0; seed < SEEDS; seed++) {
            Simulation run = new Simulation(seed, level, seed % 2 == 0 ? 3_600_000 : 300 + seed, true);
            run.verifyReports();
            fenced += run.failed.values().stream().anyMatch(problem -> problem.code() == ErrorCode.FENCED) ? 1 : 0;
        }
        assertThat(fenced).isGreaterThan(SEEDS / 4);
    }

    private static List<Long> upTo(int count) {
        return LongStream.range(0, count).boxed().toList();
    }

    private static final class Simulation {
        private record Event(long nanos, long order, Runnable action) {}

        final ModelPartition partition = new ModelPartition();
        final Map<Long, Problem> failed = new HashMap<>();
        private final List<WriteAck> replicated = new ArrayList<>();
        private final PriorityQueue<Event> events =
                new PriorityQueue<>(Comparator.comparingLong(Event::nanos).thenComparingLong(Event::order));
        private final int seed;
        private final SplittableRandom random;
        private final SendWindow window;
        private long now;
        private long order;
        private long alarm = -1;

        Simulation(int seed, Level level, long deliveryMillis) {
            this(seed, level, deliveryMillis, false);
        }

        Simulation(int seed, Level level, long deliveryMillis, boolean hasRival) {
            this.seed = seed;
            random = new SplittableRandom(seed);
            window = new SendWindow(level, HOLD, MILLISECONDS.toNanos(deliveryMillis), random.split());
            int gapMillis = random.nextInt(20);
            for (long sequence : upTo(BATCHES)) {
                HeldBatch batch = new HeldBatch(
                        sequence,
                        ModelPartition.batchOf(sequence),
                        ModelPartition.SCHEMA.fingerprint(),
                        "",
                        new CompletableFuture<>(),
                        new CompletableFuture<>());
                after(sequence * gapMillis, () -> window.add(batch, now));
            }
            for (int failover = 0; failover < 8; failover++) {
                after(random.nextInt(3_000), () -> {
                    partition.failOver();
                    after(random.nextInt(300), () -> window.onLeaderChanged(now));
                });
            }
            if (hasRival) {
                after(random.nextInt(1_000), this::takeOver);
            }
            run();
        }

        /** Its batches hold -1. */
        private void takeOver() {
            ProducerClaim rival = new ProducerClaim(2, 0, 1);
            WriteStatus status;
            do {
                status = partition.status(rival.ask(0, "p", StatusRequest.UNUSED_SEQUENCE, 0));
                rival = rival.after(status);
            } while (!status.held());
            for (int batch = 0, count = random.nextInt(40); batch < count; batch++) {
                partition.append(
                        status.nextSequence() + batch,
                        rival.generation(),
                        1,
                        Level.REPLICATED,
                        ModelPartition.batchOf(-1));
            }
        }

        void verifyReports() {
            assertThat(replicated.size() + failed.size()).as("seed %d", seed).isEqualTo(BATCHES);
            int own = (int)
                    partition.values().stream().filter(value -> value >= 0).count();
            assertThat(partition.values().subList(0, own)).as("seed %d", seed).isEqualTo(upTo(own));
            assertThat(replicated).as("seed %d", seed).hasSizeLessThanOrEqualTo(own);
            for (int sequence = 0; sequence < replicated.size(); sequence++) {
                assertThat(replicated.get(sequence).position())
                        .as("seed %d", seed)
                        .isEqualTo(partition.positionOf(sequence));
            }
            failed.forEach((sequence, problem) -> {
                if (sequence < own) {
                    assertThat(problem.outcome()).as("seed %d", seed).isEqualTo(Outcome.UNKNOWN);
                }
            });
        }

        private void run() {
            while (!events.isEmpty()) {
                Event event = events.remove();
                now = event.nanos();
                event.action().run();
                for (SendStep step = window.next(now); step != null; step = window.next(now)) {
                    perform(step);
                }
                window.wakeNanos().ifPresent(wake -> {
                    assertThat(wake).as("seed %d", seed).isGreaterThan(now);
                    if (wake != alarm) {
                        alarm = wake;
                        events.add(new Event(wake, order++, () -> {}));
                    }
                });
            }
        }

        private void perform(SendStep step) {
            switch (step) {
                case SendStep.Write write -> {
                    long sequence = write.batch().sequence();
                    assertThat(sequence).isLessThan(replicated.size() + (long) InFlightLimit.MAX_BATCHES);
                    call(
                            () -> partition.append(
                                    sequence, 0, 1, write.level(), write.batch().rows()),
                            ack -> window.onAck(write, ack, now),
                            problem -> window.onFailure(write, problem, now));
                }
                case SendStep.Confirm confirm ->
                    call(
                            () -> {
                                partition.awaitReplicated(confirm.accepted().position());
                                return true;
                            },
                            _ -> window.onConfirmed(confirm, now),
                            problem -> window.onFailure(confirm, problem, now));
                case SendStep.Settle(long sequence) ->
                    call(
                            () -> partition.status(HOLD.ask(0, "p", sequence, 0)),
                            status -> window.onStatus(status, now),
                            _ -> window.onStatusFailed(now));
                case SendStep.Replicated(HeldBatch batch, WriteAck ack) -> {
                    assertThat(batch.sequence()).as("seed %d", seed).isEqualTo(replicated.size());
                    replicated.add(ack);
                }
                case SendStep.Failed(HeldBatch batch, Problem problem) -> failed.put(batch.sequence(), problem);
                case SendStep.FindLeader _, SendStep.Accepted _ -> {}
            }
        }

        private <R> void call(Supplier<R> serve, Consumer<R> onAnswer, Consumer<Problem> onFailure) {
            Problem timeout = Problem.of(ErrorCode.TIMEOUT, "No answer").withOutcome(Outcome.UNKNOWN);
            int fate = random.nextInt(100);
            if (fate < 3) {
                ErrorCode code = fate == 0 ? ErrorCode.OVERLOADED : ErrorCode.NOT_LEADER;
                after(2, () -> onFailure.accept(partition.refusal(code).problem()));
            } else if (fate < 6) {
                after(random.nextInt(400), () -> onFailure.accept(timeout));
                // The request is lost, served at once, or served long after its caller has moved on.
                if (fate > 3) {
                    after(fate == 4 ? 1 : random.nextInt(2_000), () -> answer(serve, _ -> {}, _ -> {}));
                }
            } else {
                after(1, () -> answer(serve, onAnswer, onFailure));
            }
        }

        private <R> void answer(Supplier<R> serve, Consumer<R> onAnswer, Consumer<Problem> onFailure) {
            int delayMillis = random.nextInt(50) == 0 ? random.nextInt(600) : random.nextInt(10);
            try {
                R answer = serve.get();
                after(delayMillis, () -> onAnswer.accept(answer));
            } catch (TidewaterException e) {
                after(delayMillis, () -> onFailure.accept(e.problem()));
            }
        }

        private void after(long millis, Runnable action) {
            events.add(new Event(now + MILLISECONDS.toNanos(millis), order++, action));
        }
    }
}
