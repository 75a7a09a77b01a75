package io.tidewater.log.sim;

import static io.tidewater.log.sim.World.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.Level;
import io.tidewater.core.Outcome;
import io.tidewater.core.batch.BatchIdentity;
import io.tidewater.core.protocol.StatusRequest;
import io.tidewater.core.protocol.WriteAck;
import io.tidewater.core.protocol.WriteRequest;
import io.tidewater.core.protocol.WriteStatus;
import io.tidewater.log.replica.LogBacklog;
import io.tidewater.log.replica.LogRecord;
import io.tidewater.log.replica.ProducerBudget;
import io.tidewater.log.replica.Replay;
import io.tidewater.log.replica.Replica;
import io.tidewater.log.sim.Requests.Listener;
import io.tidewater.log.sim.Requests.Reply;
import io.tidewater.log.wal.Wal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Several holders of one producer ID. {@link Promises} sees to it that what a holder is told stays true. */
class HoldersTest {
    private static final String ID = "p";

    @Test
    void eachHearsTheTruthOfItsOwnBatchesWhateverIsLostLateOrRepeated() {
        new Seeds("log", "HoldersTest", seed -> new Run(seed).play()).runFromProperties(150);
    }

    @Test
    void aBatchThatALaterGenerationWroteIsNotTheCallers() {
        Scene scene = new Scene(1);
        assertThat(status(scene, 0, 0).value().written()).isFalse();
        write(scene, scene.world.promises.newWrite(0, ID, 0, 1), 1, 0);

        assertThat(status(scene, 0, 0).value().written()).isFalse();
        assertThat(status(scene, 0, 1).value().written()).isTrue();
    }

    @Test
    void everyBatchIsSettledAfterAnyNumberOfTakeoversThroughFailoversRestartsAndRestores() {
        Scene scene = new Scene(1);
        int batches = 0;
        for (int round = 0; round < 6; round++) {
            for (int takeover = 0; takeover < 45; takeover++, batches++) {
                // Some generations come from a fence, and others from a write that claims them.
                if (batches % 2 == 0) {
                    status(scene, batches, batches);
                }
                write(scene, scene.world.promises.newWrite(0, ID, batches, 1), batches + 1, 0);
            }
            switch (round % 3) {
                case 0 -> scene.controller.elect(0, "n" + (round + 1) % 3);
                case 1 -> restart(scene, () -> {});
                default -> restore(scene, round);
            }
            scene.settle();
            for (int batch = 0; batch < batches; batch++) {
                assertThat(status(scene, batch, batch).value().written()).isFalse();
                assertThat(status(scene, batch, batch + 1).value().written()).isTrue();
            }
        }
    }

    @Test
    void takeoversThatOutrunReplicationAreAllRemembered() {
        Scene scene = new Scene(1);
        List<Reply<WriteAck>> acks = new ArrayList<>();
        for (int batch = 0; batch < 150; batch++) {
            Write write = scene.world.promises.newWrite(0, ID, batch, 1);
            scene.requests.write(scene.world.leader(0), write, batch + 1, Level.REPLICATED, acks::add);
        }
        scene.until(() -> acks.size() == 150);
        assertThat(acks).allMatch(ack -> ack.problem() == null);
        restore(scene, 1);

        for (int batch = 0; batch < 150; batch++) {
            assertThat(status(scene, batch, batch).value().written()).isFalse();
            assertThat(status(scene, batch, batch + 1).value().written()).isTrue();
        }
    }

    /** The rival gets the lost generation again from a plain status call, or goes on under generation 0. */
    @ParameterizedTest
    @CsvSource({"7, 1", "0, 1", "7, 0", "0, 0"})
    void aBatchFromAfterARestoreIsNotThatOfACallerFromBefore(int holder, int rivalsGeneration) {
        Scene scene = new Scene(1);
        write(scene, scene.world.promises.newWrite(0, ID, 0, 1), 0, 0);
        awaitDurable(scene);
        scene.lake.seals = _ -> false;
        WriteStatus lost = status(scene, opening(holder)).value();
        restart(scene, () -> scene.controller.restore(5_000));
        scene.lake.seals = _ -> true;
        if (rivalsGeneration > 0) {
            assertThat(status(scene, opening(0)).value().generation()).isEqualTo(lost.generation());
        }
        write(scene, scene.world.promises.newWrite(0, ID, 1, 1), rivalsGeneration, 0);
        restore(scene, 2);

        IntFunction<Boolean> isWritten = batch -> status(
                        scene, new StatusRequest(TABLE, ID, batch, batch, holder, lost.incarnation(), null, 700))
                .value()
                .written();
        assertThat(isWritten.apply(0)).as("sequence 0 under generation 0").isTrue();
        assertThat(isWritten.apply(1))
                .as("sequence 1 under the lost generation")
                .isFalse();
    }

    @ParameterizedTest
    @CsvSource({"false, 0", "true, 0", "false, 30000000", "true, 30000000"})
    void aStatusWithoutAGenerationOrATakeoverFencesThoseThatRestoresHaveLost(boolean takesOver, long seconds) {
        Scene scene = new Scene(1);
        write(scene, scene.world.promises.newWrite(0, ID, 0, 1), 0, 0);
        awaitDurable(scene);
        scene.lake.seals = _ -> false;
        int lost = status(scene, 1, 0).value().generation();

        for (int restores = 1; restores <= 2; restores++) {
            int epochFloor = 5_000 * restores;
            scene.controller.passSeconds(seconds);
            restart(scene, () -> scene.controller.restore(epochFloor));
            WriteStatus settled = status(
                            scene, takesOver ? opening(restores) : new StatusRequest(TABLE, ID, 1, null, 700))
                    .value();
            var late = write(scene, scene.world.promises.newWrite(0, ID, 1, 1), lost, 0);

            assertThat(List.of(settled.written(), late.is(ErrorCode.FENCED)))
                    .as("written, and fenced")
                    .containsExactly(false, true);
            lost = settled.generation();
        }
    }

    @Test
    void aHolderThatOpensItsIdAgainAfterARestoreIsToldOfNoLostBatchThatItIsWritten() {
        Scene scene = new Scene(1);
        write(scene, scene.world.promises.newWrite(0, ID, 0, 1), 0, 0);
        awaitDurable(scene);
        scene.lake.seals = _ -> false;
        WriteStatus lost = status(scene, opening(7)).value();
        restart(scene, () -> scene.controller.restore(5_000));
        WriteStatus again = status(scene, opening(7)).value();
        for (int sequence = 1; sequence < 40; sequence++) {
            write(scene, scene.world.promises.newWrite(0, ID, sequence, 1), again.generation(), again.incarnation());
        }

        var asked = new StatusRequest(TABLE, ID, 1, lost.generation(), 7, lost.incarnation(), null, 700);
        var retry = write(scene, scene.world.promises.newWrite(0, ID, 1, 1), lost.generation(), lost.incarnation());

        assertThat(List.of(status(scene, asked).value().written(), retry.is(ErrorCode.FENCED)))
                .as("written, and fenced")
                .containsExactly(false, true);
    }

    @Test
    void aSecondClusterFromOneCopyOfTheStoreTakesNoAttemptOfTheFirstAndCallsNoneWritten() {
        Scene scene = new Scene(1);
        write(scene, scene.world.promises.newWrite(0, ID, 0, 1), 0, 0);
        awaitDurable(scene);
        scene.lake.seals = _ -> false;
        restart(scene, () -> scene.controller.restore(5_000));
        WriteStatus first = status(scene, opening(7)).value();
        restart(scene, () -> {
            scene.world.nodes.forEach(node -> node.disk.wipe());
            scene.controller.restoreAgain(10_000);
        });
        WriteStatus second = status(scene, opening(8)).value();
        assertThat(second.generation()).isEqualTo(first.generation());

        Reply<WriteAck> late =
                write(scene, scene.world.promises.newWrite(0, ID, 1, 1), first.generation(), first.incarnation());
        assertThat(late.is(ErrorCode.FENCED)).isTrue();
        write(scene, scene.world.promises.newWrite(0, ID, 1, 1), second.generation(), second.incarnation());

        for (int restores = 0; restores < 2; restores++) {
            assertThat(status(
                                    scene,
                                    new StatusRequest(
                                            TABLE, ID, 1, first.generation(), 7, first.incarnation(), null, 700))
                            .value()
                            .written())
                    .isFalse();
            assertThat(status(
                                    scene,
                                    new StatusRequest(
                                            TABLE, ID, 1, second.generation(), 9, second.incarnation(), null, 700))
                            .value()
                            .written())
                    .as("its writer has restarted, and drawn another holder")
                    .isTrue();
            scene.lake.seals = _ -> true;
            restore(scene, 3 + restores);
        }
    }

    @ParameterizedTest
    @CsvSource({"0", "1"})
    void aBatchThatAHolderInheritedStaysWrittenAfterARestore(int generation) {
        Scene scene = new Scene(1);
        write(scene, scene.world.promises.newWrite(0, ID, 0, 1), generation, 0);
        for (int restores = 1; restores <= 2; restores++) {
            var taking = new StatusRequest(TABLE, ID, StatusRequest.UNUSED_SEQUENCE, restores, restores, 0, null, 700);
            WriteStatus held = status(scene, taking).value();
            var asked = new StatusRequest(TABLE, ID, 0, held.generation(), restores, held.incarnation(), null, 700);
            assertThat(status(scene, asked).value().written()).isTrue();

            restore(scene, restores);

            assertThat(status(scene, asked).problem()).isNull();
            assertThat(status(scene, asked).value().written()).isTrue();
        }
    }

    @Test
    void aBatchFromBeforeAnotherClustersRestoreIsNotThatOfItsHolder() {
        Scene scene = new Scene(1);
        write(
                scene,
                scene.world.promises.newWrite(0, ID, 0, 1),
                status(scene, opening(7)).value().generation(),
                0);
        restore(scene, 1);
        long ofAnotherHistory = status(scene, opening(8)).value().incarnation() ^ (1L << 40);

        var reply = status(scene, new StatusRequest(TABLE, ID, 0, 1, 9, ofAnotherHistory, null, 700));

        assertThat(reply.problem()).isNull();
        assertThat(reply.value().written()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"false, true", "true, false", "true, true"})
    void aFenceKeepsItsLevelInAnOutage(boolean failsOver, boolean writesAgain) {
        for (Level level : List.of(Level.DURABLE, Level.REPLICATED)) {
            Scene scene = new Scene(1);
            scene.lake.seals = _ -> level == Level.DURABLE;
            status(scene, 0, 0);
            writeAsAnother(scene, 0);
            scene.scheduler.runFor(5_000);
            scene.lake.seals = _ -> false;
            writeAsAnother(scene, 1);
            if (failsOver) {
                scene.controller.elect(0, "n1");
                scene.settle();
            }
            if (writesAgain) {
                write(scene, scene.world.promises.newWrite(0, ID, 0, 1), 1, 0);
            }

            var asked = new StatusRequest(TABLE, ID, 0, 0, 700).at(Level.DURABLE);
            assertThat(status(scene, asked).value().level()).isEqualTo(level);
        }
    }

    private static void writeAsAnother(Scene scene, long sequence) {
        Write write = scene.world.promises.newWrite(0, "q", sequence, 1);
        Reply<WriteAck> reply = scene.ask(
                listener -> scene.requests.write(scene.world.leader(0), write, 0, Level.REPLICATED, listener));
        assertThat(reply.problem()).isNull();
    }

    @Test
    void whatAnEarlierReleaseDidNotStoreIsUnknownAndAllLaterBatchesAreSettled() {
        Scene scene = new Scene(1);
        for (int batch = 0; batch < 90; batch++) {
            write(scene, scene.world.promises.newWrite(0, ID, batch, 1), batch + 1, 0);
            if (batch == 7) {
                awaitDurable(scene);
                restart(scene, () -> {
                    scene.lake.forgetTenures();
                    scene.controller.restore(5_000);
                });
            }
        }

        assertThat(status(scene, 3, 1).problem().outcome()).isEqualTo(Outcome.UNKNOWN);
        assertThat(status(scene, 3, 8).value().written()).isTrue();
        assertThat(status(scene, 8, 8).value().written()).isFalse();
        assertThat(status(scene, 8, 9).value().written()).isTrue();
    }

    @Test
    void aMergedTenureIsSettledByTheRecordWhileTheLogHoldsIt() {
        Scene scene = new Scene(1);
        scene.lake.seals = _ -> false;
        List<Write> writes = IntStream.range(0, 50)
                .mapToObj(batch -> scene.world.promises.newWrite(0, ID, batch, 1))
                .toList();
        restart(scene, () -> scene.world.nodes.forEach(node -> takeOverWithoutArchiving(scene, node, writes)));

        for (int batch = 0; batch < writes.size(); batch++) {
            assertThat(status(scene, batch, batch).value().written()).isFalse();
            assertThat(status(scene, batch, batch + 1).value().written()).isTrue();
        }
    }

    /** Adds each write to a stopped node's log under a generation of its own, as release 0.4.0 did. */
    private static void takeOverWithoutArchiving(Scene scene, SimNode node, List<Write> writes) {
        Wal wal = new Wal(node.disk, scene.world.limits.segmentBytes(), new SplittableRandom(1));
        Replica replica = Replay.run(wal, new LogBacklog(1_000, new ProducerBudget(1_000, 4_096)), (_, _) -> {})
                .getFirst();
        for (Write write : writes) {
            var origin = new LogRecord.Origin(
                    ID,
                    write.sequence,
                    (int) write.sequence + 1,
                    BatchIdentity.of(write.batch).checksum());
            assertThat(replica.append(LogRecord.Kind.ROWS, replica.last().position() + 1, origin, write.batch.bytes()))
                    .isTrue();
        }
        wal.flush();
    }

    @Test
    void aDeposedLeaderNamesNoNextSequence() {
        Scene scene = new Scene(1);
        Write first = scene.world.promises.newWrite(0, ID, 0, 1);
        write(scene, first, 0, 0);
        scene.until(() -> scene.lake.durable(TABLE).getFirst().to().position() == first.position);
        scene.scheduler.runFor(1_000);
        status(scene, 1, 0);
        scene.world.isolate(scene.node(0));
        scene.controller.unreachable.add("n0");
        scene.scheduler.runFor(2_000);
        write(scene, scene.world.promises.newWrite(0, ID, 1, 1), 1, 0);

        Write late = scene.world.promises.newWrite(0, ID, 1, 1);
        Reply<WriteAck> reply =
                scene.ask(listener -> scene.requests.write(scene.node(0), late, 0, Level.REPLICATED, listener));

        assertThat(reply.is(ErrorCode.UNAVAILABLE)).isTrue();
        Reply<WriteStatus> status = scene.ask(listener -> scene.requests.status(scene.node(0), first, 0, listener));
        assertThat(status.is(ErrorCode.UNAVAILABLE)).isTrue();
    }

    static StatusRequest opening(int holder) {
        return new StatusRequest(TABLE, ID, StatusRequest.UNUSED_SEQUENCE, 0, holder, 0, null, 700);
    }

    static void awaitDurable(Scene scene) {
        long replicated = scene.world.leader(0).log().prove(TABLE).getFirst().replicated();
        scene.until(() -> scene.lake.durable(TABLE).getFirst().to().position() == replicated);
    }

    /** Loses every disk, but no row. */
    private static void restore(Scene scene, int number) {
        awaitDurable(scene);
        restart(scene, () -> scene.controller.restore(5_000 * number));
    }

    static void restart(Scene scene, Runnable meanwhile) {
        scene.world.nodes.forEach(SimNode::kill);
        scene.scheduler.runFor(1_000);
        meanwhile.run();
        scene.world.nodes.forEach(SimNode::start);
        scene.settle();
    }

    static Reply<WriteStatus> status(Scene scene, long sequence, int generation) {
        return status(scene, new StatusRequest(TABLE, ID, sequence, generation, 700));
    }

    static Reply<WriteStatus> status(Scene scene, StatusRequest request) {
        return scene.ask(listener -> scene.requests.status(scene.world.leader(0), request, listener));
    }

    static Reply<WriteAck> write(Scene scene, Write write, int generation, long incarnation) {
        WriteRequest request = new WriteRequest(
                TABLE, 0, ID, write.sequence, generation, incarnation, Level.REPLICATED, 700, write.batch);
        return scene.ask(
                (Listener<WriteAck> listener) -> scene.requests.write(scene.world.leader(0), write, request, listener));
    }

    private static final class Run {
        private final Scene scene = new Scene(1);
        private final Promises promises = scene.world.promises;
        private final SplittableRandom random;
        private final List<Holder> holders = new ArrayList<>();
        private final List<Write> writes = new ArrayList<>();
        private final List<Supplier<?>> delayed = new ArrayList<>();
        private final Map<List<Long>, Holder> generations = new HashMap<>();
        private int started;
        private int restores;

        Run(long seed) {
            random = new SplittableRandom(seed);
            IntStream.range(0, 2).forEach(_ -> holders.add(new Holder(++started)));
        }

        long play() {
            for (int step = 0; step < 200; step++) {
                int dice = random.nextInt(100);
                if (dice < 70) {
                    holders.get(random.nextInt(2)).act();
                } else if (dice < 84 && !delayed.isEmpty()) {
                    deliver(random.nextInt(delayed.size()));
                } else if (dice >= 84) {
                    disturb(dice - 84);
                }
            }
            while (!delayed.isEmpty()) {
                deliver(0);
            }
            return writes.stream().filter(write -> write.position != 0).count();
        }

        private void deliver(int index) {
            var _ = delayed.remove(index).get();
        }

        private void disturb(int kind) {
            switch (kind) {
                case 0, 1 -> scene.controller.elect(0, "n" + random.nextInt(3));
                case 2 -> restartAll(() -> {});
                case 3, 4 ->
                    restartAll(() -> {
                        promises.forgetAllBut(scene.lake.durable(TABLE));
                        scene.controller.restore(5_000 * ++restores);
                    });
                case 5, 6 -> scene.lake.seals = _ -> false;
                case 7, 8, 9 -> {
                    scene.lake.seals = _ -> true;
                    scene.scheduler.runFor(1_000);
                }
                default -> holders.set(random.nextInt(2), new Holder(++started));
            }
            scene.settle();
        }

        private void restartAll(Runnable meanwhile) {
            scene.lake.seals = _ -> false;
            scene.world.nodes.forEach(SimNode::kill);
            // The model's catalog does not refuse an earlier incarnation's seals, so those under way end first.
            scene.scheduler.runFor(1_000);
            meanwhile.run();
            scene.world.nodes.forEach(SimNode::start);
        }

        /** Null if the request or its reply is lost. Either way a copy of the request may arrive later. */
        private <T> Reply<T> send(Supplier<Reply<T>> request) {
            if (random.nextInt(3) == 0) {
                delayed.add(request);
            }
            Reply<T> reply = random.nextInt(4) == 0 ? null : request.get();
            return random.nextInt(5) == 0 ? null : reply;
        }

        /** Follows docs/http.md, and never gives up on an ID that it has lost. */
        private final class Holder {
            private final int number;
            private int generation;
            private long incarnation;
            private long next = -1;
            private Write open;

            Holder(int number) {
                this.number = number;
            }

            void act() {
                if (next < 0) {
                    take();
                } else if (open != null && random.nextBoolean()) {
                    settle();
                } else {
                    attempt();
                }
            }

            private void take() {
                WriteStatus status = ask(StatusRequest.UNUSED_SEQUENCE);
                if (status != null) {
                    adopt(status);
                }
                if (status != null && status.held()) {
                    writes.stream()
                            .filter(write -> write.position == 0)
                            .forEach(write -> promises.settledAsNotWritten(write, "an opening"));
                }
            }

            private void attempt() {
                if (open == null) {
                    open = promises.newWrite(0, ID, next, 1);
                    writes.add(open);
                }
                Write write = open;
                int sentGeneration = generation;
                long sentIncarnation = incarnation;
                Reply<WriteAck> reply = send(() -> write(scene, write, sentGeneration, sentIncarnation));
                if (reply != null && reply.problem() == null) {
                    open = null;
                    next++;
                }
            }

            private void settle() {
                WriteStatus status = ask(open.sequence);
                if (status == null) {
                    return;
                }
                if (status.written()) {
                    promises.settledAsWritten(
                            open, status.token().marks().getFirst().position());
                    next++;
                } else {
                    promises.settledAsNotWritten(open, "a status call");
                    if (status.held()) {
                        adopt(status);
                    }
                }
                open = null;
            }

            private WriteStatus ask(long sequence) {
                StatusRequest request =
                        new StatusRequest(TABLE, ID, sequence, generation, number, incarnation, null, 700);
                Reply<WriteStatus> reply = send(() -> status(scene, request));
                if (reply != null && reply.is(ErrorCode.FENCED)) {
                    throw new AssertionError("A status call did not settle: " + reply.problem());
                }
                return reply == null ? null : reply.value();
            }

            private void adopt(WriteStatus status) {
                generation = status.generation();
                incarnation = status.incarnation();
                if (status.held()) {
                    next = status.nextSequence();
                    assertThat(generations.computeIfAbsent(List.of(incarnation, (long) generation), _ -> this))
                            .as("the holder of generation %d", generation)
                            .isSameAs(this);
                }
            }
        }
    }
}
