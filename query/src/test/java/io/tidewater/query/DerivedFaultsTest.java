package io.tidewater.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.table.ViewDefinition;
import io.tidewater.spi.testing.MemoryObjectStore;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Every view equals its definition recomputed, and every search equals a test of each row, at any cut and whatever has
 * gone wrong. A seed fixes the rows and the faults, though not the threads. {@code -Dseeds=N} runs more.
 */
class DerivedFaultsTest {
    private static final List<ViewDefinition> VIEWS =
            List.of(Readings.PER_MINUTE, Readings.PER_FEEDER, Readings.TOTAL, Readings.NOTHING);
    private static final List<ColumnFilter> SOME_FEEDERS_LATELY = List.of(
            new ColumnFilter(3, Readings.NOW_MICROS - TimeUnit.MINUTES.toMicros(30), null, List.of()),
            new ColumnFilter(4, null, null, List.of(5L, 2L)));
    private static final int STEPS = 400;
    private static final int STEPS_BETWEEN_RESTORES = 60;

    private final List<Cut> cuts = new ArrayList<>();
    private Random random;
    private StageCluster cluster;
    private TableModel table;

    /** Applies every fifth conditional PUT without saying so. */
    private static final class ForgetfulStore extends MemoryObjectStore {
        private final AtomicLong puts = new AtomicLong();

        @Override
        public synchronized Optional<String> putIf(String key, byte[] bytes, String etag, Deadline deadline) {
            return super.putIf(key, bytes, etag, deadline).filter(_ -> puts.incrementAndGet() % 5 != 0);
        }
    }

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("seeds", 2));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    @Execution(ExecutionMode.CONCURRENT)
    void answersAreExactThroughFaults(long seed, @TempDir Path directory) {
        random = new Random(seed);
        long retentionMillis = seed % 2 == 0 ? Duration.ofDays(20).toMillis() : 0;
        var definition = Readings.table(1, retentionMillis, VIEWS, List.of(Readings.INDEX));
        try (StageCluster started =
                new StageCluster(directory, definition, new ForgetfulStore(), Map.of("view.fold_interval", "3s"))) {
            cluster = started;
            table = cluster.table;
            for (int step = 0; step < STEPS; step++) {
                table.write(
                        random.nextInt(definition.partitionCount()),
                        Readings.randomBatch(random, 1 + random.nextInt(40)));
                cuts.add(table.cut());
                disturb(step);
                check(randomCut());
            }
            heal();
            VIEWS.forEach(view -> cluster.awaitCaughtUp(view.id()));
            cluster.awaitCaughtUp(Readings.INDEX.id());
            for (ViewDefinition view : VIEWS) {
                assertThat(Readings.read(cluster, "n1", view, table.cut()))
                        .isEqualTo(Readings.recompute(cluster, view, table.cut(), "true"));
            }
            assertThat(cluster.objects()).anyMatch(key -> key.endsWith(".piece"));
        }
    }

    private void disturb(int step) {
        int draw = random.nextInt(100);
        if (step % STEPS_BETWEEN_RESTORES == STEPS_BETWEEN_RESTORES - 1) {
            restore();
        } else if (draw < 20) {
            table.seal();
        } else if (draw < 24) {
            table.move(random.nextInt(table.definition().partitionCount()), pick(cluster.running()));
        } else if (draw < 26) {
            cluster.store.setDown(true);
        } else if (draw < 28 && cluster.running().size() > 1) {
            crash();
        } else if (draw < 36) {
            heal();
        } else if (draw < 39 && table.definition().retentionMillis() > 0) {
            long ageSeconds = (long) (30 * 86_400 * Math.pow(1 - (double) step / STEPS, 3)) + random.nextInt(600);
            table.setFloor(Readings.NOW_MICROS - ageSeconds * 1_000_000);
        }
    }

    /** Every disk is lost just after the stages have taken in rows that are not durable. */
    private void restore() {
        heal();
        cluster.awaitCaughtUp(Readings.TOTAL.id());
        VIEWS.forEach(_ -> check(table.cut()));
        cluster.running().forEach(cluster::kill);
        table.restore();
        cuts.clear();
        cuts.add(table.cut());
        heal();
    }

    private void crash() {
        String victim = pick(cluster.running());
        cluster.kill(victim);
        check(table.cut());
        table.setMember(victim, Member.State.DOWN);
        for (int partition = 0; partition < table.definition().partitionCount(); partition++) {
            if (table.leader(partition).equals(victim)) {
                table.move(partition, pick(cluster.running()));
            }
        }
    }

    private void heal() {
        cluster.store.setDown(false);
        StageCluster.NODES.stream()
                .filter(id -> !cluster.running().contains(id))
                .forEach(cluster::start);
    }

    /** The newest, a watermark, or for each partition any earlier position, even one inside a batch. */
    private Cut randomCut() {
        Cut newest = table.cut();
        long[] positions = newest.positions().clone();
        switch (random.nextInt(4)) {
            case 0 -> {
                long[] watermarks = cluster.watermarks(pick(VIEWS).id());
                assertThat(newest.covers(watermarks))
                        .as("no watermark passes the replicated position")
                        .isTrue();
                Arrays.setAll(positions, partition -> Math.max(0, watermarks[partition]));
            }
            case 1 -> Arrays.setAll(positions, partition -> pick(cuts).position(partition) - random.nextInt(3));
            default -> {}
        }
        return newest.withPositions(positions);
    }

    private void check(Cut cut) {
        String node = pick(cluster.running());
        ViewDefinition view = pick(VIEWS);
        boolean isLookup = view.equals(Readings.PER_MINUTE) && table.cut().position(0) % 2 == 0;
        List<ColumnFilter> filters = isLookup ? SOME_FEEDERS_LATELY : List.of();
        String where = isLookup ? "feeder IN (2, 5) AND minute >= '2027-01-05 11:30'" : "true";
        assertThat(Readings.read(cluster, node, view, cut, filters, where))
                .as("%s where %s at %s", view.sql(), where, cut)
                .isEqualTo(Readings.recompute(cluster, view, cut, where));
        String search = pick(Readings.SEARCHES);
        assertThat(Readings.search(cluster, node, search, cut))
                .as("%s at %s", search, cut)
                .isEqualTo(Readings.testEveryRow(cluster, search, cut));
    }

    private <T> T pick(List<T> options) {
        return options.get(random.nextInt(options.size()));
    }
}
