package io.tidewater.core;

/**
 * What a node runs. A feature level, like Kafka's {@code metadata.version}, names a set of messages and stored formats. Nodes
 * use only those of their cluster's level, so any builds that know that level can run together, until an operator raises it.
 *
 * @param newestLevel the highest feature level that it knows. It knows all from {@link #FIRST_LEVEL} up to that
 */
public record Build(String release, int newestLevel) {
    public static final String RELEASE = "0.6.0";

    /** Releases before it had formats of their own, which a cluster leaves when all its nodes restart on a later one. */
    public static final int FIRST_LEVEL = 5;

    /** The last release's. The formats up to it are frozen, and {@code FormatsTest} holds them to that. */
    public static final int RELEASED_LEVEL = 7;

    /** That of a new cluster, and the one to which an operator raises an upgraded cluster. */
    public static final int STABLE_LEVEL = 8;

    /**
     * The property lets developers try the next level, and the raise to it. It is off since that level's formats may still change,
     * so no later build need read its data. See journal/feature-level.md.
     */
    public static final Build THIS =
            new Build(RELEASE, Boolean.getBoolean("tidewater.unstable_level") ? STABLE_LEVEL + 1 : STABLE_LEVEL);

    /** Of a member that last registered before there were levels. */
    public static final Build EARLIER = new Build("", FIRST_LEVEL - 1);

    /** @param holder what has that level, as the subject of a sentence */
    public void requireLevel(int level, String holder) {
        if (level > newestLevel) {
            throw new TidewaterException(
                    ErrorCode.INVALID_REQUEST,
                    "%s is at feature level %s, and release %s knows levels up to %s. Run a later release"
                            .formatted(holder, level, release, newestLevel));
        }
    }
}
