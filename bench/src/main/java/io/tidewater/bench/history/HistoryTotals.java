package io.tidewater.bench.history;

import io.tidewater.bench.history.Readings.Reading;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** A count and a sum by group over the whole table, both as SQL and as the Java that works out its answer. */
record HistoryTotals(
        String name,
        String sql,
        Predicate<Reading> filter,
        ToIntFunction<Reading> group,
        ToLongFunction<Reading> value) {
    record Total(long count, long sum) {
        Total plus(Total other) {
            return new Total(count + other.count, sum + other.sum);
        }
    }

    /** None is a plain rollup, whose result for each file a node would keep: every run has to read every row. */
    static final List<HistoryTotals> ALL = List.of(
            new HistoryTotals(
                    "by_feeder",
                    "SELECT feeder_id, count(*), sum(energy_wh * energy_wh)::BIGINT FROM %s WHERE energy_wh %% 7 <> 0 GROUP BY 1",
                    reading -> reading.energyWh() % 7 != 0,
                    Reading::feeder,
                    reading -> reading.energyWh() * reading.energyWh()),
            new HistoryTotals(
                    "by_hour",
                    "SELECT hour(ts), count(*), sum(energy_wh)::BIGINT FROM %s WHERE voltage > 235.05 GROUP BY 1",
                    reading -> reading.decivolts() > 2_350,
                    reading -> reading.hour() % Readings.HOURS_PER_DAY,
                    Reading::energyWh),
            new HistoryTotals(
                    "by_meter",
                    "SELECT meter_id, count(*), sum(energy_wh - quality)::BIGINT FROM %s GROUP BY 1",
                    _ -> true,
                    Reading::meter,
                    reading -> reading.energyWh() - reading.quality()));

    Map<Long, Total> expected(Readings readings) {
        int parts = Runtime.getRuntime().availableProcessors();
        Map<Long, Total> totals = new HashMap<>();
        IntStream.range(0, parts)
                .parallel()
                .mapToObj(part -> expected(readings, part, parts))
                .forEachOrdered(part -> part.forEach((key, total) -> totals.merge(key, total, Total::plus)));
        return totals;
    }

    private Map<Long, Total> expected(Readings readings, int part, int parts) {
        long[] counts = new long[Math.max(readings.meters(), Readings.HOURS_PER_DAY)];
        long[] sums = new long[counts.length];
        for (int meter = part; meter < readings.meters(); meter += parts) {
            for (int hour = 0; hour < readings.hours(); hour++) {
                Reading reading = readings.at(meter, hour);
                if (filter.test(reading)) {
                    int key = group.applyAsInt(reading);
                    counts[key]++;
                    sums[key] += value.applyAsLong(reading);
                }
            }
        }
        Map<Long, Total> totals = new HashMap<>();
        for (int key = 0; key < counts.length; key++) {
            if (counts[key] > 0) {
                totals.put((long) key, new Total(counts[key], sums[key]));
            }
        }
        return totals;
    }
}
