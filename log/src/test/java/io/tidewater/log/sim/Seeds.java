package io.tidewater.log.sim;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Runs a simulation's seeds.
 *
 * @param simulation gives the fingerprint of a seed's run
 */
public record Seeds(String module, String testName, LongUnaryOperator simulation) {
    private static final int REPORT_EVERY_SEEDS = 1_000;

    /** Returns the run's fingerprint, or throws an error that says how to replay it. */
    public long run(long seed) {
        try {
            return simulation.applyAsLong(seed);
        } catch (AssertionError | RuntimeException e) {
            throw new AssertionError(
                    "%s%nReplay: ./mvnw -Dquick -pl %s -am package -Dtest=%s -Dsim.first=%d -Dsim.seeds=1 -Dsim.trace=true"
                            .formatted(e, module, testName, seed),
                    e);
        }
    }

    /** {@code -Dsim.first} and {@code -Dsim.seeds} choose other seeds. */
    public void runFromProperties(long defaultCount) {
        long first = Long.getLong("sim.first", 1);
        LongStream.range(first, first + Long.getLong("sim.seeds", defaultCount))
                .parallel()
                .forEach(this::run);
    }

    /** Runs a number of seeds (the second argument) from a first one, and exits at the first failure. */
    public void runFromCommandLine(String[] arguments) {
        long first = Long.parseLong(arguments[0]);
        long end = first + Long.parseLong(arguments[1]);
        AtomicLong next = new AtomicLong(first);
        AtomicLong passed = new AtomicLong();
        LongAdder fingerprints = new LongAdder();
        IntStream.range(0, Runtime.getRuntime().availableProcessors())
                .parallel()
                .forEach(_ -> {
                    for (long seed = next.getAndIncrement(); seed < end; seed = next.getAndIncrement()) {
                        try {
                            fingerprints.add(run(seed));
                        } catch (AssertionError e) {
                            System.out.println("seed " + seed + ": " + e.getMessage());
                            System.exit(1);
                        }
                        long count = passed.incrementAndGet();
                        if (count % REPORT_EVERY_SEEDS == 0) {
                            System.err.println(count + " seeds have passed");
                        }
                    }
                });
        System.out.printf("No violation in %d seeds; fingerprint %x%n", passed.get(), fingerprints.sum());
    }
}
