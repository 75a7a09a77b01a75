package io.tidewater.scan.engine;

import java.io.IOException;
import java.io.InputStream;
import java.net.JarURLConnection;
import java.net.URL;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Locale;
import java.util.jar.JarEntry;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;

/** Unpacks the native library in DuckDB's JDBC jar. The copy serves later starts, and all nodes in this process. */
public final class DuckLibrary {
    private static @Nullable Path checked;

    private DuckLibrary() {}

    static synchronized Path unpacked(Path directory) throws IOException {
        if (checked == null || !Files.exists(checked)) {
            checked = unpack(directory);
        }
        return checked;
    }

    /** A copy that the caller deletes once it is loaded, and so is neither checked nor synced. */
    public static Path unpackedForOneUse(Path directory) throws IOException {
        Path library = directory.resolve("libduckdb.so");
        directory.toFile().deleteOnExit();
        library.toFile().deleteOnExit();
        FileUtils.copyURLToFile(resource(), library.toFile());
        return library;
    }

    private static URL resource() throws IOException {
        String system = System.getProperty("os.name").toLowerCase(Locale.ROOT).startsWith("mac") ? "macos" : "linux";
        String processor = System.getProperty("os.arch").equals("aarch64") ? "arm64" : "amd64";
        URL resource = DuckLibrary.class.getResource("/libduckdb_java.so_%s_%s".formatted(system, processor));
        if (resource == null) {
            throw new IOException("DuckDB has no library for %s on %s".formatted(system, processor));
        }
        return resource;
    }

    private static Path unpack(Path directory) throws IOException {
        URL resource = resource();
        JarEntry entry = ((JarURLConnection) resource.openConnection()).getJarEntry();
        Path library = directory.resolve(String.format(Locale.ROOT, "libduckdb-%08x.so", entry.getCrc()));
        // A damaged copy would crash the process, or compute wrong answers.
        if (Files.exists(library) && FileUtils.checksumCRC32(library.toFile()) == entry.getCrc()) {
            return library;
        }
        Path partial = Files.createDirectories(directory).resolve("libduckdb.partial");
        try (InputStream packed = resource.openStream()) {
            Files.copy(packed, partial, StandardCopyOption.REPLACE_EXISTING);
        }
        // Without the sync, a power loss could leave zeros under the final name.
        try (FileChannel written = FileChannel.open(partial, StandardOpenOption.WRITE)) {
            written.force(true);
        }
        return Files.move(partial, library, StandardCopyOption.ATOMIC_MOVE);
    }
}
