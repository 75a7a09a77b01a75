package io.tidewater.scan.worker;

import io.tidewater.peers.testing.LoopbackNode;
import io.tidewater.scan.testing.ReadOnlyCluster;
import io.tidewater.spi.cluster.Assignment;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.cluster.TablePlacement;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** Three {@link FakeNode}s with one table. They lead its partitions in turn, and all hold every one. */
final class FakeCluster {
    static final List<String> IDS = List.of("n0", "n1", "n2");

    /** A test may take nodes out, and must close the rest. */
    final List<FakeNode> nodes = new ArrayList<>();

    private final FakeTable table;
    private final Set<String> down = ConcurrentHashMap.newKeySet();
    final ReadOnlyCluster controller = new ReadOnlyCluster(this::state);

    FakeCluster(FakeTable table, Path directory) throws IOException {
        this(table, directory, Map.of());
    }

    FakeCluster(FakeTable table, Path directory, Map<String, String> settings) throws IOException {
        this.table = table;
        for (String id : IDS) {
            nodes.add(new FakeNode(
                    id, Files.createDirectory(directory.resolve(id)), directory, table, controller, settings));
        }
        LoopbackNode.introduce(nodes.stream().map(node -> node.network).toList());
    }

    void markDown(String id) {
        down.add(id);
        controller.announce();
    }

    private ClusterState state() {
        Map<String, Member> members = new HashMap<>();
        for (String id : IDS) {
            Member.State state = down.contains(id) ? Member.State.DOWN : Member.State.UP;
            members.put(id, new Member(id, 1, "", "", "", Set.of(Member.Role.values()), state, true));
        }
        List<Assignment> assignments = IntStream.range(0, table.definition.partitionCount())
                .mapToObj(partition -> new Assignment(1, IDS.get(partition % IDS.size()), 1, IDS, IDS))
                .toList();
        return new ClusterState(1, 1, members, Map.of(1L, new TablePlacement(table.definition, assignments, "n0", 1)));
    }
}
