package io.tidewater.control;

import io.tidewater.control.leader.ControllerTimeouts;
import io.tidewater.control.plan.PlacementPlanner;
import io.tidewater.core.Build;
import io.tidewater.core.wire.Network;
import io.tidewater.spi.node.Setting;
import io.tidewater.spi.node.Settings;
import java.util.Map;
import java.util.TreeMap;

final class ControlSettings {
    static final Setting<Map<String, String>> VOTERS = new Setting<>(
            "cluster.voters",
            "",
            "The controller's voters, as n1@host:port,n2@host:port,... with each one's first port. Name 3 or 5, the same on"
                    + " every node and for the life of the cluster; their addresses may change.",
            ControlSettings::parseVoters);
    static final Setting<Long> FAILURE_TIMEOUT = Setting.millis(
            "cluster.failure_timeout",
            ControllerTimeouts.DEFAULT_FAILURE_TIMEOUT_MILLIS / 1_000 + "s",
            "How long a node may leave the controller unanswered before its leaderships move. A node whose process has"
                    + " died is found out sooner, and one that has been answering late gets up to eight times as long.");
    static final Setting<Long> REPLACE_AFTER = Setting.millis(
            "cluster.replace_after",
            "60s",
            "How long a node may be down before its replicas are made again on other nodes.");
    static final Setting<Long> STEADY_AFTER = Setting.millis(
            "cluster.steady_after",
            "3s",
            "How long a node must have been up before leaderships and replicas move to it. The time doubles, up to 16 times"
                    + " this, for a node that keeps failing.");
    static final Setting<Integer> LOG_NODES = Setting.count(
            "cluster.log_nodes",
            0,
            "The fewest nodes that hold partitions; 0 is half of the ingest nodes, from 6 to 12, or a fifth if that is more, up"
                    + " to 120. Others are taken in while these are short of CPU or disk. Only voters read it.");

    static final Setting<Integer> SNAPSHOT_EVERY = Setting.count(
            "cluster.snapshot_every", 1_000, "How many entries a voter adds to its Raft log between snapshots.");

    static final Setting<Integer> INITIAL_LEVEL = Setting.count(
                    "cluster.initial_level",
                    Build.STABLE_LEVEL,
                    "The feature level at which a new cluster starts. A lower one lets an earlier release run its nodes. Only voters read it.")
            .requiring(
                    level -> level >= Build.FIRST_LEVEL && level <= Build.STABLE_LEVEL,
                    "a level from %s to %s".formatted(Build.FIRST_LEVEL, Build.STABLE_LEVEL));

    private ControlSettings() {}

    /** With one beyond the replicas, any of them can be drained. */
    static int logNodes(Settings settings) {
        int given = settings.get(LOG_NODES);
        return given == 0 ? 0 : Math.max(PlacementPlanner.REPLICAS + 1, given);
    }

    static ControllerTimeouts timeouts(Settings settings) {
        return new ControllerTimeouts(
                settings.get(FAILURE_TIMEOUT), settings.get(REPLACE_AFTER), settings.get(STEADY_AFTER));
    }

    /** By ID, each voter's native address, whose port follows its first. */
    private static Map<String, String> parseVoters(String text) {
        Map<String, String> voters = new TreeMap<>();
        for (String entry : text.split(",", -1)) {
            String[] parts = entry.strip().split("@", -1);
            int colon = parts.length == 2 ? parts[1].lastIndexOf(':') : -1;
            if (colon < 1 || parts[0].isEmpty()) {
                throw new IllegalArgumentException("expected a list such as n1@host:7401,n2@host:7405,n3@host:7409");
            }
            int firstPort = Network.parseAddress(parts[1]).getPort();
            if (voters.put(parts[0], parts[1].substring(0, colon + 1) + (firstPort + 1)) != null) {
                throw new IllegalArgumentException("voter %s is named twice".formatted(parts[0]));
            }
        }
        return voters;
    }
}
