package io.tidewater.spi.stage;

/**
 * One node's part of a cut.
 *
 * @param byPartition the replicated positions, and {@link #UNPROVED} for partitions that the node cannot answer for. It may be short
 * @param schemaVersion no row up to the positions has a later one. It is 0 if the node does not know the table
 */
public record ProvedPositions(long[] byPartition, int schemaVersion) {
    public static final long UNPROVED = -1;
    public static final ProvedPositions NONE = new ProvedPositions(new long[0], 0);

    /**
     * The positions of some partitions, or {@link #UNPROVED}.
     *
     * @param known for each, a position that the asker knows to be replicated. It counts even if this node's own is behind it
     */
    public long[] atLeast(int[] partitions, long[] known) {
        long[] positions = new long[partitions.length];
        for (int index = 0; index < positions.length; index++) {
            long position = partitions[index] < byPartition.length ? byPartition[partitions[index]] : UNPROVED;
            positions[index] = position < 0 ? UNPROVED : Math.max(position, known[index]);
        }
        return positions;
    }
}
