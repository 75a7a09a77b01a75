package io.tidewater.scan;

import io.tidewater.spi.lake.DataFile;

/** The row groups of a file that start in a range of its bytes, for {@link Scans#scanHere}. There may be none. */
public record FileRange(DataFile file, long fromByte, long toByte) {}
