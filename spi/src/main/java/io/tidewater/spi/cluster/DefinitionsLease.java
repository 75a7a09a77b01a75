package io.tidewater.spi.cluster;

/**
 * The times of the lease under which a node serves clients. It covers names, schemas, keys and the cluster's incarnation.
 * Safety rests on these two times, which all nodes must agree on, so they are no settings.
 */
public final class DefinitionsLease {
    /** How long a node relies on a proof, from the moment at which it asked for it. */
    public static final long MILLIS = 10_000;

    /** After this long, no lease that was asked for earlier is in use. The extra tenth is for clocks that run unequally. */
    public static final long WAIT_OUT_MILLIS = MILLIS + MILLIS / 10;

    private DefinitionsLease() {}
}
