package io.tidewater.control.state;

/**
 * What a node knows of its cluster when it registers, from its folder, the store and this run. 0 stands for unknown.
 *
 * @param incarnation the latest that it has seen
 * @param livedIn the incarnation that this run has been a member of. It can be a member of no other
 */
public record ClusterIdentity(long clusterId, long incarnation, long livedIn) {
    public static final ClusterIdentity UNKNOWN = new ClusterIdentity(0, 0, 0);

    public boolean isOfAnotherCluster(long otherId) {
        return clusterId != 0 && otherId != 0 && clusterId != otherId;
    }

    /** The same node, once this state has shown it as a member. */
    public ClusterIdentity memberOf(ControlState state) {
        long id = state.metadata().clusterId();
        return new ClusterIdentity(
                id == 0 ? clusterId : id, Math.max(incarnation, state.incarnation()), state.incarnation());
    }
}
