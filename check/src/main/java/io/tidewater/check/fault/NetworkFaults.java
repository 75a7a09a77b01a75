package io.tidewater.check.fault;

import io.tidewater.check.testbed.Testbed;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * Drops packets between processes, with nftables, inside a network namespace that the checker made for itself. All
 * share one loopback address, so each node runs under a group ID of its own, which marks the connections that it opens.
 * The clients' connections have no mark and are never cut.
 */
public final class NetworkFaults {
    /** Holds the namespace that the checker was started in, and is set only for the copy that runs in a new one. */
    private static final String OUTER_NAMESPACE = "tidewater.check.outer_namespace";

    private static final int FIRST_GROUP = 61_000;
    private static final String TABLE = """
            add table inet tidewater_check
            add chain inet tidewater_check marks { type filter hook output priority 0; }
            add chain inet tidewater_check cuts { type filter hook input priority 0; }
            """;

    private final Testbed testbed;

    /** Call it before any node starts. */
    public NetworkFaults(Testbed testbed) throws IOException {
        if (!isPrivate()) {
            throw new IllegalStateException("The checker changes no network but its own");
        }
        this.testbed = testbed;
        Programs.run(List.of("ip", "link", "set", "lo", "up"), "");
        nft(rulesFor(testbed.nodes()));
    }

    /** Whether this process is the copy that {@link #inNewNamespace} started. */
    public static boolean isPrivate() throws IOException {
        String outer = System.getProperty(OUTER_NAMESPACE);
        return outer != null && !outer.equals(namespace());
    }

    /** Why this machine or user cannot make cuts, if so. */
    public static Optional<String> obstacle() {
        List<String> trial = new ArrayList<>(List.of("unshare", "--net"));
        trial.addAll(launcherOf("n1"));
        trial.addAll(List.of("sh", "-c", "ip link set lo up && nft -f -"));
        try {
            Programs.run(trial, rulesFor(List.of("n1")));
            return Optional.empty();
        } catch (IOException e) {
            return Optional.of(String.valueOf(e.getMessage()));
        }
    }

    /** The command that runs a JVM in a new namespace, which ends with its last process. */
    public static List<String> inNewNamespace(List<String> javaCommand) throws IOException {
        List<String> command = new ArrayList<>(List.of("unshare", "--net", javaCommand.getFirst()));
        command.add("-D" + OUTER_NAMESPACE + "=" + namespace());
        command.addAll(javaCommand.subList(1, javaCommand.size()));
        return command;
    }

    /** What to put before a process's command. A node's ID is "n" and a number. */
    public static List<String> launcherOf(String name) {
        return name.equals(Testbed.STORE)
                ? List.of()
                : List.of("setpriv", "--clear-groups", "--regid=" + groupOf(name));
    }

    /** Loses every packet from one node to another, whichever opened the connection. */
    void dropPackets(String from, String to) throws IOException {
        drop(from, "dport", to);
        drop(to, "sport", from);
    }

    /** Loses the connections that a node opens to a process, and leaves those that are opened to it. */
    void dropConnections(String node, String to) throws IOException {
        drop(node, "dport", to);
        drop(node, "sport", to);
    }

    void heal() throws IOException {
        nft("flush chain inet tidewater_check cuts");
    }

    private void drop(String opener, String portField, String listener) throws IOException {
        int port = testbed.urlOf(listener).getPort();
        nft("add rule inet tidewater_check cuts ct mark %s tcp %s %s-%s drop"
                .formatted(groupOf(opener), portField, port, listener.equals(Testbed.STORE) ? port : port + 3));
    }

    private static String rulesFor(List<String> nodes) {
        return nodes.stream()
                .map(node ->
                        "add rule inet tidewater_check marks ct direction original meta skgid %1$s ct mark set %1$s\n"
                                .formatted(groupOf(node)))
                .collect(Collectors.joining("", TABLE, ""));
    }

    private static int groupOf(String node) {
        return FIRST_GROUP + Integer.parseInt(node.substring(1));
    }

    private static String namespace() throws IOException {
        return Files.readSymbolicLink(Path.of("/proc/self/ns/net")).toString();
    }

    private static void nft(String script) throws IOException {
        Programs.run(List.of("nft", "-f", "-"), script + "\n");
    }
}
