package io.tidewater.core;

/** What became of the rows of a write that failed. */
public enum Outcome {
    /** This request added nothing. */
    NOT_WRITTEN,
    /** Retry under the same sequence, or make a status call. */
    UNKNOWN,
    /** The rows are there, at a lower level than was asked for. */
    WRITTEN
}
