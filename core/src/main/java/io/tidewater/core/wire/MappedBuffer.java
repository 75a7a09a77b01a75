package io.tidewater.core.wire;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.buffer.UnpooledDirectByteBuf;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;

/** A buffer in a file without a name, whose pages the system can take back. Releasing the buffer frees the file. */
final class MappedBuffer extends UnpooledDirectByteBuf {
    private static final ByteBuffer ZEROS = ByteBuffer.allocate(256 << 10);

    private final Arena arena;

    private MappedBuffer(ByteBuffer bytes, Arena arena) {
        super(UnpooledByteBufAllocator.DEFAULT, bytes, Integer.MAX_VALUE);
        this.arena = arena;
        clear();
    }

    @SuppressWarnings("MustBeClosedChecker") // The buffer owns the arena.
    static MappedBuffer create(Path folder, int bytes) throws IOException {
        Path path = folder.resolve(
                PeerBuffers.FILE_PREFIX + ThreadLocalRandom.current().nextLong(Long.MAX_VALUE));
        Arena arena = Arena.ofShared();
        try (FileChannel file = FileChannel.open(path, CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE)) {
            // A full disk must fail here, and not as a fault when a mapped page is first written.
            for (int left = bytes; left > 0; ) {
                left -= file.write(ZEROS.slice(0, Math.min(left, ZEROS.capacity())));
            }
            return new MappedBuffer(
                    file.map(FileChannel.MapMode.READ_WRITE, 0, bytes, arena).asByteBuffer(), arena);
        } catch (IOException e) {
            arena.close();
            throw e;
        }
    }

    @Override
    protected void deallocate() {
        super.deallocate();
        arena.close();
    }
}
