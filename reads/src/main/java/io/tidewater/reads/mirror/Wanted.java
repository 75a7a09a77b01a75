package io.tidewater.reads.mirror;

/** The rows of some keys, as words in order, from a time on. */
public record Wanted(Topic topic, long[] keys, long since) {}
