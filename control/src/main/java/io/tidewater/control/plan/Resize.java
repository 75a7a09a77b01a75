package io.tidewater.control.plan;

/** What is to become of the number of nodes in a role. */
public enum Resize {
    KEEP,
    GROW_BY_HALF,
    DOUBLE,
    /** By the smallest step. */
    SHRINK;

    int grown(int count) {
        return switch (this) {
            case KEEP, SHRINK -> count;
            case GROW_BY_HALF -> count + Math.ceilDiv(count, 2);
            case DOUBLE -> 2 * count;
        };
    }
}
