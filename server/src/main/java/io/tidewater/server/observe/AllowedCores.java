package io.tidewater.server.observe;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** How busy the cores are on which this process may run, whoever uses them. Only Linux says. One thread uses it. */
final class AllowedCores {
    private static final String ALLOWED = "Cpus_allowed_list:";

    // Among a core's times. Those after the stolen time are part of earlier ones.
    private static final int IDLE = 3;
    private static final int WAITING_FOR_DISK = 4;
    private static final int STOLEN = 7;

    /** Ticks since the machine started. Those that a virtual machine's host took are not idle. */
    record Ticks(long total, long idle, long stolen) {
        static final Ticks UNKNOWN = new Ticks(0, 0, 0);

        /** What has passed since then, if both are known. */
        Ticks since(Ticks before) {
            return before.total == 0 || total <= before.total
                    ? UNKNOWN
                    : new Ticks(total - before.total, idle - before.idle, stolen - before.stolen);
        }
    }

    private final Path proc;
    private Ticks before = Ticks.UNKNOWN;

    AllowedCores(Path proc) {
        this.proc = proc;
    }

    /** Since the last call, or 0 if that is not known. */
    double busyShare() {
        Ticks passed = passed();
        return passed.total() == 0 ? 0 : 1 - (double) passed.idle() / passed.total();
    }

    /** Since the last call. */
    Ticks passed() {
        long total = 0;
        long idle = 0;
        long stolen = 0;
        BitSet allowed = allowed();
        for (String line : linesOf("stat")) {
            List<String> fields = Arrays.asList(line.split(" +", STOLEN + 3));
            if (fields.getFirst().matches("cpu\\d+")
                    && allowed.get(Integer.parseInt(fields.getFirst().substring("cpu".length())))) {
                long[] ticks = fields.stream()
                        .skip(1)
                        .limit(STOLEN + 1)
                        .mapToLong(Long::parseLong)
                        .toArray();
                total += Arrays.stream(ticks).sum();
                idle += ticks[IDLE] + ticks[WAITING_FOR_DISK];
                stolen += ticks.length > STOLEN ? ticks[STOLEN] : 0;
            }
        }
        Ticks now = new Ticks(total, idle, stolen);
        Ticks passed = now.since(before);
        before = now;
        return passed;
    }

    private BitSet allowed() {
        BitSet cores = new BitSet();
        linesOf("self/status").stream()
                .filter(line -> line.startsWith(ALLOWED))
                .flatMap(line ->
                        Arrays.stream(line.substring(ALLOWED.length()).strip().split(",", -1)))
                .map(range -> range.split("-", -1))
                .forEach(ends -> cores.set(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]) + 1));
        return cores;
    }

    private List<String> linesOf(String file) {
        try {
            return Files.readAllLines(proc.resolve(file));
        } catch (IOException _) {
            return List.of();
        }
    }
}
