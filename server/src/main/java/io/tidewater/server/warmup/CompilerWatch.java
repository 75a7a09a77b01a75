package io.tidewater.server.warmup;

import io.tidewater.spi.task.Threads;
import java.lang.management.ManagementFactory;
import javax.management.JMException;
import javax.management.ObjectName;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sees when the JVM's compilers have run out of work. It looks at their queues, since their time is counted only as each method is
 * done, which can take seconds. One thread owns it.
 */
public final class CompilerWatch {
    private static final Logger LOG = LoggerFactory.getLogger(CompilerWatch.class);
    private static final long PERIOD_MILLIS = 250;

    private long lookedMillis = Threads.nowMillis();
    /** A bit for each of the last 32 looks, set if they were idle. */
    private int idleLooks;

    /** Whether they have lately been idle for three quarters of the time. They never stop altogether. Once true, it stays so. */
    public boolean hasSettled() {
        boolean settled = Integer.bitCount(idleLooks) >= 24;
        if (!settled && Threads.nowMillis() - lookedMillis >= PERIOD_MILLIS) {
            long methods = waitingMethods();
            LOG.debug("{} methods are being compiled or wait for it", methods);
            idleLooks = (idleLooks << 1) | (methods == 0 ? 1 : 0);
            lookedMillis = Threads.nowMillis();
        }
        return settled;
    }

    private static long waitingMethods() {
        try {
            return ManagementFactory.getPlatformMBeanServer()
                    .invoke(
                            new ObjectName("com.sun.management:type=DiagnosticCommand"),
                            "compilerQueue",
                            new Object[0],
                            new String[0])
                    .toString()
                    .lines()
                    .filter(line -> line.contains("::"))
                    .count();
        } catch (JMException e) {
            throw new IllegalStateException("This JVM does not show its compilers' queues", e);
        }
    }
}
