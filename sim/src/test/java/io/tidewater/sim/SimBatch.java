package io.tidewater.sim;

import static io.tidewater.log.sim.World.TABLE;

import io.tidewater.core.Cut;
import io.tidewater.core.Floors;
import io.tidewater.lake.format.Root;
import io.tidewater.lake.testing.Row;
import io.tidewater.log.protocol.LogNode;
import io.tidewater.log.sim.Requests;
import io.tidewater.log.sim.Scheduler;
import io.tidewater.log.sim.SimNode;
import io.tidewater.log.sim.World;
import io.tidewater.scan.batch.BatchProgress;
import io.tidewater.scan.batch.BatchProgress.Read;
import io.tidewater.scan.batch.BatchProgress.Round;
import io.tidewater.scan.batch.BatchProtocol.Response;
import io.tidewater.scan.batch.BatchProtocol.Result;
import io.tidewater.scan.batch.BatchProtocol.Rows;
import io.tidewater.scan.batch.BatchProtocol.Skipped;
import io.tidewater.scan.batch.BatchProtocol.Task;
import io.tidewater.scan.batch.BatchProtocol.Work;
import io.tidewater.scan.task.ReplicaSelector;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.PartitionsByLeader;
import io.tidewater.spi.lake.DataFile;
import io.tidewater.spi.stage.ProvedPositions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Runs one read through the rounds of the real {@link BatchProgress}, from whichever version and placement its coordinator has heard of.
 * Any node may be taken for late, and abandoned while its response is on its way.
 */
final class SimBatch {
    private static final int MAX_ROUNDS = 6;

    private final World world;
    private final Scheduler scheduler;
    private final CommittedLake lake;
    private final SimNode coordinator;
    private final Root version;
    private final BatchProgress<DataFile> progress;
    private final Read<DataFile> read;
    private final Consumer<Consumer<Cut>> chooseCut;
    private final BiConsumer<Cut, List<Row>> answered;
    private final Runnable declined;
    private final List<Row> rows = new ArrayList<>();
    private int rounds;

    SimBatch(
            World world,
            SimNode coordinator,
            Root version,
            Consumer<Consumer<Cut>> chooseCut,
            BiConsumer<Cut, List<Row>> answered,
            Runnable declined) {
        this.world = world;
        this.scheduler = world.scheduler;
        this.lake = (CommittedLake) world.lake;
        this.coordinator = coordinator;
        this.version = version;
        this.chooseCut = chooseCut;
        this.answered = answered;
        this.declined = declined;
        this.progress = new BatchProgress<>(
                new Cut(TABLE, new long[0], 1, Floors.NONE), version.boundary(), version.boundary().length);
        this.read = progress.add(lake.files(version, null));
    }

    void start(ClusterState state) {
        lake.pins.add(version);
        if (scheduler.chance(0.1)) {
            advance();
        } else {
            send(state, new PartitionsByLeader().of(state.table(TABLE).assignments()));
        }
    }

    private void advance() {
        Cut cut = progress.cut();
        ClusterState state = ((LinkedController) world.control).stateOn(coordinator);
        if (read.isDeclined() || rounds == MAX_ROUNDS || state == null) {
            end(declined);
        } else if (cut == null) {
            chooseCut.accept(chosen -> {
                progress.completeCut(chosen);
                advance();
            });
        } else if (read.hasAllSplits() && (read.unread().isEmpty() || read.hotAttempts() >= scheduler.between(0, 2))) {
            end(new SimScan(world, coordinator, cut, read.unread(), rest -> {
                rows.addAll(rest);
                answered.accept(cut, rows);
            })::start);
        } else {
            send(state, Map.of());
        }
    }

    private void send(ClusterState state, Map<String, int[]> leaders) {
        rounds++;
        Set<String> late =
                scheduler.chance(0.5) ? Set.of(scheduler.oneOf(world.nodes).id()) : Set.of();
        Round<DataFile> round = progress.beginRound(
                List.of(read),
                leaders,
                hot -> ReplicaSelector.assign(hot, state.table(TABLE).assignments(), state.members(), late, 0),
                files -> files.stream()
                        .collect(Collectors.groupingBy(
                                _ -> scheduler.oneOf(world.nodes).id())));
        if (round.tasks().isEmpty()) {
            advance();
        }
        round.tasks().forEach((node, task) -> {
            ask(round, node, this::prove, proof -> read(round, node, proof.atLeast(task.partitions(), task.after())));
            if (scheduler.chance(0.1)) {
                scheduler.after(scheduler.between(0, 3), () -> abandon(round, node));
            }
        });
    }

    private ProvedPositions prove(LogNode log) {
        long[] positions = new long[world.partitions];
        Arrays.fill(positions, ProvedPositions.UNPROVED);
        log.prove(TABLE).forEach(led -> positions[led.partition()] = led.replicated());
        return new ProvedPositions(positions, 1);
    }

    /** Sometimes so late that the rows have been trimmed. */
    private void read(Round<DataFile> round, String node, long[] proved) {
        Task<DataFile> task = round.tasks().get(node);
        Work<DataFile> work = task.work().getFirst().plus(task.rangesUpTo(proved));
        Consumer<SimScan.HotPart> respond = hot -> {
            boolean lacksFile = !work.splits().isEmpty() && (round.fetches() ? lake.isDown() : scheduler.chance(0.1));
            Result result = lacksFile
                    ? Skipped.DEFERRED
                    : new Rows(List.of(), work.hot().minus(hot.covered()));
            if (progress.take(round, node, new Response(1, proved, List.of(result)))) {
                if (!lacksFile) {
                    rows.addAll(hot.rows());
                    work.splits().forEach(file -> rows.addAll(lake.table.read(file.key())));
                }
                advanceIfLast(round);
            }
        };
        scheduler.after(
                scheduler.chance(0.1) ? scheduler.between(1, 1_500) : 0,
                () -> ask(round, node, log -> SimScan.HotPart.of(log, work.hot(), lake), respond));
    }

    private <T> void ask(Round<DataFile> round, String node, Function<LogNode, T> question, Consumer<T> then) {
        new Requests(world).ask(world.node(node), question, reply -> {
            if (reply.problem() == null) {
                then.accept(reply.value());
            } else {
                abandon(round, node);
            }
        });
    }

    private void abandon(Round<DataFile> round, String node) {
        if (progress.abandon(round, node)) {
            advanceIfLast(round);
        }
    }

    private void advanceIfLast(Round<DataFile> round) {
        if (round.awaited().isEmpty()) {
            advance();
        }
    }

    private void end(Runnable then) {
        lake.pins.remove(version);
        then.run();
    }
}
