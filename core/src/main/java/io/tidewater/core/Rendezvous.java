package io.tidewater.core;

import java.util.Collection;
import java.util.Comparator;
import java.util.Optional;
import java.util.SplittableRandom;

/** Ranks nodes for a key. Every node gets the same ranks, and a node that comes or goes moves only its own keys. */
public final class Rendezvous {
    private Rendezvous() {}

    /** The best node comes first. */
    public static Comparator<String> orderFor(String key) {
        return Comparator.comparingLong(
                node -> ~new SplittableRandom((long) node.hashCode() << 32 ^ key.hashCode()).nextLong());
    }

    public static Optional<String> first(Collection<String> nodes, String key) {
        return nodes.stream().min(orderFor(key));
    }
}
