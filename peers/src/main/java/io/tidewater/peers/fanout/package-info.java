/** Putting one question to many nodes, at a cost to each that stays small however many there are. */
package io.tidewater.peers.fanout;
