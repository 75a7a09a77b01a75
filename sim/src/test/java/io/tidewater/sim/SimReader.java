package io.tidewater.sim;

import static io.tidewater.log.sim.World.TABLE;

import io.tidewater.core.Cut;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Floors;
import io.tidewater.core.Level;
import io.tidewater.core.PositionRanges;
import io.tidewater.lake.format.Root;
import io.tidewater.lake.testing.Row;
import io.tidewater.log.sim.Promises.Invariant;
import io.tidewater.log.sim.Promises.Receipt;
import io.tidewater.log.sim.Requests;
import io.tidewater.log.sim.Scheduler;
import io.tidewater.log.sim.SimNode;
import io.tidewater.log.sim.World;
import io.tidewater.log.sim.Write;
import io.tidewater.spi.cluster.ClusterState;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * A client that asks one query after another, each on any node: with the token of a recent write, at an earlier cut, or
 * for the rows between two cuts. It never gives up, so every query must end once the faults do.
 */
final class SimReader {
    private static final int RECENT_RECEIPTS = 8;
    private static final int RETRY_MILLIS = 50;
    private static final int KEYED_ONE_IN = 8;

    private final World world;
    private final Scheduler scheduler;
    private final LinkedController controller;
    private final Requests requests;

    /** Every cut that any reader has been given, oldest first. */
    private final List<Cut> cuts;

    private SimNode coordinator;
    private int answeredQueries;

    SimReader(World world, List<Cut> cuts) {
        this.world = world;
        this.scheduler = world.scheduler;
        this.controller = (LinkedController) world.control;
        this.requests = new Requests(world);
        this.cuts = cuts;
        scheduler.after(scheduler.between(1, 100), this::query);
    }

    int answeredQueries() {
        return answeredQueries;
    }

    private void query() {
        coordinator = scheduler.oneOf(world.nodes);
        List<Receipt> receipts = world.promises.receipts();
        long[] floor = new long[world.partitions];
        cuts.forEach(cut -> Arrays.setAll(floor, partition -> Math.max(floor[partition], cut.position(partition))));
        if (!cuts.isEmpty() && scheduler.chance(0.2)) {
            scan(scheduler.oneOf(cuts));
        } else if (scheduler.chance(0.3)) {
            readInBatch(floor, receipts.isEmpty() ? null : receipts.getLast());
        } else if (receipts.isEmpty()) {
            chooseCut(floor, null);
        } else {
            awaitToken(
                    floor,
                    scheduler.oneOf(receipts.subList(Math.max(0, receipts.size() - RECENT_RECEIPTS), receipts.size())));
        }
    }

    /** Its cut must have the latest acknowledged row, though no token asks for that. */
    private void readInBatch(long[] floor, Receipt latest) {
        ClusterState state = controller.stateOn(coordinator);
        Root version = ((CommittedLake) world.lake).knownOn(coordinator);
        Receipt replicated = latest == null || latest.ack().level() == Level.ACCEPTED ? null : latest;
        Runnable generalPath = () -> chooseCut(floor, replicated);
        if (state == null || version == null) {
            generalPath.run();
            return;
        }
        new SimBatch(
                        world,
                        coordinator,
                        version,
                        chosen -> gatherCut(new long[world.partitions], 0, chosen),
                        (cut, rows) -> {
                            note(cut, floor, replicated);
                            check(PositionRanges.upTo(cut.positions()), rows);
                        },
                        generalPath)
                .start(state);
    }

    private void awaitToken(long[] floor, Receipt receipt) {
        Write write = receipt.write();
        long position = receipt.ack().position();
        SimNode leader = leader(write.partition);
        requests.await(leader, write.partition, position, reply -> {
            if (reply.problem() != null && reply.problem().code().isTransient()) {
                scheduler.after(RETRY_MILLIS, () -> awaitToken(floor, receipt));
                return;
            }
            boolean survived = reply.problem() == null;
            Invariant.ACKNOWLEDGED_ROWS_ARE_KEPT.require(
                    survived
                            || (reply.is(ErrorCode.POSITION_LOST)
                                    && receipt.ack().level() == Level.ACCEPTED),
                    () -> "The token of " + receipt + " got " + reply);
            world.promises.tokenResolved(write, position, survived);
            if (scheduler.chance(0.2)) {
                ((CommittedLake) world.lake).hurry(leader);
            }
            chooseCut(floor, survived ? receipt : null);
        });
    }

    /** No position may be below {@code floor}, which was known before the query. */
    private void chooseCut(long[] floor, Receipt token) {
        gatherCut(new long[world.partitions], 0, cut -> {
            note(cut, floor, token);
            scan(cut);
        });
    }

    /** Asks each partition's leader in turn. */
    private void gatherCut(long[] positions, int partition, Consumer<Cut> then) {
        if (partition < world.partitions) {
            requests.ask(
                    leader(partition),
                    log -> log.prove(TABLE).stream()
                            .filter(led -> led.partition() == partition)
                            .findAny(),
                    reply -> {
                        if (reply.problem() == null && reply.value().isPresent()) {
                            positions[partition] = reply.value().get().replicated();
                            gatherCut(positions, partition + 1, then);
                        } else {
                            scheduler.after(RETRY_MILLIS, () -> gatherCut(positions, partition, then));
                        }
                    });
            return;
        }
        then.accept(new Cut(TABLE, positions, 1, Floors.NONE));
    }

    private void note(Cut cut, long[] floor, Receipt token) {
        Invariant.WATERMARKS_NEVER_GO_BACK.require(
                cut.covers(floor), () -> cut + " came after " + Arrays.toString(floor));
        Invariant.TOKENS_NAME_THEIR_ROWS.require(
                token == null
                        || cut.position(token.write().partition) >= token.ack().position(),
                () -> cut + " lacks " + token);
        cuts.add(cut);
    }

    private void scan(Cut cut) {
        boolean whole = scheduler.chance(0.7);
        long[] after = whole
                ? new long[world.partitions]
                : cut.min(scheduler.oneOf(cuts).positions());
        PositionRanges ranges = PositionRanges.between(after, cut.positions());
        new SimScan(world, coordinator, cut, whole ? null : ranges, rows -> {
                    check(ranges, rows);
                    if (whole && answeredQueries % KEYED_ONE_IN == 0) {
                        KeyedReads.check(
                                world.promises,
                                cut,
                                cut.min(cuts.get(rows.size() % cuts.size()).positions()),
                                rows);
                    }
                })
                .start();
    }

    private void check(PositionRanges ranges, List<Row> rows) {
        Digest read = Digest.of(rows);
        Digest written = Digest.written(world.promises, ranges);
        Invariant.TOKENS_NAME_THEIR_ROWS.require(
                read.equals(written), () -> "A query of %s read %s of %s".formatted(ranges, read, written));
        answeredQueries++;
        scheduler.after(scheduler.between(1, 200), this::query);
    }

    /** By the coordinator's own state, which may be old. While it has none, any node is asked. */
    private SimNode leader(int partition) {
        ClusterState state = controller.stateOn(coordinator);
        return state == null
                ? scheduler.oneOf(world.nodes)
                : world.node(state.table(TABLE).leader(partition));
    }
}
