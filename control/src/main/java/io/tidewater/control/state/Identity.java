package io.tidewater.control.state;

/**
 * What a node knows of its cluster before it registers, from its folder and the store. 0 stands for unknown.
 *
 * @param incarnation the one that the store showed when this run began
 */
public record Identity(long clusterId, long incarnation) {
    public static final Identity UNKNOWN = new Identity(0, 0);

    public boolean isOfAnotherCluster(Ledger ledger) {
        return clusterId != 0 && ledger.clusterId() != 0 && clusterId != ledger.clusterId();
    }
}
