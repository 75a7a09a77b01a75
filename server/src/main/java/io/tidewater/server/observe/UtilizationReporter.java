package io.tidewater.server.observe;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.DoubleConsumer;
import java.util.function.DoubleSupplier;

/** Reports how much of its CPU this node uses, and of its room for rows that are not durable. The controller sizes roles by that. */
public final class UtilizationReporter implements Runnable {
    public static final long PERIOD_MILLIS = 2_500;

    public interface Listener {
        void accept(int cpuPercent, int backlogPercent);
    }

    private final DoubleSupplier cpuShare;
    private final DoubleSupplier logFill;
    private final Listener report;

    public UtilizationReporter(DoubleSupplier cpuShare, DoubleSupplier logFill, Listener report) {
        this.cpuShare = cpuShare;
        this.logFill = logFill;
        this.report = report;
    }

    /**
     * The share of the CPU in use since its last call, a period ago. It is the machine's, since a virtual machine's network can
     * cost as much as the node. The compiler's is left out, since more nodes would only compile more.
     *
     * @param listener hears each figure too
     */
    public static DoubleSupplier cpuShare(int cores, DoubleConsumer listener) {
        OperatingSystemMXBean system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        CompilerCpu compiler = new CompilerCpu(Path.of("/proc/self/task"));
        AtomicLong ownBefore = new AtomicLong();
        double periodMillis = (double) cores * PERIOD_MILLIS;
        return () -> {
            long own = TimeUnit.NANOSECONDS.toMillis(system.getProcessCpuTime());
            long compiling = TimeUnit.NANOSECONDS.toMillis(compiler.nanosSinceLastCall());
            double share = Math.max(system.getCpuLoad(), (own - ownBefore.getAndSet(own)) / periodMillis)
                    - compiling / periodMillis;
            listener.accept(share);
            return share;
        };
    }

    @Override
    public void run() {
        report.accept(percent(cpuShare), percent(logFill));
    }

    private static int percent(DoubleSupplier share) {
        return Math.clamp(Math.round(100 * share.getAsDouble()), 0, 100);
    }
}
