package io.tidewater.check.fault;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;

/** Moves the wall clocks of single nodes, through a library that each preloads. The machine's clock is left alone. */
public final class Clocks {
    private final Path folder;
    private final Path library;

    /** Fails if there is no C compiler, or this is not Linux. */
    public Clocks(Path folder) throws IOException {
        if (!System.getProperty("os.name").equals("Linux")) {
            throw new IOException("This is not Linux");
        }
        this.folder = Files.createDirectories(folder).toAbsolutePath();
        this.library = this.folder.resolve("clock.so");
        try (InputStream source = Objects.requireNonNull(Clocks.class.getResourceAsStream("clock.c"))) {
            Programs.run(
                    List.of("cc", "-O2", "-shared", "-fPIC", "-o", library.toString(), "-xc", "-", "-ldl"),
                    new String(source.readAllBytes(), UTF_8));
        }
    }

    /** What to put before a process's command. */
    public List<String> launcherOf(String name) {
        if (!Files.exists(folder.resolve(name))) {
            shift(name, Duration.ZERO);
        }
        return List.of("env", "LD_PRELOAD=" + library, "TIDEWATER_CHECK_CLOCK=" + folder.resolve(name));
    }

    /** The file is mapped, so it is overwritten and never truncated. */
    void shift(String node, Duration offset) {
        ByteBuffer seconds = ByteBuffer.allocate(Long.BYTES).order(ByteOrder.nativeOrder());
        try {
            Files.write(
                    folder.resolve(node), seconds.putLong(offset.toSeconds()).array(), CREATE, WRITE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
