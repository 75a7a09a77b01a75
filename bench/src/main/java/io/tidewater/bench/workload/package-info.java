/** Workloads as their files describe them. */
package io.tidewater.bench.workload;
