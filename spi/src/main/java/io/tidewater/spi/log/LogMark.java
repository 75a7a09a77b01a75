package io.tidewater.spi.log;

import io.tidewater.core.Position;

/**
 * A point in one partition's log, just after a record.
 *
 * @param recordNumber counts the partition's records from 1, across epochs, those without rows included
 * @param position of the last row or start record up to here
 */
public record LogMark(long recordNumber, long position) {
    public static final LogMark START = new LogMark(0, Position.NONE);
}
