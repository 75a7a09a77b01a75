package io.tidewater.server.observe;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * The CPU that some of this process's threads use. The JVM's own figure for its compilers includes their waits for a core, so on a full
 * machine it is most of the machine. Only Linux says; elsewhere it is 0. One thread calls.
 */
final class ThreadCpu {
    static final Pattern COMPILERS = Pattern.compile("C[12] CompilerThre\\w*\\s*");

    /** Those that do this node's part of other nodes' reads. */
    static final Pattern READERS = Pattern.compile("(batch-read|scan|stage-read|reads|trips)[-\\d\\s]*");

    private static final long OTHER = -1;

    private final Path threads;
    private final Pattern names;
    /** By thread, its CPU time at the last call, or {@link #OTHER}, so that each name is read only once. */
    private Map<Path, Long> ranNanos = Map.of();

    ThreadCpu(Path threads, Pattern names) {
        this.names = names;
        this.threads = threads;
    }

    long nanosSinceLastCall() {
        Map<Path, Long> now = new HashMap<>();
        long nanos = 0;
        try (DirectoryStream<Path> listing = Files.newDirectoryStream(threads)) {
            for (Path thread : listing) {
                long before = ranNanos.getOrDefault(thread, 0L);
                long ran = before == OTHER ? OTHER : ranNanosOf(thread);
                now.put(thread, ran);
                nanos += Math.max(0, ran - before);
            }
        } catch (IOException _) {
            return 0;
        }
        ranNanos = now;
        return nanos;
    }

    private long ranNanosOf(Path thread) {
        try {
            return names.matcher(Files.readString(thread.resolve("comm"))).matches()
                    ? Long.parseLong(
                            Files.readString(thread.resolve("schedstat")).split(" ", 2)[0])
                    : OTHER;
        } catch (IOException _) {
            // It has ended since it was listed.
            return OTHER;
        }
    }
}
