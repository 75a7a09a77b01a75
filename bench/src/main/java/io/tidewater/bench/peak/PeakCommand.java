package io.tidewater.bench.peak;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidewater.bench.LatencyRecorder;
import io.tidewater.bench.ServerUsage;
import io.tidewater.bench.rows.Zipf;
import io.tidewater.bench.workload.Target;
import io.tidewater.client.Row;
import io.tidewater.client.TidewaterClient;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code tidewater bench-reads}, apart from the options that say where the cluster is. */
@Command(
        description = "Find the peak rate and the cost of short reads, beside steady writes. Every answer is checked.",
        sortOptions = false)
public abstract class PeakCommand implements Callable<Integer> {
    private static final double SKEW = 0.5;

    private enum Kind {
        LOOKUP,
        VIEW
    }

    private enum Way {
        NATIVE,
        NATIVE_APART,
        LITERAL,
        HTTP,
        POSTGRES,
        POSTGRES_UNNAMED,
        POSTGRES_SIMPLE,
        POSTGRES_NO_TOKEN
    }

    @Spec
    private CommandSpec command;

    @Parameters(
            paramLabel = "WAY",
            arity = "1..*",
            description =
                    "Any of native, native_apart (a client for each reader), literal, http, postgres, postgres_unnamed, postgres_simple and postgres_no_token, run in turn.")
    private List<Way> ways = List.of();

    @Option(names = "--read", paramLabel = "KIND", split = ",", description = "lookup, the default, or view, or both.")
    private List<Kind> kinds = List.of(Kind.LOOKUP);

    @Option(names = "--readers", paramLabel = "N", description = "Reads in flight. Default: ${DEFAULT-VALUE}.")
    private int readers = 512;

    @Option(names = "--seconds", paramLabel = "S", description = "Measured for each way. Default: ${DEFAULT-VALUE}.")
    private int seconds = 10;

    @Option(names = "--warmup", paramLabel = "S", description = "Before each way. Default: ${DEFAULT-VALUE}.")
    private int warmupSeconds = 15;

    @Option(
            names = "--producers",
            paramLabel = "N",
            description = "Each has a partition, 1,000 keys and 250 rows a second. Default: ${DEFAULT-VALUE}.")
    private int producers = 240;

    @Option(names = "--threads", paramLabel = "N", description = "Of the Java client. Default: ${DEFAULT-VALUE}.")
    private int threads = 2;

    @Option(
            names = "--postgres",
            paramLabel = "HOST:PORT",
            split = ",",
            description = "Default: the port after each node's native one.")
    private List<String> postgres = List.of();

    private final String table =
            "peak_" + Long.toString(ThreadLocalRandom.current().nextLong(1L << 40), 36);

    /** Finds the cluster. */
    protected abstract Target target();

    @Override
    public Integer call() throws InterruptedException {
        if (Math.min(Math.min(readers, seconds), Math.min(producers, threads)) < 1 || warmupSeconds < 0) {
            throw new ParameterException(command.commandLine(), "Counts and times must be positive");
        }
        Target target = target();
        boolean sound = true;
        try (TidewaterClient client = target.newClient().threads(threads).build();
                Writes writes = new Writes(client, table, producers)) {
            ServerUsage usage = new ServerUsage(client);
            Thread.sleep(Duration.ofSeconds(warmupSeconds));
            double writeCores = coresWhileMeasuring(usage);
            for (Kind kind : kinds) {
                for (Way way : ways) {
                    Phase phase =
                            new Phase(opener(way, target, client), reads(kind, way, writes.gateways()), this::log);
                    ObjectNode line = JsonNodeFactory.instance
                            .objectNode()
                            .put("read", label(kind))
                            .put("way", label(way));
                    try (phase) {
                        measure(phase, usage, writeCores, line);
                    }
                    log(line.put("wrong", phase.wrong())
                            .put("failed", phase.failed())
                            .toString());
                    sound &= phase.wrong() + phase.failed() == 0;
                }
            }
        }
        return sound ? 0 : 1;
    }

    /** A read's cost is the nodes' CPU time beyond what the writes took alone. */
    private void measure(Phase phase, ServerUsage usage, double writeCores, ObjectNode line)
            throws InterruptedException {
        phase.start(readers);
        Thread.sleep(Duration.ofSeconds(warmupSeconds));
        long startNanos = System.nanoTime();
        LatencyRecorder latency = phase.timeAfresh();
        double cores = coresWhileMeasuring(usage);
        phase.timeAfresh();
        double perSecond = latency.count() * 1e9 / (System.nanoTime() - startNanos);
        line.put("per_s", Math.round(perSecond))
                .put("p50_ms", latency.millisAt(50))
                .put("p99_ms", latency.millisAt(99))
                .put("cores", Math.round(cores * 100) / 100.0)
                .put("write_cores", Math.round(writeCores * 100) / 100.0)
                .put("cpu_us", Math.round((cores - writeCores) * 1e7 / Math.max(1, perSecond)) / 10.0);
    }

    private double coresWhileMeasuring(ServerUsage usage) throws InterruptedException {
        usage.sample();
        long startNanos = System.nanoTime();
        double before = usage.cpuSeconds();
        Thread.sleep(Duration.ofSeconds(seconds));
        usage.sample();
        return (usage.cpuSeconds() - before) * 1e9 / (System.nanoTime() - startNanos);
    }

    private Supplier<PeakRead> reads(Kind kind, Way way, List<Gateway> gateways) {
        Zipf anyGateway = new Zipf(gateways.size(), SKEW);
        Zipf anyMeter = new Zipf(Gateway.METERS, SKEW);
        String sql = kind == Kind.LOOKUP
                ? "SELECT ts, wh FROM %s WHERE meter = $1 AND ts >= $2".formatted(table)
                : "SELECT minute, wh, n FROM %s_minutes WHERE gateway = $1".formatted(table);
        return () -> {
            ThreadLocalRandom random = ThreadLocalRandom.current();
            Gateway gateway = gateways.get(anyGateway.next(random));
            PeakRead read = kind == Kind.LOOKUP
                    ? PeakRead.lookup(sql, gateway, anyMeter.next(random))
                    : PeakRead.ofView(sql, gateway);
            return way == Way.LITERAL ? read.withLiterals() : read;
        };
    }

    private Phase.Opener opener(Way way, Target target, TidewaterClient client) {
        List<Row> nodes = client.query("SELECT http, native FROM system.nodes WHERE caught_up")
                .toList();
        if (way == Way.NATIVE || way == Way.LITERAL) {
            return _ -> Asker.of(client, () -> {});
        }
        if (way == Way.NATIVE_APART) {
            return _ -> {
                TidewaterClient own = target.newClient().threads(1).build();
                return Asker.of(own, own::close);
            };
        }
        if (way == Way.HTTP) {
            return reader -> new HttpAsker(
                    target, String.valueOf(nodes.get(reader % nodes.size()).get("http")));
        }
        List<String> addresses = postgres.isEmpty()
                ? nodes.stream()
                        .map(node -> nextPort(String.valueOf(node.get("native"))))
                        .toList()
                : postgres;
        String options = switch (way) {
            case POSTGRES_UNNAMED -> "prepareThreshold=0";
            case POSTGRES_SIMPLE -> "preferQueryMode=simple";
            default -> "prepareThreshold=1";
        };
        return reader -> new PostgresAsker(
                target, addresses.get(reader % addresses.size()), options, way != Way.POSTGRES_NO_TOKEN);
    }

    private static String nextPort(String address) {
        int colon = address.lastIndexOf(':') + 1;
        return address.substring(0, colon) + (Integer.parseInt(address.substring(colon)) + 1);
    }

    private static String label(Enum<?> value) {
        return value.name().toLowerCase(Locale.ROOT);
    }

    private void log(String line) {
        PrintWriter out = command.commandLine().getOut();
        out.println(line);
        out.flush();
    }
}
