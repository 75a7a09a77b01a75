package io.tidewater.reads.mirror;

/** What a lookup asks a mirror for: the rows of some keys, from a time on. The keys are 64-bit words, in order. */
public record LookupKeys(EncodedSubject encodedSubject, long[] keys, long since) {}
