package io.tidewater.spi.sql;

/** A parameter whose text is a time with an offset. It is that instant where a statement wants a time, and text elsewhere. */
public record TimeText(String given, String inUtc) {}
