package io.tidewater.lake.format;

/**
 * Names one attempt to commit. Several may aim at a version, and at most one of them succeeds.
 *
 * @param version counts from 1 without gaps. It is also Iceberg's snapshot ID and sequence number
 * @param nonce drawn at random
 */
public record CommitId(long version, long nonce) {}
