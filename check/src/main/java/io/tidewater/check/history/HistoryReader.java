package io.tidewater.check.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;

/** Reads what {@link RecordedHistory} wrote. A file that is still being written ends at its last whole line. */
public final class HistoryReader {
    private HistoryReader() {}

    /** The stream must be closed. */
    public static Stream<Entry> read(Path file) throws IOException {
        BufferedReader lines =
                new BufferedReader(new InputStreamReader(new UnfinishedGzip(Files.newInputStream(file)), UTF_8));
        return Stream.generate(() -> next(lines)).takeWhile(Objects::nonNull).onClose(() -> close(lines));
    }

    private static @Nullable Entry next(BufferedReader lines) {
        try {
            String line = lines.readLine();
            try {
                return line == null ? null : Entry.JSON.readValue(line, Entry.class);
            } catch (JsonProcessingException e) {
                if (lines.read() < 0) {
                    return null;
                }
                throw e;
            }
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

    /** Ends where the file first did, even without a trailer. */
    private static final class UnfinishedGzip extends GZIPInputStream {
        UnfinishedGzip(InputStream compressed) throws IOException {
            super(compressed);
        }

        @Override
        public int read(byte[] buffer, int offset, int length) throws IOException {
            try {
                return super.read(buffer, offset, length);
            } catch (EOFException _) {
                eos = true;
                return -1;
            }
        }
    }
}
