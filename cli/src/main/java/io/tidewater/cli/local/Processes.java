package io.tidewater.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Starts this program again as a daemon, and finds it later. Each daemon carries its folder in its command line, so a
 * recorded pid that the system has since given to another process is never taken for it.
 */
final class Processes {
    private static final String MAIN_CLASS = "io.tidewater.cli.Tidewater";

    private final ClusterFolder folder;
    private final Function<String, List<String>> launcher;
    private final Map<Long, Process> children = new ConcurrentHashMap<>();

    Processes(ClusterFolder folder, Function<String, List<String>> launcher) {
        this.launcher = launcher;
        this.folder = folder;
    }

    long start(String name, List<String> jvmFlags, List<String> arguments, Map<String, String> environment)
            throws IOException {
        // Native libraries are unpacked here, and a killed process leaves them behind.
        Path temporary = folder.temporaryOf(name);
        ClusterFolder.deleteTree(temporary);
        Files.createDirectories(temporary);
        Files.createDirectories(folder.stateOf(name));
        Path log = folder.logOf(name);
        Files.createDirectories(folder.logs());

        List<String> command = new ArrayList<>(launcher.apply(name));
        // Both become the JVM, under the same pid, and keep it from ending with the terminal.
        command.add(Files.isExecutable(Path.of("/usr/bin/setsid")) ? "/usr/bin/setsid" : "nohup");
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.add(markOf(name));
        command.add("-Djava.io.tmpdir=" + temporary);
        command.addAll(commonFlags());
        command.addAll(jvmFlags);
        Arrays.stream(System.getenv().getOrDefault("TIDEWATER_JAVA_OPTS", "").split("\\s+"))
                .filter(flag -> !flag.isEmpty())
                .forEach(command::add);
        command.add(MAIN_CLASS);
        command.addAll(arguments);

        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(folder.logs().toFile())
                .redirectInput(new File("/dev/null"))
                .redirectOutput(Redirect.appendTo(log.toFile()))
                .redirectErrorStream(true);
        builder.environment().putAll(environment);
        builder.environment().putIfAbsent("MALLOC_ARENA_MAX", "4");
        // The JDK cannot read back a command line longer than a page, so the class path stays out of it.
        builder.environment().put("CLASSPATH", absoluteClassPath());
        Process process = builder.start();
        children.put(process.pid(), process);
        process.onExit().thenRun(() -> children.remove(process.pid(), process));
        return process.pid();
    }

    /** The running process of this name, if there is one. */
    Optional<ProcessHandle> find(String name) {
        return folder.processList().pidOf(name).flatMap(pid -> {
            Process child = children.get(pid);
            if (child != null) {
                return Optional.of(child.toHandle()).filter(ProcessHandle::isAlive);
            }
            return ProcessHandle.of(pid)
                    .filter(process -> process.info().commandLine().orElse("").contains(markOf(name) + " "));
        });
    }

    /** For the signals that Java cannot send. */
    static void signal(ProcessHandle process, String signal) {
        try {
            new ProcessBuilder("sh", "-c", "kill -" + signal + " " + process.pid())
                    .redirectError(Redirect.DISCARD)
                    .start()
                    .onExit()
                    .join();
        } catch (IOException e) {
            throw new LaunchException("Cannot signal process " + process.pid(), e);
        }
    }

    private String markOf(String name) {
        return "-Dtidewater.process=" + folder.stateOf(name);
    }

    private static List<String> commonFlags() throws IOException {
        try (InputStream options = Objects.requireNonNull(Processes.class.getResourceAsStream("/jvm.options"))) {
            return new String(options.readAllBytes(), UTF_8)
                    .lines()
                    .filter(line -> line.startsWith("-"))
                    .toList();
        }
    }

    private static String absoluteClassPath() {
        return Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
                .map(entry -> Path.of(entry).toAbsolutePath().toString())
                .collect(Collectors.joining(File.pathSeparator));
    }
}
