package io.tidewater.control.store;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;

/**
 * Identifies where a process listens, called its <em>place</em>: one boot of one machine, a network namespace in it,
 * and an address there. Only one process can listen at a place, even if it is paused. So a process that holds one has
 * proof that its previous holder has ended, which no timeout could give.
 */
public final class ListenerIdentity {
    private ListenerIdentity() {}

    /** The caller must be listening on the address. It is empty on a system other than Linux. */
    public static String of(InetSocketAddress listening) {
        try {
            return "%s %s %s:%s"
                    .formatted(
                            Files.readString(Path.of("/proc/sys/kernel/random/boot_id"))
                                    .strip(),
                            Files.readSymbolicLink(Path.of("/proc/self/ns/net")),
                            listening.getAddress().getHostAddress(),
                            listening.getPort());
        } catch (IOException _) {
            return "";
        }
    }

    /**
     * The voters' places if the store's record may list them, and otherwise none. A leader that has left a listed place
     * must update the record before it serves. A production cluster cannot wait for that after each reboot or new
     * container, so places are listed only while all voters share a machine and its network.
     */
    public static Map<String, String> vouchable(Map<String, String> places, Collection<String> voters) {
        List<String> machines = voters.stream()
                .map(voter -> places.getOrDefault(voter, ""))
                .map(place -> place.replaceFirst(" [^ ]*$", ""))
                .distinct()
                .toList();
        return machines.size() == 1 && !machines.contains("") ? places : Map.of();
    }
}
