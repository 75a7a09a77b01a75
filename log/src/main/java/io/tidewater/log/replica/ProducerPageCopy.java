package io.tidewater.log.replica;

import java.lang.foreign.MemorySegment;

/**
 * The stored producers with hashes from {@code low} to {@code high}, on their way to another replica. Pages are sent in
 * the order of their locations, so one that is rewritten meanwhile comes again, and the sender has to hold nothing still.
 *
 * @param location in the sender's shared log
 */
public record ProducerPageCopy(long location, long low, long high, MemorySegment producers) {}
