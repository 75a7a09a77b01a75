package io.tidewater.check;

import io.tidewater.check.fault.FaultKind;
import io.tidewater.check.history.KeyType;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The shape of a run. */
public final class CheckOptions {
    private static final int REPLICAS = 3;
    private static final int MAX_PRODUCERS = 10_000;
    private static final Map<String, String> TIGHT = Map.ofEntries(
            Map.entry("hot.max_bytes", "4MiB"),
            Map.entry("hot.window_bytes", "1MiB"),
            Map.entry("seal.interval", "1s"),
            Map.entry("compaction.fan_in", "3"),
            Map.entry("gc.grace", "1s"),
            Map.entry("gc.sweep_interval", "2s"),
            Map.entry("catalog.snapshot_retention", "10s"),
            Map.entry("view.save_interval", "1s"),
            Map.entry("view.delete_after", "2s"),
            Map.entry("cluster.replace_after", "3s"),
            Map.entry("cluster.snapshot_every", "20"),
            Map.entry("cache.max_bytes", "128MiB"));

    @Option(names = "--seconds", paramLabel = "S", description = "How long to go on starting faults. Default: 120")
    int seconds = 120;

    @Option(
            names = "--until",
            paramLabel = "WHAT",
            split = ",",
            description = "After the faults, go on until each of these has been counted, such as 'http resend ok'.")
    List<String> until = new ArrayList<>();

    @Option(names = "--seed", paramLabel = "N", description = "Decides the faults and their order. Default: any")
    long seed = ThreadLocalRandom.current().nextLong(1_000_000);

    @Option(names = "--producers", paramLabel = "N", description = "Up to 10,000. Default: 200")
    int producers = 200;

    @Option(
            names = "--rate",
            paramLabel = "N",
            description = "About how many batches to begin each second. Default: 200")
    int rate = 200;

    @Option(
            names = "--finders",
            paramLabel = "N",
            description = "Clients that make short reads, each up to 65 a second. Default: 2")
    int finders = 2;

    @Option(
            names = "--key-type",
            paramLabel = "TYPE",
            description = "Of the table's key: BIGINT or TEXT. Default: TEXT if the seed is even")
    private @Nullable KeyType keyType;

    @Option(names = "--open", description = "Let every client in, and so leave out API keys.")
    boolean open;

    @Option(
            names = "--lib",
            paramLabel = "D",
            description = "Run the nodes from the jars in this folder, such as another release's lib.")
    private @Nullable Path lib;

    @Option(
            names = "--other-lib",
            paramLabel = "D",
            description = "The jars of a second build, to which other-build and rolling-upgrade move nodes, and back.")
    private @Nullable Path otherLib;

    @Option(names = "--partitions", paramLabel = "N", description = "Of the table. Default: 12")
    int partitions = 12;

    @Option(names = "--nodes", paramLabel = "N", description = "At least 3. Default: 3")
    int nodes = 3;

    @Option(
            names = "--voters",
            paramLabel = "N",
            description = "How many of the nodes are controllers: 3 or 5. Default: 3")
    int voters = 3;

    @Option(
            names = "--tight",
            description =
                    "Small buffers and short intervals, so that sealing, compaction, collection, eviction and the replacing of replicas run hard.")
    boolean tight;

    @Option(
            names = "--faults",
            paramLabel = "KIND",
            split = ",",
            description = "all (the default), none, or some of kill, kill-all, restart, pause, cut, one-way-cut,"
                    + " minority-cut, hub-cut, late-news, clock-jump, empty-disk, old-disk, corrupt-disk, lose-all-disks,"
                    + " running-survivors, paused-survivors, stopped-survivors, disk-from-before-restore,"
                    + " all-disks-from-before-restore, second-cluster, stutter, kill-engine, drain, replace, store,"
                    + " restore-after-outage, old-backup, other-build and rolling-upgrade.")
    List<String> faults = new ArrayList<>(List.of("all"));

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A setting for every node.")
    Map<String, String> settings = new TreeMap<>();

    @Option(
            names = "--dir",
            paramLabel = "D",
            description = "A new folder for the cluster, its logs and the history. Default: a temporary one")
    @Nullable
    Path directory;

    @Option(names = "--port", paramLabel = "P", description = "The cluster's first port. Default: any that are free")
    int port;

    public int nodes() {
        return nodes;
    }

    public int voters() {
        return voters;
    }

    public boolean isOpen() {
        return open;
    }

    /** What to put before a node's command, so that it runs the build under test, or the other. */
    public List<String> buildLauncher(boolean isOther) {
        Path jars = isOther ? otherLib : lib;
        return jars == null ? List.of() : List.of("env", "CLASSPATH=" + jars.toAbsolutePath() + "/*");
    }

    KeyType keyType() {
        return Objects.requireNonNullElse(keyType, seed % 2 == 0 ? KeyType.TEXT : KeyType.BIGINT);
    }

    /** 0 for any. */
    public int port() {
        return port;
    }

    public Map<String, String> settings() {
        Map<String, String> all = new TreeMap<>(tight ? TIGHT : Map.of());
        all.putAll(settings);
        return all;
    }

    void validate() {
        if (seconds < 1 || rate < 1 || partitions < 1 || producers < 1 || producers > MAX_PRODUCERS) {
            throw new IllegalArgumentException(
                    "--seconds, --rate, --partitions and --producers must be positive, and --producers at most 10,000");
        }
        if (finders < 0) {
            throw new IllegalArgumentException("--finders cannot be negative");
        }
        for (Path jars : Arrays.asList(lib, otherLib)) {
            if (jars != null && !Files.isDirectory(jars)) {
                throw new IllegalArgumentException(
                        "--lib and --other-lib must be a folder of jars, and there is none at " + jars);
            }
        }
        if ((voters != 3 && voters != 5) || voters > nodes) {
            throw new IllegalArgumentException("--voters must be 3 or 5, and at most --nodes");
        }
        if (!faultKinds().stream().allMatch(this::isPossible)) {
            throw new IllegalArgumentException(
                    "other-build and rolling-upgrade need --other-lib, drain needs --nodes 4 or more, minority-cut 5 or more, and replace and the survivors a node that is no voter");
        }
    }

    private boolean isPossible(FaultKind kind) {
        return switch (kind) {
            case DRAIN -> nodes > REPLICAS;
            case MINORITY_CUT -> nodes >= 5;
            case REPLACE, RUNNING_SURVIVORS, PAUSED_SURVIVORS, STOPPED_SURVIVORS -> nodes > voters;
            case OTHER_BUILD, ROLLING_UPGRADE -> otherLib != null;
            default -> true;
        };
    }

    List<FaultKind> faultKinds() {
        if (faults.equals(List.of("all"))) {
            return Arrays.stream(FaultKind.values()).filter(this::isPossible).toList();
        }
        return faults.equals(List.of("none"))
                ? List.of()
                : faults.stream().map(CheckOptions::kindOf).toList();
    }

    /** The arguments that give the same faults and load again, wherever they run. */
    List<String> toArguments() {
        List<String> arguments = new ArrayList<>(List.of(
                "check",
                "--seconds=" + seconds,
                "--seed=" + seed,
                "--producers=" + producers,
                "--rate=" + rate,
                "--finders=" + finders,
                "--key-type=" + keyType(),
                "--partitions=" + partitions,
                "--nodes=" + nodes,
                "--voters=" + voters,
                "--faults=" + String.join(",", faults)));
        until.forEach(label -> arguments.add("--until=" + label));
        if (tight) {
            arguments.add("--tight");
        }
        if (open) {
            arguments.add("--open");
        }
        if (lib != null) {
            arguments.add("--lib=" + lib);
        }
        if (otherLib != null) {
            arguments.add("--other-lib=" + otherLib);
        }
        settings.forEach((key, value) -> arguments.add("--set=" + key + "=" + value));
        return arguments;
    }

    private static FaultKind kindOf(String name) {
        return Arrays.stream(FaultKind.values())
                .filter(kind -> kind.toString().equals(name))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("There is no fault '%s'. Give all, none, or some of %s"
                        .formatted(name, Arrays.toString(FaultKind.values()))));
    }
}
