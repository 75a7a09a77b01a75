/** The faults, and the wait for the cluster to get over them. */
package io.tidewater.check.fault;
