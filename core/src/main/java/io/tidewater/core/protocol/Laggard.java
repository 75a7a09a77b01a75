package io.tidewater.core.protocol;

/** A partition that is behind, and why. */
public record Laggard(String table, int partition, long lagMillis, String reason) {}
