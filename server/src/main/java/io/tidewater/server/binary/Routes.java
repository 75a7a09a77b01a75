package io.tidewater.server.binary;

import io.tidewater.core.protocol.TableRoute;
import io.tidewater.core.protocol.WriteRequest;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.cluster.TablePlacement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Tells clients who leads. In a failover thousands ask again and again, so each route is worked out once. */
final class Routes {
    // Guarded by this.
    private final Map<Long, TableRoute> byTable = new HashMap<>();
    private ClusterState state = ClusterState.UNKNOWN;
    private int featureLevel;

    synchronized TableRoute of(ClusterState latest, int latestLevel, long tableId, long knownVersion) {
        if (latestLevel > featureLevel) {
            featureLevel = latestLevel;
            byTable.clear();
        }
        if (latest.version() > state.version()) {
            state = latest;
            byTable.clear();
        }
        TableRoute route = byTable.computeIfAbsent(tableId, _ -> describe(state.table(tableId)));
        return route.version() > knownVersion ? route : route.withoutLeaders();
    }

    /** Those of the readers, so that their code stays warm, and clients' reads spare the other nodes. */
    String[] addresses(ClusterState latest) {
        return latest.readers().stream().map(Member::nativeAddress).toArray(String[]::new);
    }

    private TableRoute describe(TablePlacement table) {
        Map<String, Integer> indexes = new HashMap<>();
        List<String> addresses = new ArrayList<>();
        for (Member member : state.members().values()) {
            if (member.state() != Member.State.GONE) {
                indexes.put(member.id(), addresses.size());
                addresses.add(member.nativeAddress());
            }
        }
        int[] leaders = table.assignments().stream()
                .mapToInt(assignment -> indexes.getOrDefault(assignment.leader(), -1))
                .toArray();
        return new TableRoute(
                table.definition().id(),
                table.definition().name(),
                table.definition().schemaToWrite(),
                addresses,
                leaders,
                state.version(),
                featureLevel >= WriteRequest.NAME_LEVEL ? true : null);
    }
}
