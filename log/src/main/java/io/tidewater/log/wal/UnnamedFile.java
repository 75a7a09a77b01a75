package io.tidewater.log.wal;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Objects;
import java.util.UUID;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A scratch file that is unlinked as it is opened, so that not even a crash leaves it behind. The first write makes it. */
final class UnnamedFile implements ScratchFile {
    private final Path folder;
    private final LongSupplier roomBytes;
    private final HangWatch hangs;
    private @Nullable FileChannel channel;

    UnnamedFile(Path folder, LongSupplier roomBytes, HangWatch hangs) {
        this.folder = folder;
        this.roomBytes = roomBytes;
        this.hangs = hangs;
    }

    @Override
    public boolean write(long offset, ByteBuffer source) {
        if (roomBytes.getAsLong() < source.remaining()) {
            return false;
        }
        try (HangWatch.Wait _ = hangs.begin()) {
            if (channel == null) {
                channel = FileChannel.open(
                        folder.resolve(UUID.randomUUID() + ".scratch"), CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE);
            }
            for (long at = offset; source.hasRemaining(); ) {
                at += channel.write(source, at);
            }
            return true;
        } catch (IOException _) {
            // Java does not tell a full disk from a broken one. The log's own writes will.
            return false;
        }
    }

    @Override
    public void read(long offset, ByteBuffer target) {
        try (HangWatch.Wait _ = hangs.begin()) {
            for (long start = offset - target.position(); target.hasRemaining(); ) {
                if (Objects.requireNonNull(channel).read(target, start + target.position()) < 0) {
                    throw new EOFException();
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException("The log's disk failed in " + folder, e);
        }
    }

    @Override
    public void truncate(long sizeBytes) {
        try {
            Objects.requireNonNull(channel).truncate(sizeBytes);
        } catch (IOException e) {
            throw new UncheckedIOException("The log's disk failed in " + folder, e);
        }
    }

    void close() throws IOException {
        if (channel != null) {
            channel.close();
        }
    }
}
