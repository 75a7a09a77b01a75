package io.tidewater.server.write;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Counts the rows that each producer has lately written to the partitions that this node leads. Any thread may call. */
public final class ProducerRates {
    /** Rates cover the running period and the one before. */
    public static final long PERIOD_MILLIS = 10_000;

    /** Beyond so many in a period, a producer is named only if its batch outweighs the mean of those, and beyond twice as many not at all. */
    public static final int MAX_NAMED = 10_000;

    /** @param producer as the log names it, which is empty for writes without one. Null stands for all of a table's that are not named */
    public record Source(long tableId, @Nullable String producer, int partition) {
        public static Source othersOf(long tableId) {
            return new Source(tableId, null, -1);
        }
    }

    public record Rate(Source source, double rowsPerSecond) {}

    /** Takes the rows of a write once it is acknowledged. */
    public static final class Count {
        private final AtomicLong rows = new AtomicLong();
        private final LongAdder ofTable;
        private final LongAdder ofPeriod;

        private Count(LongAdder ofTable, LongAdder ofPeriod) {
            this.ofTable = ofTable;
            this.ofPeriod = ofPeriod;
        }

        public void add(int written) {
            rows.addAndGet(written);
            ofTable.add(written);
            ofPeriod.add(written);
        }
    }

    private record Period(long startNanos, Map<Source, Count> counts, LongAdder rows) {
        Period(long startNanos) {
            this(startNanos, new ConcurrentHashMap<>(), new LongAdder());
        }
    }

    private record Periods(Period before, Period running) {}

    private final LongFunction<LongAdder> tableCounters;
    private volatile Periods periods;

    public ProducerRates(LongFunction<LongAdder> tableCounters, long nowNanos) {
        this.tableCounters = tableCounters;
        periods = new Periods(new Period(nowNanos), new Period(nowNanos));
    }

    /** It is looked up before the write, so that the log's own thread need only add. */
    public Count countOf(Source source, int batchRows) {
        Period period = periods.running();
        Count known = period.counts().get(source);
        if (known != null) {
            return known;
        }
        int named = period.counts().size();
        boolean hasRoom = named < MAX_NAMED
                || (named < 2 * MAX_NAMED && batchRows > period.rows().sum() / named);
        return period.counts()
                .computeIfAbsent(
                        hasRoom ? source : Source.othersOf(source.tableId()),
                        _ -> new Count(tableCounters.apply(source.tableId()), period.rows()));
    }

    public void startPeriod(long nowNanos) {
        periods = new Periods(periods.running(), new Period(nowNanos));
    }

    /** The busiest of each table by name, and the rest of its rows as one. */
    public List<Rate> busiest(int perTable, long nowNanos) {
        Periods both = periods;
        double seconds = Math.max(1, (nowNanos - both.before().startNanos()) / 1e9);
        Map<Source, Long> rows = new HashMap<>();
        Stream.of(both.before(), both.running())
                .forEach(period ->
                        period.counts().forEach((source, count) -> rows.merge(source, count.rows.get(), Long::sum)));
        Map<Long, Integer> listed = new HashMap<>();
        Map<Source, Double> rates = new HashMap<>();
        rows.entrySet().stream()
                .filter(entry -> entry.getValue() > 0)
                .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                .forEach(entry -> {
                    Source source = entry.getKey();
                    boolean isListed =
                            source.producer() != null && listed.merge(source.tableId(), 1, Integer::sum) <= perTable;
                    rates.merge(
                            isListed ? source : Source.othersOf(source.tableId()),
                            entry.getValue() / seconds,
                            Double::sum);
                });
        List<Rate> found = new ArrayList<>();
        rates.forEach((source, rate) -> found.add(new Rate(source, rate)));
        return found;
    }
}
