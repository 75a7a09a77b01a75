package io.tidewater.control.store;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;

/**
 * Where a process listens: one boot of one machine, a network namespace in it, and an address there. Only one process
 * can hold such a place, paused or not. So whoever holds it has proof that the one who held it earlier has ended.
 */
public final class Place {
    private Place() {}

    /** The caller must be listening on the address. It is empty on a system other than Linux. */
    public static String of(InetSocketAddress listening) {
        try {
            return "%s %s %s:%d"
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
     * The voters' places, if the store may vouch for them, and otherwise none. A leader that has left a vouched place must tell
     * the store before it serves. A real cluster cannot wait for that after each reboot or new container, so only one whose
     * voters all share a machine and its network is vouched for.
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
