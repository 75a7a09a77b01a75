/**
 * The load generator. A {@link io.tidewater.bench.BenchRun} takes a workload, makes its rows, times its writes and reads
 * from when they were due, and has every answer checked.
 */
package io.tidewater.bench;
