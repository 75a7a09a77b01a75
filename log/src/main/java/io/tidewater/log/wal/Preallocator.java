package io.tidewater.log.wal;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/**
 * Reserves a new file's blocks. Writing zeros works everywhere, but doubles the traffic to the disk while the log grows,
 * which is during an outage. So Linux is asked directly.
 */
final class Preallocator {
    private static final boolean LINUX = System.getProperty("os.name").equals("Linux");
    private static final int WRITE_ONLY = 1;

    private Preallocator() {}

    /** Throws if there is not enough space. */
    static void reserve(Path path, FileChannel channel, int sizeBytes) throws IOException {
        if (LINUX) {
            Libc.allocate(path, sizeBytes);
            return;
        }
        ByteBuffer zeros = ByteBuffer.allocate(1 << 20);
        for (int offset = 0; offset < sizeBytes; ) {
            offset += channel.write(zeros.clear().limit(Math.min(zeros.capacity(), sizeBytes - offset)), offset);
        }
    }

    private static final class Libc {
        private static final MethodHandle OPEN = function("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
        private static final MethodHandle CLOSE = function("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
        private static final MethodHandle ALLOCATE =
                function("posix_fallocate", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG));

        static void allocate(Path path, long sizeBytes) throws IOException {
            int error;
            try (Arena arena = Arena.ofConfined()) {
                int descriptor = (int) OPEN.invokeExact(arena.allocateFrom(path.toString()), WRITE_ONLY);
                error = (int) ALLOCATE.invokeExact(descriptor, 0L, sizeBytes);
                int _ = (int) CLOSE.invokeExact(descriptor);
            } catch (Throwable e) {
                throw new IllegalStateException("Cannot call posix_fallocate", e);
            }
            if (error != 0) {
                throw new IOException("posix_fallocate failed with error " + error);
            }
        }

        private static MethodHandle function(String name, FunctionDescriptor descriptor) {
            Linker linker = Linker.nativeLinker();
            return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
        }
    }
}
