package io.tidewater.check;

import io.tidewater.check.fault.Clocks;
import io.tidewater.check.fault.FaultKind;
import io.tidewater.check.fault.NetworkFaults;
import io.tidewater.check.rule.Judge;
import io.tidewater.check.rule.Verdict;
import io.tidewater.check.testbed.Testbed;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code check} command. The program that mounts it says how its processes are made. */
@Command(
        description = {
            "Run a cluster under load and faults, and check every answer against the guarantees.",
            "It exits with 1 if any was broken. Network cuts need Linux, root, nft, ip and setpriv. Clock jumps need Linux and cc."
        })
public abstract class CheckCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private CheckOptions options;

    @Option(names = "--judge", paramLabel = "FILE", description = "Only judge this history, which may be unfinished.")
    private @Nullable Path historyToJudge;

    /**
     * Lays out a new cluster, and starts nothing.
     *
     * @param launcher gives the words to put before a process's command
     */
    protected abstract Testbed testbed(Path directory, CheckOptions options, Function<String, List<String>> launcher);

    /** The command that runs this program again, starting with the path of {@code java}. */
    protected abstract List<String> selfCommand();

    @Override
    public final Integer call() throws IOException, InterruptedException {
        if (historyToJudge != null) {
            return judge(historyToJudge);
        }
        options.validate();
        List<FaultKind> kinds = new ArrayList<>(options.faultKinds());
        Path directory = options.directory != null ? options.directory : Files.createTempDirectory("tidewater-check");
        boolean cuts = kinds.stream().anyMatch(CheckCommand::isCut);
        if (cuts && !NetworkFaults.isPrivate()) {
            Optional<String> obstacle = NetworkFaults.obstacle();
            if (obstacle.isEmpty()) {
                return runInNewNamespace(directory);
            }
            out().println("Network cuts are left out, since they cannot be made here: " + obstacle.get());
            kinds.removeIf(CheckCommand::isCut);
            cuts = false;
        }
        Clocks clocks = kinds.contains(FaultKind.CLOCK_JUMP) ? clocksIn(directory) : null;
        if (clocks == null) {
            kinds.remove(FaultKind.CLOCK_JUMP);
        }
        Testbed testbed = testbed(directory, options, launcher(cuts, clocks));
        Path history = directory.resolve("history.jsonl.gz");
        out().printf(
                        "tidewater %s%nThe history and the logs are in %s%n",
                        String.join(" ", options.toArguments()), directory);
        new CheckRun(options, testbed, cuts ? new NetworkFaults(testbed) : null, clocks, out()).play(kinds, history);
        int exitCode = judge(history);
        if (exitCode == 0) {
            testbed.nodes().forEach(testbed::wipe);
            testbed.wipe(Testbed.STORE);
        }
        return exitCode;
    }

    private @Nullable Clocks clocksIn(Path directory) {
        try {
            return new Clocks(directory.resolve("clocks"));
        } catch (IOException e) {
            out().println("Clock jumps are left out, since they cannot be made here: " + e.getMessage());
            return null;
        }
    }

    private static Function<String, List<String>> launcher(boolean cuts, @Nullable Clocks clocks) {
        return name -> Stream.concat(
                        cuts ? NetworkFaults.launcherOf(name).stream() : Stream.empty(),
                        clocks == null ? Stream.empty() : clocks.launcherOf(name).stream())
                .toList();
    }

    private int judge(Path history) throws IOException {
        Verdict verdict = Judge.judge(history);
        verdict.print(out());
        return verdict.violations().isEmpty() ? 0 : 1;
    }

    private int runInNewNamespace(Path directory) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(NetworkFaults.inNewNamespace(selfCommand()));
        command.addAll(options.toArguments());
        command.addAll(List.of("--dir=" + directory, "--port=" + options.port));
        Process copy = new ProcessBuilder(command).redirectErrorStream(true).start();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            copy.destroy();
            copy.onExit().join();
        }));
        try (BufferedReader lines = copy.inputReader()) {
            lines.lines().forEach(out()::println);
        }
        return copy.waitFor();
    }

    private static boolean isCut(FaultKind kind) {
        return kind.group() == FaultKind.Group.NETWORK;
    }

    private PrintWriter out() {
        return spec.commandLine().getOut();
    }
}
