/**
 * Replication, recovery, leases, producers and admission. {@link io.tidewater.log.protocol.LogNode} is the way in. One
 * thread owns everything here, and the clock, disk, network and random numbers are handed in, so the same code runs in
 * production and in the simulation.
 */
package io.tidewater.log.protocol;
