package io.tidewater.cli.local;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import io.tidewater.spi.node.LocalPaths;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import org.apache.commons.io.file.PathUtils;

/**
 * The files of a local cluster. Only a process's own folder holds its state, so that folder can be emptied alone.
 *
 * <pre>
 * cluster.json  conf/plan.json  conf/n1.properties  logs/n1.log  tmp/n1/  n1/  store/
 * </pre>
 */
record ClusterFolder(Path root) {
    private static final ObjectMapper JSON =
            new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

    interface Change {
        void make() throws IOException;
    }

    Path stateOf(String name) {
        return root.resolve(name);
    }

    Path logs() {
        return root.resolve("logs");
    }

    Path logOf(String name) {
        return logs().resolve(name + ".log");
    }

    Path temporaryOf(String name) {
        return root.resolve("tmp/" + name);
    }

    Optional<ClusterSpec> plan() {
        return read(root.resolve("conf/plan.json"), ClusterSpec.class);
    }

    ProcessList processList() {
        return read(root.resolve("cluster.json"), ProcessList.class).orElse(ProcessList.EMPTY);
    }

    void save(ClusterSpec plan) throws IOException {
        replace(
                root.resolve("conf/plan.json"),
                JSON.writerWithDefaultPrettyPrinter().writeValueAsString(plan));
    }

    void save(ProcessList processList) throws IOException {
        replace(
                root.resolve("cluster.json"),
                JSON.writerWithDefaultPrettyPrinter().writeValueAsString(processList));
    }

    Path saveSettings(String nodeId, Map<String, String> settings) throws IOException {
        Properties properties = new Properties();
        properties.putAll(settings);
        StringWriter text = new StringWriter();
        properties.store(text, "Written anew at each start. Change settings with 'tidewater up --set'.");
        Path file = root.resolve("conf/" + nodeId + ".properties");
        replace(file, text.toString());
        return file;
    }

    Path saveSecret(String name, String content) throws IOException {
        Path file = root.resolve("conf/" + name);
        replace(file, content.strip());
        return file;
    }

    /** Keeps two commands from starting the same process, or from losing each other's entries. */
    void locked(Change change) {
        // A file lock belongs to the whole JVM, so its threads take turns first.
        synchronized (ClusterFolder.class) {
            try (FileChannel file = FileChannel.open(
                            Files.createDirectories(
                                            LocalPaths.createPrivate(root).resolve("conf"))
                                    .resolve("lock"),
                            StandardOpenOption.CREATE,
                            StandardOpenOption.WRITE);
                    var _ = file.lock()) {
                change.make();
            } catch (IOException e) {
                throw new LaunchException("Cannot change the cluster in " + root, e);
            }
        }
    }

    static void deleteTree(Path top) throws IOException {
        if (Files.exists(top)) {
            PathUtils.deleteDirectory(top);
        }
    }

    private static <T> Optional<T> read(Path file, Class<T> type) {
        try {
            return Files.exists(file) ? Optional.of(JSON.readValue(file.toFile(), type)) : Optional.empty();
        } catch (IOException e) {
            throw new LaunchException("Cannot read " + file, e);
        }
    }

    /** These files hold keys, and a temporary file is readable by its owner alone. */
    private static void replace(Path file, String content) throws IOException {
        Path next = Files.createTempFile(file.getParent(), ".next", "");
        Files.writeString(next, content + "\n", StandardOpenOption.WRITE, StandardOpenOption.DSYNC);
        Files.move(next, file, StandardCopyOption.ATOMIC_MOVE);
    }
}
