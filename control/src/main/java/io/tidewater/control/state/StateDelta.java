package io.tidewater.control.state;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.core.Build;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.wire.Records;
import io.tidewater.spi.cluster.Assignment;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.History;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.cluster.ReadPlacement;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.table.TableDefinition;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;

/**
 * The difference between two states, also called a <em>change</em>. It serves as the Raft log's entry, as the update
 * that nodes get, and, taken from the empty state, as the snapshot. A null component is unchanged.
 */
public record StateDelta(
        long baseVersion,
        long version,
        long incarnation,
        List<Member> members,
        List<String> removedMembers,
        List<TableChange> tables,
        List<Long> droppedTables,
        @Nullable List<String> ring,
        @Nullable Map<String, String> credentials,
        @Nullable ControllerMetadata ledger,
        @Nullable History history,
        @Nullable ReadPlacement reads) {
    private static final byte PLAIN_FORMAT = 1;
    private static final byte DEFLATED_FORMAT = 2;

    public record TableChange(
            long id,
            @Nullable TableDefinition definition,
            String committer,
            long committerTerm,
            List<Assigned> assigned) {
        /** The table, if this assigns all its partitions. */
        TablePlacement asWhole(TableDefinition table) {
            return apply(new TableChange(id, table, committer, committerTerm, assigned), null);
        }
    }

    /** Partitions that get the same assignment. Replica sets are few, so this is far shorter than one entry each. */
    public record Assigned(Assignment assignment, List<Integer> partitions) {}

    public static StateDelta whole(ControlState state) {
        return between(ControlState.EMPTY, state);
    }

    public static StateDelta between(ControlState from, ControlState to) {
        return new StateDelta(
                from.version(),
                to.version(),
                to.incarnation(),
                to.members().values().stream()
                        .filter(member -> !member.equals(from.members().get(member.id())))
                        .toList(),
                missing(from.members(), to.members()),
                to.tables().values().stream()
                        .filter(table -> !table.equals(
                                from.tables().get(table.definition().id())))
                        .map(table ->
                                between(from.tables().get(table.definition().id()), table))
                        .toList(),
                missing(from.tables(), to.tables()),
                ifChanged(from.ring(), to.ring()),
                ifChanged(from.credentials(), to.credentials()),
                ifChanged(from.metadata(), to.metadata()),
                ifChanged(from.cluster().history(), to.cluster().history()),
                ifChanged(from.cluster().reads(), to.cluster().reads()));
    }

    public static StateDelta decode(byte[] bytes) {
        if (bytes.length == 0 || (bytes[0] != PLAIN_FORMAT && bytes[0] != DEFLATED_FORMAT)) {
            throw new UnsupportedOperationException(
                    "The controller's state is in a format that this release cannot read");
        }
        InputStream body = new ByteArrayInputStream(bytes, 1, bytes.length - 1);
        try (InputStream in = bytes[0] == PLAIN_FORMAT ? body : new InflaterInputStream(body)) {
            return parse(in.readAllBytes());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static StateDelta parse(byte[] bytes) {
        try {
            StateDelta change = Records.fromBytes(bytes, StateDelta.class);
            if (change.ledger != null) {
                requireLevel(change.ledger.requiredLevel());
            }
            return change;
        } catch (UncheckedIOException e) {
            // A later level may have kinds and constants that this build cannot parse.
            requireLevel(Records.fromBytes(bytes, JsonNode.class)
                    .at("/ledger/featureLevel")
                    .asInt());
            throw e;
        }
    }

    /**
     * A voter that went on could lead, and would write the state without the parts that it does not know. The exception's type
     * tells it that its log is not damaged.
     */
    private static void requireLevel(int level) {
        try {
            Build.THIS.requireLevel(level, "The cluster");
        } catch (TidewaterException e) {
            throw new UnsupportedOperationException(e.getMessage(), e);
        }
    }

    public byte[] encode() {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        bytes.write(DEFLATED_FORMAT);
        try (OutputStream out = new DeflaterOutputStream(bytes)) {
            out.write(Records.toBytes(this));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }

    /** Like {@link #applyTo}, but a later whole state fits any base, and what does not fit leaves it as it is. */
    public ControlState advance(ControlState base) {
        if (baseVersion == base.version()) {
            return applyTo(base);
        }
        // Going by way of the difference keeps the unchanged parts shared.
        return baseVersion == 0 && version > base.version()
                ? between(base, applyTo(ControlState.EMPTY)).applyTo(base)
                : base;
    }

    /** The result shares all that is unchanged with {@code base}. */
    public ControlState applyTo(ControlState base) {
        if (base.version() != baseVersion) {
            throw new IllegalStateException(
                    "A change to version %s cannot apply to version %s".formatted(baseVersion, base.version()));
        }
        Map<String, Member> newMembers = new HashMap<>();
        members.forEach(member -> newMembers.put(member.id(), member));
        Map<Long, TablePlacement> newTables = new HashMap<>();
        tables.forEach(table ->
                newTables.put(table.id(), apply(table, base.tables().get(table.id()))));
        ControllerMetadata newMetadata = Objects.requireNonNullElse(ledger, base.metadata());
        return new ControlState(
                new ClusterState(
                        version,
                        incarnation,
                        merge(base.members(), newMembers, removedMembers),
                        merge(base.tables(), newTables, droppedTables),
                        historyAfter(base.cluster(), newMetadata),
                        Objects.requireNonNullElse(reads, base.cluster().reads())),
                Objects.requireNonNullElse(ring, base.ring()),
                Objects.requireNonNullElse(credentials, base.credentials()),
                newMetadata);
    }

    /** The changes of releases before 0.5.0 name none. */
    private History historyAfter(ClusterState base, ControllerMetadata newMetadata) {
        if (history != null) {
            return history;
        }
        return incarnation == base.incarnation() && !base.history().equals(History.NONE)
                ? base.history()
                : History.ofEarlierRelease(newMetadata.clusterId(), incarnation);
    }

    private static TableChange between(@Nullable TablePlacement from, TablePlacement to) {
        Map<Assignment, List<Integer>> partitions = new LinkedHashMap<>();
        for (int partition = 0; partition < to.assignments().size(); partition++) {
            Assignment assignment = to.assignments().get(partition);
            if (from == null || !assignment.equals(from.assignments().get(partition))) {
                partitions.computeIfAbsent(assignment, _ -> new ArrayList<>()).add(partition);
            }
        }
        return new TableChange(
                to.definition().id(),
                from == null ? to.definition() : ifChanged(from.definition(), to.definition()),
                to.committer(),
                to.committerTerm(),
                partitions.entrySet().stream()
                        .map(entry -> new Assigned(entry.getKey(), entry.getValue()))
                        .toList());
    }

    private static TablePlacement apply(TableChange change, @Nullable TablePlacement base) {
        TableDefinition definition = change.definition() != null
                ? change.definition()
                : Objects.requireNonNull(base).definition();
        if (base != null && change.assigned().isEmpty()) {
            return new TablePlacement(definition, base.assignments(), change.committer(), change.committerTerm());
        }
        Assignment[] assignments = base == null
                ? new Assignment[definition.partitionCount()]
                : base.assignments().toArray(Assignment[]::new);
        for (Assigned assigned : change.assigned()) {
            assigned.partitions().forEach(partition -> assignments[partition] = assigned.assignment());
        }
        return new TablePlacement(definition, List.of(assignments), change.committer(), change.committerTerm());
    }

    private static <K extends Comparable<K>, V> Map<K, V> merge(Map<K, V> base, Map<K, V> changed, List<K> removed) {
        if (changed.isEmpty() && removed.isEmpty()) {
            return base;
        }
        NavigableMap<K, V> merged = new TreeMap<>();
        merged.putAll(base);
        merged.putAll(changed);
        removed.forEach(merged::remove);
        return Collections.unmodifiableNavigableMap(merged);
    }

    private static <K> List<K> missing(Map<K, ?> from, Map<K, ?> to) {
        return from.keySet().stream().filter(key -> !to.containsKey(key)).toList();
    }

    private static <T> @Nullable T ifChanged(T from, T to) {
        return from.equals(to) ? null : to;
    }
}
