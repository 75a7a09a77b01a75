package io.tidewater.bench.peak;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.bench.Steering;
import io.tidewater.bench.Timeline;
import io.tidewater.bench.workload.Target;
import io.tidewater.client.Query;
import io.tidewater.client.Row;
import io.tidewater.client.TidewaterClient;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The load of {@code bench/floods}: reads and writes that start at a steered rate, however many are still open. Its arguments are the
 * first ports of nodes on this machine. A rate's name is a way and a kind, such as {@code http_read}, and each figure's name has an
 * outcome after that: {@code answered}, {@code refused} with a hint, {@code failed} without one, {@code late}, {@code wrong}, or
 * {@code unsent} for lack of a connection or an idle writer.
 */
public final class FloodLoad {
    private static final int COLLECTORS_FOR_EACH_WAY = 200;

    /** For a refusal at the deadline to reach its caller. */
    private static final Duration GRACE = Duration.ofSeconds(1);

    private static final Duration PATIENCE = Duration.ofMinutes(2);

    private final Steering steering = new Steering();
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final List<Collector> collectors = IntStream.range(0, 3 * COLLECTORS_FOR_EACH_WAY)
            .mapToObj(Collector::new)
            .toList();
    private final Map<String, Integer> errorCounts = new ConcurrentHashMap<>();

    private FloodLoad() {}

    public static void main(String[] ports) {
        List<Balancer.Node> nodes = Stream.of(ports)
                .map(port -> new Balancer.Node(Integer.parseInt(port)))
                .toList();
        Target target =
                new Target(nodes.stream().map(Balancer.Node::nativeAddress).toList(), null, false, null, null);
        try (TidewaterClient client =
                target.newClient().timeout(FloodPort.TIMEOUT).build()) {
            new FloodLoad().run(client, target, nodes);
        }
    }

    private void run(TidewaterClient client, Target target, List<Balancer.Node> nodes) {
        Balancer balancer = new Balancer(nodes, () -> (int) steering.rateOf("nodes", nodes.size()));
        client.query(Query.of("""
                CREATE TABLE flood (meter BIGINT NOT NULL, ts TIMESTAMP NOT NULL, collector INTEGER, wh BIGINT)
                WITH (partitions = 24, time = 'ts', key = 'meter')""").timeout(PATIENCE));
        client.query(Query.of("""
                CREATE MATERIALIZED VIEW flood_minutes AS
                SELECT date_trunc('minute', ts) AS minute, collector, sum(wh) AS wh, count(*) AS n FROM flood GROUP BY 1, 2""").timeout(PATIENCE));
        start("native", new FloodPort.Native(client), 0);
        start("http", new FloodPort.Http(target, balancer), 1);
        start("postgres", new FloodPort.Postgres(target, balancer), 2);
        IO.println("started");
        steering.obey(new BufferedReader(new InputStreamReader(System.in, UTF_8)), IO::println);
        threads.close();
        errorCounts.forEach((error, count) -> IO.println(count + " times: " + error));
        IO.println("wrong totals " + countWrongTotals(client));
    }

    private void start(String way, FloodPort port, int third) {
        Queue<Collector> idle = new ConcurrentLinkedQueue<>(
                collectors.subList(third * COLLECTORS_FOR_EACH_WAY, (third + 1) * COLLECTORS_FOR_EACH_WAY));
        repeat(way + "_read", port, () -> read(port));
        repeat(way + "_write", port, () -> write(port, idle));
    }

    private void repeat(String name, FloodPort port, Callable<Boolean> call) {
        var _ = threads.submit(() -> {
            for (long due = Timeline.now(); !steering.whenEnded().isDone(); ) {
                long dueNanos = due;
                threads.execute(() -> judge(name, port, call, dueNanos));
                due += (long) (Timeline.SECOND_NANOS / steering.rateOf(name, 1));
                Timeline.sleepUntil(due);
            }
            return name;
        });
    }

    private void judge(String name, FloodPort port, Callable<Boolean> call, long dueNanos) {
        long beganNanos = Timeline.now();
        String outcome;
        Exception failure = null;
        try {
            outcome = call.call() ? "answered" : "wrong";
        } catch (RejectedExecutionException _) {
            outcome = "unsent";
        } catch (Exception e) {
            outcome = port.isRefusal(e) ? "refused" : "failed";
            failure = e;
        }
        long tookNanos = Timeline.now() - beganNanos;
        if (tookNanos > FloodPort.TIMEOUT.plus(GRACE).toNanos() && !outcome.equals("wrong")) {
            outcome = "late";
        }
        steering.record(name + "_" + outcome, dueNanos, Timeline.now() - dueNanos, false);
        if (failure != null || outcome.equals("late")) {
            note("%s %s: %s".formatted(name, outcome, failure == null ? "answered" : failure));
        }
    }

    /** Prints the first of its kind in each minute. */
    private void note(String error) {
        String line = error.replace('\n', ' ');
        String kind = line.replaceAll("\\d+", "N").replaceAll("( \\(nor|\\. Waiting).*", "");
        LocalTime now = LocalTime.now(ZoneOffset.UTC);
        if (errorCounts.merge(now.truncatedTo(ChronoUnit.MINUTES) + " " + kind, 1, Integer::sum) == 1) {
            System.err.println("    " + now + " " + line);
        }
    }

    /** INSERTs go to any partition, so a cut may have one without the one before. Their rows are only checked at the end. */
    private boolean read(FloodPort port) throws Exception {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        Collector collector = collectors.get(random.nextInt(2 * COLLECTORS_FOR_EACH_WAY));
        int percent = random.nextInt(100);
        PeakRead read = percent < 70
                ? collector.lookup(random.nextInt(Collector.METERS))
                : percent < 98 ? collector.view() : collector.rollup();
        Answer answer = port.ask(read);
        boolean isRight = read.isRight().test(answer);
        if (!isRight) {
            IO.println("Wrong answer: %s with %s gave %s".formatted(read.sql(), read.params(), answer));
        }
        return isRight;
    }

    private static boolean write(FloodPort port, Queue<Collector> idle) throws Exception {
        Collector collector = idle.poll();
        if (collector == null) {
            throw new RejectedExecutionException();
        }
        try {
            collector.noteWritten(port.write(collector));
        } catch (Exception e) {
            if (!(port instanceof FloodPort.Postgres) || port.isRefusal(e) || e instanceof RejectedExecutionException) {
                idle.add(collector);
            }
            throw e;
        }
        idle.add(collector);
        return true;
    }

    private long countWrongTotals(TidewaterClient client) {
        Map<Long, Answer> totals = new HashMap<>();
        for (Row row : client.query(Query.of("SELECT collector, sum(wh), count(*) FROM flood GROUP BY 1")
                .timeout(PATIENCE))) {
            totals.put(row.getLong(0), Answer.EMPTY.plusRow(row.getLong(1), row.getLong(2)));
        }
        return collectors.stream()
                .filter(each -> !each.view().isRight().test(totals.getOrDefault((long) each.id(), Answer.EMPTY)))
                .count();
    }
}
