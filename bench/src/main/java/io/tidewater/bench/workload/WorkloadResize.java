package io.tidewater.bench.workload;

/**
 * Factors by which a workload changes.
 *
 * @param population for producers, keys, groups and the rates of reads
 */
record WorkloadResize(double partitions, double population, double rows) {}
