package io.tidewater.check.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;

/** Reads what {@link History} wrote. A file that is still being written ends at its last whole line. */
public final class HistoryReader {
    private HistoryReader() {}

    /** The stream must be closed. */
    public static Stream<Entry> read(Path file) throws IOException {
        BufferedReader lines =
                new BufferedReader(new InputStreamReader(new GZIPInputStream(Files.newInputStream(file)), UTF_8));
        return Stream.generate(() -> next(lines)).takeWhile(Objects::nonNull).onClose(() -> close(lines));
    }

    private static @Nullable Entry next(BufferedReader lines) {
        try {
            String line = lines.readLine();
            return line == null ? null : Entry.JSON.readValue(line, Entry.class);
        } catch (EOFException _) {
            return null;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void close(BufferedReader lines) {
        try {
            lines.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
