package io.tidewater.scan.engine;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;

/**
 * Starts engine processes: the node's own JVM and classes, sized to cost little.
 *
 * @param memoryBytes what DuckDB keeps to by spilling
 * @param maxBytes what the whole process may take
 */
public record EngineLauncher(Path directory, long memoryBytes, long maxBytes, int threads, long spillBytes) {
    /** What the process prints once it takes statements. */
    public static final String READY = "ready";

    /** Rows of this size are worth the time that it takes to give their memory back at once. */
    public static final int LARGE_BYTES = 4 << 20;

    private static final String MAIN_CLASS = "io.tidewater.scan.engine.duck.EngineMain";

    private static final List<String> JVM_FLAGS = List.of(
            "--enable-native-access=ALL-UNNAMED",
            "-XX:+UseSerialGC",
            "-Xms24m",
            "-Xmn12m",
            // What a collection frees goes back to the system.
            "-XX:MinHeapFreeRatio=5",
            "-XX:MaxHeapFreeRatio=20",
            "-XX:-ShrinkHeapInSteps",
            "-XX:CICompilerCount=2",
            "-XX:-UsePerfData",
            "-XX:+ExitOnOutOfMemoryError",
            "-XX:-CreateCoredumpOnCrash");

    /** Removes a socket with the folder that was made for it. */
    public static void removeSocket(Path socket) {
        try {
            Files.deleteIfExists(socket);
            Files.deleteIfExists(socket.resolveSibling(""));
        } catch (IOException _) {
            // An empty folder is left.
        }
    }

    EngineProcess launch() throws IOException {
        Path library = DuckLibrary.unpacked(directory);
        Path spill = Files.createDirectories(directory.resolve("spill"));
        PathUtils.cleanDirectory(spill);
        Path socket = privateFolder().resolve("socket");
        ProcessBuilder builder = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString());
        builder.command().addAll(JVM_FLAGS);
        Stream.of(
                        "-Xmx" + (maxBytes >> 20) + "m",
                        "-XX:ErrorFile=" + directory.resolve("crash.log"),
                        MAIN_CLASS,
                        socket,
                        library,
                        spill,
                        memoryBytes,
                        threads,
                        spillBytes,
                        maxBytes)
                .forEach(argument -> builder.command().add(argument.toString()));
        // It needs neither the node's secrets nor the options of its JVM.
        builder.environment().keySet().removeIf(name -> name.matches("(AWS|TIDEWATER)_.*|.*JAVA.*_OPTIONS"));
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        builder.environment().putIfAbsent("MALLOC_ARENA_MAX", "4");
        // Both allocators would keep what large rows have left, and that counts toward the limit.
        builder.environment().putIfAbsent("DUCKDB_JE_MALLOC_CONF", "oversize_threshold:" + LARGE_BYTES);
        builder.environment().putIfAbsent("MALLOC_MMAP_THRESHOLD_", Integer.toString(LARGE_BYTES));
        builder.environment().putIfAbsent("MALLOC_TRIM_THRESHOLD_", Integer.toString(2 * LARGE_BYTES));
        try {
            return new EngineProcess(builder.redirectErrorStream(true).start(), socket, spill, maxBytes);
        } catch (IOException e) {
            removeSocket(socket);
            throw e;
        }
    }

    /**
     * Only this user can enter it. It is outside the node's folder if possible, since a socket's path has at most 104 bytes
     * and tools that copy folders fail on one.
     */
    private Path privateFolder() throws IOException {
        Path parent = Stream.of(Path.of("/tmp"), Path.of("/dev/shm"))
                .filter(Files::isWritable)
                .findFirst()
                .orElse(directory);
        return Files.createTempDirectory(parent, "tidewater-engine-");
    }
}
