package io.tidewater.bench;

import com.sun.management.UnixOperatingSystemMXBean;
import io.tidewater.bench.workload.Shard;
import io.tidewater.bench.workload.TableSpec;
import io.tidewater.bench.workload.Target;
import io.tidewater.bench.workload.Workload;
import io.tidewater.bench.workload.WorkloadFile;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code tidewater bench}, apart from the options that say where the cluster is. */
@Command(
        name = "bench",
        description = "Loads a running cluster, checks every answer, and ends with a line of JSON.",
        sortOptions = false)
public abstract class BenchCommand implements Callable<Integer> {
    /** For the connections that reads use. */
    private static final int SPARE_FILES = 100;

    @Spec
    private CommandSpec command;

    @Parameters(
            paramLabel = "WORKLOAD",
            description =
                    "halyard, halyard-burst, large, small, bulk, quiet, dashboard, corrections, corrections-backfill, gateways, wide, texts, panels, or a workload file.")
    private String workloadName;

    @Option(names = "--seconds", paramLabel = "S", description = "How long to measure. Default: the workload's.")
    private @Nullable Integer seconds;

    @Option(
            names = "--rate",
            paramLabel = "ROWS_PER_S",
            description = "The total rate, from the same producers. 0 is closed-loop. Default: the workload's.")
    private @Nullable Double rate;

    @Option(
            names = "--scale",
            paramLabel = "FACTOR",
            description = "Multiplies rates, producers, partitions and keys. 0.01 suits a laptop. Default: 1.")
    private double scale = 1;

    @Option(names = "--warmup", paramLabel = "S", description = "Seconds of load before measuring. Default: 0.")
    private int warmupSeconds;

    @Option(
            names = "--preload",
            paramLabel = "TABLE=ROWS",
            description = "First writes this many rows to a table, as fast as its view and index take them.")
    private Map<String, Long> preload = new LinkedHashMap<>();

    @Option(
            names = "--give-up",
            paramLabel = "S",
            description =
                    "Drops a batch that is not written within S seconds. The audit then requires it to be absent.")
    private @Nullable Integer giveUpSeconds;

    @Option(names = "--no-reads", description = "Leaves out the workload's reads. The audit still runs.")
    private boolean noReads;

    @Option(
            names = "--settle",
            description = "Also waits for the merges that the load leaves for later, and counts their CPU.")
    private boolean settle;

    @Option(names = "--drop", description = "Drops the run's tables after a sound audit.")
    private boolean drop;

    @Option(
            names = "--steered",
            description = "Takes commands from standard input, and ends the load when that ends. bench/scenes uses it.")
    private boolean steered;

    @Option(names = "--seed", paramLabel = "N", description = "Default: a fresh one.")
    private @Nullable Long seed;

    @Option(
            names = "--shard",
            paramLabel = "I/N",
            description = "Runs share I of N, from 1. Start all N with the same options and --seed.")
    private String shardText = "1/1";

    @Option(
            names = "--shared",
            description = "Others add rows of other keys and groups to the tables, which reads leave out.")
    private boolean shared;

    @Option(
            names = "--threads",
            paramLabel = "N",
            description = "Threads that make rows, and as many that send them. Default: ${DEFAULT-VALUE}.")
    private int threads = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 2, 4);

    /** Finds the cluster. */
    protected abstract Target target();

    @Override
    public Integer call() throws InterruptedException {
        Shard shard;
        Workload workload;
        try {
            shard = Shard.parse(shardText);
            shard = shared ? new Shard(shard.index(), shard.count(), true) : shard;
            verifyOptions(shard);
            workload = chooseWorkload(shard);
            verifyFileLimit(workload);
            List<String> names = workload.tables().stream().map(TableSpec::name).toList();
            require(names.containsAll(preload.keySet()), "--preload needs one of the tables " + names);
        } catch (IllegalArgumentException e) {
            throw new ParameterException(command.commandLine(), e.getMessage(), e);
        }
        PrintWriter out = command.commandLine().getOut();
        Consumer<String> log = line -> {
            out.println(line);
            out.flush();
        };
        long runSeed = seed != null ? seed : ThreadLocalRandom.current().nextLong(1_000_000_000);
        Duration giveUp = giveUpSeconds == null ? null : Duration.ofSeconds(giveUpSeconds);
        Report report;
        long warmupRows = 0;
        try (BenchRun run = new BenchRun(target(), workload, shard, runSeed, threads, giveUp, log)) {
            log.accept(describe(workload, runSeed));
            run.prepare();
            log.accept("Tables: "
                    + run.workload().tables().stream().map(TableSpec::name).toList());
            for (int index = 0; index < workload.tables().size(); index++) {
                run.preload(
                        index, preload.getOrDefault(workload.tables().get(index).name(), 0L) / shard.count());
            }
            if (warmupSeconds > 0) {
                warmupRows = run.load(warmupSeconds, isClosedLoop(), line -> log.accept("warm-up " + line))
                        .rows();
            }
            if (steered) {
                Steering steering = new Steering();
                run.steerBy(steering);
                Thread.ofPlatform()
                        .name("steering")
                        .daemon()
                        .start(() -> steering.obey(
                                new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8)), log));
            }
            report = new Report(
                    run.load(seconds != null ? seconds : workload.seconds(), isClosedLoop(), log),
                    settle ? run.settle() : null,
                    run.verdict());
            log.accept("Auditing.");
            run.audit();
            if (drop && report.isSound()) {
                run.dropTables();
            }
        }
        report.printTable(out);
        log.accept(report.toJson()
                .put("workload", workloadName)
                .put("scale", scale)
                .put("shard", shardText)
                .put("seed", runSeed)
                .put("warmup_rows", warmupRows)
                .toString());
        return report.isSound() ? 0 : 1;
    }

    private void verifyOptions(Shard shard) {
        require(seconds == null || seconds > 0, "--seconds must be positive");
        require(rate == null || (rate >= 0 && Double.isFinite(rate)), "--rate cannot be negative");
        require(scale > 0 && Double.isFinite(scale), "--scale must be positive");
        require(warmupSeconds >= 0, "--warmup cannot be negative");
        require(giveUpSeconds == null || giveUpSeconds > 0, "--give-up must be positive");
        require(giveUpSeconds == null || !isClosedLoop(), "--give-up cannot be used with --rate 0");
        require(preload.values().stream().allMatch(rows -> rows >= 0), "--preload cannot be negative");
        require(threads > 0, "--threads must be positive");
        require(shard.count() == 1 || seed != null, "--shard needs a --seed, the same for all shards");
        require(shard.count() == 1 || !drop, "--drop cannot be used with --shard");
    }

    private static void verifyFileLimit(Workload workload) {
        if (ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system) {
            long free = system.getMaxFileDescriptorCount() - system.getOpenFileDescriptorCount() - SPARE_FILES;
            require(
                    workload.connections() <= free,
                    "The producers need %s connections, and this process may open %s; raise 'ulimit -n', or use --scale or --shard"
                            .formatted(workload.connections(), free));
        }
    }

    private Workload chooseWorkload(Shard shard) {
        Workload workload = WorkloadFile.read(workloadName).scaled(scale);
        if (rate != null && !isClosedLoop()) {
            workload = workload.atRate(rate);
        }
        return (noReads ? workload.withoutReads() : workload).dividedBy(shard.count());
    }

    private boolean isClosedLoop() {
        return rate != null && rate == 0;
    }

    private String describe(Workload workload, long runSeed) {
        String pace =
                isClosedLoop() ? "closed-loop" : String.format(Locale.ROOT, "%,.0f rows/s", workload.rowsPerSecond());
        return String.format(
                Locale.ROOT, "%s with seed %s: %,d producers, %s.", workloadName, runSeed, workload.producers(), pace);
    }

    private static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new IllegalArgumentException(otherwise);
        }
    }
}
