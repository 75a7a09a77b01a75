package io.tidewater.columns.parquet;

import io.tidewater.columns.vector.Bytes;
import io.tidewater.core.Deadline;
import io.tidewater.spi.objects.FileCache;
import io.tidewater.spi.objects.FileCache.Piece;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The bytes of one file, whole on disk or cached in pieces. One thread at a time uses it. */
public final class FileSource implements AutoCloseable {
    private final long sizeBytes;
    private final @Nullable Function<List<Piece>, FileCache.Lease> cache;
    private final List<FileCache.Lease> leases = new ArrayList<>();
    private long fetchedBytes;
    private @Nullable Path path;
    private @Nullable FileChannel channel;
    /** Null unless the channel is another's. */
    private @Nullable Runnable giveBack;

    FileSource(Path whole) throws IOException {
        this(whole, Files.size(whole));
    }

    public FileSource(Path whole, long sizeBytes) {
        this.sizeBytes = sizeBytes;
        cache = null;
        path = whole;
    }

    /** A whole file that is open already. Its channel stays open, and is given back when this is closed. */
    public FileSource(Path whole, long sizeBytes, FileChannel channel, Runnable giveBack) {
        this(whole, sizeBytes);
        this.channel = channel;
        this.giveBack = giveBack;
    }

    public FileSource(FileCache files, String key, long sizeBytes, Deadline deadline) {
        this(sizeBytes, pieces -> files.open(key, sizeBytes, pieces, deadline));
    }

    public FileSource(long sizeBytes, Function<List<Piece>, FileCache.Lease> cache) {
        this.sizeBytes = sizeBytes;
        this.cache = cache;
    }

    /** Makes these pieces readable until the next fetch, and returns the file that holds them. */
    public Path fetch(List<Piece> pieces) {
        if (cache != null) {
            leases.add(cache.apply(pieces));
            fetchedBytes += leases.getLast().fetchedBytes();
            if (!leases.getLast().path().equals(path)) {
                release();
                path = leases.getLast().path();
            }
        }
        return Objects.requireNonNull(path);
    }

    public long fetchedBytes() {
        return fetchedBytes;
    }

    /** Gives back the file descriptor. A later read opens another. */
    public void release() {
        try {
            if (channel != null && giveBack == null) {
                channel.close();
                channel = null;
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        leases.forEach(FileCache.Lease::close);
        leases.clear();
        release();
        if (giveBack != null) {
            channel = null;
            giveBack.run();
            giveBack = null;
        }
    }

    /** Whether there is nothing to fetch. */
    boolean isWhole() {
        return cache == null;
    }

    long sizeBytes() {
        return sizeBytes;
    }

    /** Reads to the start of the buffer, and leaves its cursor there. */
    Bytes read(Piece piece, Bytes into) throws IOException {
        if (channel == null) {
            channel = FileChannel.open(Objects.requireNonNull(path, "Nothing has been fetched"));
        }
        into.at = 0;
        into.reserve(Math.toIntExact(piece.length()));
        ByteBuffer buffer = ByteBuffer.wrap(into.array, 0, (int) piece.length());
        while (buffer.hasRemaining()) {
            if (channel.read(buffer, piece.offset() + buffer.position()) < 0) {
                throw new EOFException(path + " is cut short");
            }
        }
        return into;
    }
}
