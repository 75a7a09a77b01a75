package io.tidewater.scan.trip;

import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.scan.trip.TripProtocol.Answer;
import io.tidewater.scan.trip.TripProtocol.Stop;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides what one trip asks of each node, and whether their answers make a cut with exactly its rows. It does no I/O and
 * reads no clock, and one thread at a time uses it.
 *
 * <p>Each partition goes to one node, which reads from the basis up to the position that it proves. So the rows tile the cut
 * if every node has proved all its partitions and read all that it was given.
 */
public final class Itinerary<P> {
    private static final int[] NO_PARTITIONS = new int[0];

    private final int schemaVersion;
    private final long[] positions;
    private final Map<String, Stop<P>> stops = new LinkedHashMap<>();
    private final Set<String> awaited;

    /** For each read, or null once some node has not given its rows. */
    private final List<@Nullable List<ColumnBatch>> rows = new ArrayList<>();

    /** @param stored for each read, by node, what stands for the rows up to the basis */
    public Itinerary(Leaders leaders, int schemaVersion, long[] basis, List<Map<String, List<P>>> stored) {
        this.schemaVersion = schemaVersion;
        this.positions = basis.clone();
        leaders.partitions().forEach((node, partitions) -> addStop(node, partitions, stored));
        for (Map<String, List<P>> byNode : stored) {
            rows.add(new ArrayList<>());
            for (String node : byNode.keySet()) {
                if (!stops.containsKey(node)) {
                    addStop(node, NO_PARTITIONS, stored);
                }
            }
        }
        this.awaited = new HashSet<>(stops.keySet());
    }

    private void addStop(String node, int[] partitions, List<Map<String, List<P>>> stored) {
        long[] after = new long[partitions.length];
        for (int index = 0; index < after.length; index++) {
            after[index] = positions[partitions[index]];
        }
        List<List<P>> own = new ArrayList<>(stored.size());
        for (Map<String, List<P>> byNode : stored) {
            own.add(byNode.getOrDefault(node, List.of()));
        }
        stops.put(node, new Stop<>(partitions, after, own));
    }

    public Map<String, Stop<P>> stops() {
        return stops;
    }

    public Set<String> awaited() {
        return awaited;
    }

    /** Takes a node's one answer. False means that the trip can give no cut, and is over. */
    public boolean take(String node, Answer answer) {
        if (answer.schemaVersion() > schemaVersion) {
            return false;
        }
        int[] partitions = Objects.requireNonNull(stops.get(node)).partitions();
        for (int index = 0; index < partitions.length; index++) {
            if (answer.through()[index] == TripProtocol.UNPROVED) {
                return false;
            }
            positions[partitions[index]] = answer.through()[index];
        }
        for (int read = 0; read < rows.size(); read++) {
            List<ColumnBatch> all = rows.get(read);
            List<ColumnBatch> more = answer.rows().get(read);
            if (all == null || more == null) {
                rows.set(read, null);
            } else {
                all.addAll(more);
            }
        }
        return awaited.remove(node);
    }

    /** The cut, once no node is awaited. */
    public long[] positions() {
        return positions;
    }

    /** Null unless they stand for exactly the cut. */
    public @Nullable List<ColumnBatch> rowsOf(int read) {
        return rows.get(read);
    }
}
