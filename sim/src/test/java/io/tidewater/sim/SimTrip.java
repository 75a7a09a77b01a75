package io.tidewater.sim;

import static io.tidewater.log.sim.World.TABLE;

import io.tidewater.core.Cut;
import io.tidewater.core.Floors;
import io.tidewater.core.PositionRanges;
import io.tidewater.lake.format.Root;
import io.tidewater.lake.testing.Row;
import io.tidewater.log.protocol.LogNode;
import io.tidewater.log.sim.Requests;
import io.tidewater.log.sim.Scheduler;
import io.tidewater.log.sim.World;
import io.tidewater.scan.trip.Itinerary;
import io.tidewater.scan.trip.Leaders;
import io.tidewater.scan.trip.TripProtocol;
import io.tidewater.scan.trip.TripProtocol.Answer;
import io.tidewater.scan.trip.TripProtocol.Stop;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.lake.DataFile;
import io.tidewater.spi.log.HotRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/** Takes one read along the real {@link Itinerary}, from whichever version and placement its coordinator has heard of. */
final class SimTrip {
    private final World world;
    private final CommittedLake lake;
    private final Root version;
    private final Itinerary<DataFile> itinerary;
    private final BiConsumer<Cut, List<Row>> arrived;
    private final Runnable declined;
    private final List<Row> rows = new ArrayList<>();
    private boolean over;

    SimTrip(World world, ClusterState state, Root version, BiConsumer<Cut, List<Row>> arrived, Runnable declined) {
        this.world = world;
        this.lake = (CommittedLake) world.lake;
        this.version = version;
        this.arrived = arrived;
        this.declined = declined;
        Map<String, List<DataFile>> files = new TreeMap<>();
        for (DataFile file : lake.files(version, null)) {
            files.computeIfAbsent(world.scheduler.oneOf(world.nodes).id(), _ -> new ArrayList<>())
                    .add(file);
        }
        this.itinerary = new Itinerary<>(Leaders.of(state.table(TABLE)), 1, version.boundary(), List.of(files));
    }

    void start() {
        lake.pins.add(version);
        itinerary
                .stops()
                .forEach((node, stop) -> ask(node, this::proved, proved -> read(node, stop, stop.through(proved))));
    }

    private long[] proved(LogNode log) {
        long[] positions = new long[world.partitions];
        Arrays.fill(positions, TripProtocol.UNPROVED);
        log.prove(TABLE).forEach(led -> positions[led.partition()] = led.replicated());
        return positions;
    }

    /** Sometimes so late that the rows have been trimmed. */
    private void read(String node, Stop<DataFile> stop, long[] through) {
        Scheduler scheduler = world.scheduler;
        PositionRanges fresh = stop.fresh(through);
        Function<LogNode, Optional<List<Row>>> hot = log -> {
            try (HotRows pinned = log.reader().pin(TABLE, fresh, Long.MAX_VALUE)) {
                return Optional.of(lake.rowsOf(pinned))
                        .filter(_ -> pinned.covered().equals(fresh));
            }
        };
        scheduler.after(
                scheduler.chance(0.1) ? scheduler.between(1, 1_500) : 0,
                () -> ask(node, hot, found -> answer(node, stop, through, found)));
    }

    private void answer(String node, Stop<DataFile> stop, long[] through, Optional<List<Row>> hot) {
        boolean isWhole = hot.isPresent() && !lake.isDown();
        if (isWhole) {
            rows.addAll(hot.get());
            stop.stored().getFirst().forEach(file -> rows.addAll(lake.table.read(file.key())));
        }
        if (!itinerary.take(node, new Answer(1, through, Collections.singletonList(isWhole ? List.of() : null)))) {
            end(declined);
        } else if (itinerary.awaited().isEmpty()) {
            Cut cut = new Cut(TABLE, itinerary.positions(), 1, Floors.NONE);
            end(itinerary.rowsOf(0) == null ? declined : () -> arrived.accept(cut, rows));
        }
    }

    private <T> void ask(String node, Function<LogNode, T> question, Consumer<T> then) {
        new Requests(world).ask(world.node(node), question, reply -> {
            if (reply.problem() != null) {
                end(declined);
            } else if (!over) {
                then.accept(reply.value());
            }
        });
    }

    private void end(Runnable then) {
        if (!over) {
            over = true;
            lake.pins.remove(version);
            then.run();
        }
    }
}
