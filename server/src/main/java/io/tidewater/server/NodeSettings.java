package io.tidewater.server;

import io.netty.util.NetUtil;
import io.tidewater.core.wire.Network;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.node.LocalPaths;
import io.tidewater.spi.node.Setting;
import io.tidewater.spi.node.Settings;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** The settings that say who and where a node is. */
final class NodeSettings {
    static final Setting<String> ID = Setting.text("node.id", "", "The node's name, unique in the cluster. Required");
    static final Setting<String> DIRECTORY = new Setting<>(
            "node.dir",
            "",
            "The folder that holds all the node's state. Required",
            text -> LocalPaths.parse(text).toString());
    static final Setting<String> HOST = Setting.text("node.host", "127.0.0.1", "The address to listen on");
    static final Setting<String> ADVERTISED_HOST =
            Setting.text("node.advertised_host", "", "The name by which others reach this node, if not node.host");
    static final Setting<Integer> PORT = Setting.count(
            "node.port", 7401, "The first of four consecutive ports: HTTP, native, PostgreSQL and one in reserve");
    static final Setting<Set<Member.Role>> ROLES = new Setting<>(
            "node.roles",
            "controller,ingest,query",
            "Any of controller, ingest and query. A node that restarts without ingest keeps its replicas until others have taken them",
            NodeSettings::parseRoles);
    static final Setting<String> ZONE =
            Setting.text("node.zone", "", "The node's zone or rack. Replicas spread across zones");
    static final Setting<Integer> CORES =
            Setting.count("node.cores", 0, "The cores that pools are sized for; 0 means all that the machine has");
    static final Setting<Long> MEMORY = Setting.bytes(
            "node.memory",
            "0",
            "The memory that budgets are sized for, with the heap and the SQL engine's process; 0 means 2.5 times the largest heap");

    static final Setting<Boolean> REAL_TIME = Setting.flag(
            "node.real_time",
            true,
            "Whether the threads of writes, short reads and heartbeats go before background work, as far as Linux allows it");

    static final Setting<Integer> DIRECT_NODES = Setting.count(
            "query.direct_nodes",
            24,
            "A query asks up to this many nodes itself. It asks through relays if it needs more, or if more hold partitions");

    static final List<Setting<?>> ALL = List.of(
            ID,
            DIRECTORY,
            HOST,
            ADVERTISED_HOST,
            PORT,
            ROLES,
            ZONE,
            CORES,
            MEMORY,
            REAL_TIME,
            WarmUp.WHEN,
            DIRECT_NODES);

    private final Settings settings;

    NodeSettings(Settings settings) {
        this.settings = settings;
        if (!settings.get(ID).matches("[A-Za-z0-9][A-Za-z0-9._-]{0,62}")) {
            throw new IllegalArgumentException("Set node.id to a name of letters, digits, dots and dashes");
        }
        if (settings.get(DIRECTORY).isEmpty()) {
            throw new IllegalArgumentException("Set node.dir to the folder for this node's state");
        }
        InetAddress host = listenAddress(0).getAddress();
        if (host == null) {
            throw new IllegalArgumentException("node.host names no known address: " + settings.get(HOST));
        }
        try {
            Network.parseAddress(advertised(1));
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(
                    "Set node.advertised_host to an IP address, or a name of letters, digits, dots and dashes: "
                            + e.getMessage(),
                    e);
        }
    }

    boolean isOnLoopback() {
        return listenAddress(0).getAddress().isLoopbackAddress();
    }

    InetSocketAddress httpAddress() {
        return listenAddress(0);
    }

    InetSocketAddress nativeAddress() {
        return listenAddress(1);
    }

    InetSocketAddress postgresAddress() {
        return listenAddress(2);
    }

    int cores() {
        return settings.get(CORES) > 0
                ? settings.get(CORES)
                : Runtime.getRuntime().availableProcessors();
    }

    long memoryBytes() {
        return settings.get(MEMORY) > 0
                ? settings.get(MEMORY)
                : Runtime.getRuntime().maxMemory() * 5 / 2;
    }

    Member member(long runId) {
        if (listenAddress(0).getAddress().isAnyLocalAddress()
                && settings.get(ADVERTISED_HOST).isEmpty()) {
            throw new IllegalArgumentException(
                    "Set node.advertised_host, since others cannot reach this node at " + settings.get(HOST));
        }
        boolean cold = settings.get(WarmUp.WHEN) != WarmUp.When.NEVER;
        return new Member(
                        settings.get(ID),
                        runId,
                        advertised(1),
                        advertised(0),
                        settings.get(ZONE),
                        settings.get(ROLES),
                        Member.State.UP,
                        false)
                .with(cold, cold ? Member.Duty.STANDBY : Member.Duty.ON);
    }

    private InetSocketAddress listenAddress(int offset) {
        return new InetSocketAddress(settings.get(HOST), settings.get(PORT) + offset);
    }

    private String advertised(int offset) {
        String host = settings.get(ADVERTISED_HOST).isEmpty() ? settings.get(HOST) : settings.get(ADVERTISED_HOST);
        return NetUtil.toSocketAddressString(host, settings.get(PORT) + offset);
    }

    private static Set<Member.Role> parseRoles(String text) {
        return Arrays.stream(text.split(","))
                .map(role -> Arrays.stream(Member.Role.values())
                        .filter(known -> known.name().equalsIgnoreCase(role.strip()))
                        .findFirst()
                        .orElseThrow(() -> new IllegalArgumentException("expected controller, ingest or query")))
                .collect(Collectors.toUnmodifiableSet());
    }
}
