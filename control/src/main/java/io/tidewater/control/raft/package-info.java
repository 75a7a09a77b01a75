/** The Ratis group, carried over the nodes' own connections, and the guard against a voter's old or empty disk. */
package io.tidewater.control.raft;
