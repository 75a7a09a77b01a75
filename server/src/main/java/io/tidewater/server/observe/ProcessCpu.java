package io.tidewater.server.observe;

import com.sun.management.OperatingSystemMXBean;
import io.tidewater.core.Deadline;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** The CPU time of this process and of those that it has started, such as the SQL engine's. Any thread may call. */
final class ProcessCpu {
    private static final long NANOS_PER_TICK = 10_000_000;

    /** Finding the children reads a file for every process on the machine. */
    private static final long SEARCH_GAP_MILLIS = 10_000;

    /** Among the fields of {@code /proc/self/stat} that follow the name. The system time comes next. */
    private static final int CHILDRENS_USER_TIME = 13;

    private final OperatingSystemMXBean system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    private List<ProcessHandle> children = List.of();
    private Deadline nextSearch = Deadline.afterMillis(0);
    private long highestNanos;

    /** A new child counts late but in full. One that ends during the call is missed once, which must not look like a restart. */
    synchronized double seconds() {
        if (nextSearch.hasPassed()) {
            nextSearch = Deadline.afterMillis(SEARCH_GAP_MILLIS);
            children = ProcessHandle.current().children().toList();
        }
        long nanos = system.getProcessCpuTime()
                + endedChildrenNanos()
                + children.stream()
                        .flatMap(child -> child.info().totalCpuDuration().stream())
                        .mapToLong(Duration::toNanos)
                        .sum();
        highestNanos = Math.max(highestNanos, nanos);
        return highestNanos / 1e9;
    }

    /** Only Linux says. */
    private static long endedChildrenNanos() {
        try {
            String stat = Files.readString(Path.of("/proc/self/stat"));
            String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
            return NANOS_PER_TICK
                    * (Long.parseLong(fields[CHILDRENS_USER_TIME]) + Long.parseLong(fields[CHILDRENS_USER_TIME + 1]));
        } catch (IOException _) {
            return 0;
        }
    }
}
