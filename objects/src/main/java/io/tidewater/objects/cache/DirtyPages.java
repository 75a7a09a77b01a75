package io.tidewater.objects.cache;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;

/** When Linux would start to write dirty pages out by itself. Where that cannot be told, it may do so at any moment. */
record DirtyPages(Path proc) {
    private static final long MILLIS_PER_CENTISECOND = 10;

    /** How long a file may stay dirty. */
    long expiryMillis() {
        try {
            String centiseconds = Files.readAllLines(proc.resolve("sys/vm/dirty_expire_centisecs"))
                    .getFirst();
            return Long.parseLong(centiseconds) * MILLIS_PER_CENTISECOND;
        } catch (IOException _) {
            return 0;
        }
    }

    /** The whole machine's dirty pages, as a share of the most that it allows. */
    double share() {
        try {
            Map<String, Long> pages = Files.readAllLines(proc.resolve("vmstat")).stream()
                    .filter(line -> line.startsWith("nr_dirty"))
                    .map(line -> line.split(" ", 2))
                    .collect(Collectors.toMap(fields -> fields[0], fields -> Long.parseLong(fields[1])));
            long allowed = pages.getOrDefault("nr_dirty_background_threshold", 0L);
            return allowed == 0 ? 1 : (double) pages.getOrDefault("nr_dirty", allowed) / allowed;
        } catch (IOException _) {
            return 1;
        }
    }
}
