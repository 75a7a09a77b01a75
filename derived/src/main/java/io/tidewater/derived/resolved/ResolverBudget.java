package io.tidewater.derived.resolved;

/**
 * How one resolver divides its heap.
 *
 * @param indexBytes for the winners of recent times
 * @param stepBytes for the rows of the step that is under way
 * @param contestedBytes for the contested rows of the last steps
 * @param listBytes for the lists that are not saved yet, and likewise for one that is being merged
 */
record ResolverBudget(long indexBytes, long stepBytes, long contestedBytes, long listBytes) {
    static ResolverBudget of(long bytes) {
        return new ResolverBudget(bytes / 16 * 9, bytes / 16 * 3, bytes / 16 * 3, bytes / 16);
    }
}
