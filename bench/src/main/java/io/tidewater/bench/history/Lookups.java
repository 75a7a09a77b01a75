package io.tidewater.bench.history;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidewater.client.Row;
import io.tidewater.client.TidewaterClient;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads every row of one meter's month. No two months share a file, so on nodes whose caches were emptied, the first
 * lookup in a month finds nothing cached.
 */
final class Lookups {
    private static final int MONTH_HOURS = 31 * Readings.HOURS_PER_DAY;
    private static final int WARM_UP_LOOKUPS = 300;
    private static final int METERS_PER_MONTH = 5;

    private final TidewaterClient client;
    private final Readings readings;
    private final SplittableRandom random = new SplittableRandom();

    Lookups(TidewaterClient client, Readings readings) {
        this.client = client;
        this.readings = readings;
    }

    /** The first month is spent on having the nodes compile their code. */
    void run(ObjectNode result, Consumer<String> log) {
        Timings warmUp = new Timings("month_warm_up");
        for (int count = 0; count < WARM_UP_LOOKUPS; count++) {
            lookUp(random.nextInt(Math.min(readings.meters(), METERS_PER_MONTH)), 0, warmUp);
        }
        Timings first = new Timings("month_first");
        Timings other = new Timings("month_other_meter");
        Timings again = new Timings("month_again");
        for (int month = 1; month < readings.hours() / MONTH_HOURS; month++) {
            for (int count = 0; count < METERS_PER_MONTH; count++) {
                int meter = random.nextInt(readings.meters());
                lookUp(meter, month, count == 0 ? first : other);
                lookUp(meter, month, again);
            }
        }
        List.of(warmUp, first, other, again).forEach(timings -> log.accept(timings.addTo(result)));
    }

    private void lookUp(int meter, int month, Timings timings) {
        int from = month * MONTH_HOURS;
        List<List<@Nullable Object>> expected = IntStream.range(from, from + MONTH_HOURS)
                .mapToObj(hour -> readings.at(meter, hour))
                .map(reading -> List.<@Nullable Object>of(
                        Readings.timeOf(reading.hour()),
                        reading.feeder(),
                        reading.energyWh(),
                        reading.decivolts() / 10f,
                        reading.current(),
                        reading.quality()))
                .toList();
        String sql = """
                SELECT ts, feeder_id, energy_wh, voltage, current, quality FROM %s
                WHERE meter_id = $1 AND ts >= $2 AND ts < $3 ORDER BY ts""".formatted(readings.table());
        timings.time(
                () ->
                        client
                                .query(sql, meter, Readings.timeOf(from), Readings.timeOf(from + MONTH_HOURS))
                                .toList()
                                .stream()
                                .map(Row::values)
                                .toList(),
                expected);
    }
}
