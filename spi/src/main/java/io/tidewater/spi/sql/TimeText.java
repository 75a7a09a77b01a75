package io.tidewater.spi.sql;

import org.jspecify.annotations.Nullable;

/**
 * A parameter whose text is a time with an offset or a zone. It is that instant where a statement wants a time, and text elsewhere.
 *
 * @param inUtc null for a zone's name, which is left to the engine
 */
public record TimeText(String given, @Nullable String inUtc) {}
