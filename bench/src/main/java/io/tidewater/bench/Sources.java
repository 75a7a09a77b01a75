package io.tidewater.bench;

import io.tidewater.bench.rows.RowStream;
import io.tidewater.bench.workload.Shard;
import io.tidewater.bench.workload.StreamSpec;
import io.tidewater.client.ProducerOptions;
import io.tidewater.client.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Opens the producers of a table, each with its own connection. */
final class Sources {
    private static final int OPENED_AT_ONCE = 256;

    private Sources() {}

    static List<BatchSource> open(TableLoad load, Shard shard, @Nullable Duration giveUp, SplittableRandom random) {
        List<BatchSource> sources = new ArrayList<>();
        for (StreamSpec stream : load.spec().streams()) {
            RowStream rows = new RowStream(load.spec(), stream, shard, load.pool(), random.split());
            double[] rates = stream.producerRates();
            IntStream.range(0, stream.producers())
                    .boxed()
                    .gather(Gatherers.mapConcurrent(OPENED_AT_ONCE, number -> {
                        List<Outlet> outlets = openOutlets(load.table(), stream, shard, number, giveUp);
                        return new BatchSource(load, stream, rows, number, rates[number], outlets);
                    }))
                    .forEach(sources::add);
        }
        return sources;
    }

    private static List<Outlet> openOutlets(
            Table table, StreamSpec stream, Shard shard, int number, @Nullable Duration giveUp) {
        int overall = shard.index() * stream.producers() + number;
        int everyone = shard.count() * stream.producers();
        String name = stream.name() + "-" + overall;
        List<String> ids = stream.coverPartitions()
                ? IntStream.iterate(
                                overall,
                                slot -> slot == overall || slot < table.partitionCount(),
                                slot -> slot + everyone)
                        .mapToObj(slot -> idFor(table, name, slot % table.partitionCount()))
                        .toList()
                : List.of(name);
        return ids.stream()
                .map(id -> ProducerOptions.named(id).level(stream.level()).ownConnection(true))
                .map(options -> new Outlet(table, giveUp == null ? options : options.deliveryTimeout(giveUp)))
                .toList();
    }

    private static String idFor(Table table, String prefix, int partition) {
        for (int attempt = 0; ; attempt++) {
            String id = prefix + "-" + attempt;
            if (table.partitionOf(id) == partition) {
                return id;
            }
        }
    }
}
