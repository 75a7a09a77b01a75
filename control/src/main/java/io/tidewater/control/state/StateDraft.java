package io.tidewater.control.state;

import io.tidewater.spi.cluster.Assignment;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.History;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.cluster.ReadPlacement;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.table.TableDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** The next state while it is being decided. Every epoch and committer term is issued here, so none is issued twice. */
public final class StateDraft {
    /** One table of a draft. It copies its assignments when the first one changes. */
    public final class Table {
        private TableDefinition definition;
        private List<Assignment> assignments;
        private boolean copied;
        private String committer;
        private long committerTerm;

        private Table(TablePlacement placement) {
            definition = placement.definition();
            assignments = placement.assignments();
            committer = placement.committer();
            committerTerm = placement.committerTerm();
        }

        public TableDefinition definition() {
            return definition;
        }

        public void redefine(TableDefinition value) {
            definition = value;
        }

        public int size() {
            return assignments.size();
        }

        public Assignment get(int partition) {
            return assignments.get(partition);
        }

        /** Issues the partition's next epoch, unless that would pass the ceiling. */
        public void issueEpoch(int partition, String leader, List<String> replicas) {
            Assignment last = get(partition);
            int epoch = Math.max(last.epoch(), epochFloor) + 1;
            if (epoch <= metadata.epochCeiling()) {
                set(partition, new Assignment(epoch, leader, member(leader).runId(), replicas, last.activeReplicas()));
            }
        }

        public void activate(int partition) {
            Assignment last = get(partition);
            set(
                    partition,
                    new Assignment(last.epoch(), last.leader(), last.leaderRunId(), last.replicas(), last.replicas()));
        }

        public String committer() {
            return committer;
        }

        /** The term is the state's version, which never repeats, even across a restore. */
        public void appointCommitter(String nodeId) {
            committer = nodeId;
            committerTerm = version;
        }

        private void set(int partition, Assignment assignment) {
            if (!copied) {
                assignments = new ArrayList<>(assignments);
                copied = true;
            }
            assignments.set(partition, assignment);
        }
    }

    private final ControlState base;
    private final NavigableMap<String, Member> members = new TreeMap<>();
    private final NavigableMap<Long, Table> tables = new TreeMap<>();
    private long version;
    private long incarnation;
    private int epochFloor;
    private List<String> ring;
    private Map<String, String> credentials;
    private ControllerMetadata metadata;
    private History history;
    private ReadPlacement reads;

    public StateDraft(ControlState base) {
        this.base = base;
        members.putAll(base.members());
        base.tables().forEach((id, placement) -> tables.put(id, new Table(placement)));
        version = base.version() + 1;
        incarnation = base.incarnation();
        ring = base.ring();
        credentials = base.credentials();
        metadata = base.metadata();
        history = base.cluster().history();
        reads = base.cluster().reads();
    }

    /**
     * Goes on from the store's record, above every version and epoch that a lost history can have used. A new
     * incarnation keeps nothing of the old one.
     */
    public void leap(long newIncarnation, long newVersion, int newEpochFloor, int epochCeiling) {
        if (newIncarnation != incarnation) {
            members.clear();
            tables.clear();
            ring = List.of();
            metadata = ControllerMetadata.EMPTY;
            reads = ReadPlacement.NONE;
        }
        incarnation = newIncarnation;
        version = newVersion;
        epochFloor = newEpochFloor;
        metadata = metadata.withEpochCeiling(epochCeiling);
    }

    /** Takes the members and replicas of a placement that is no older than the base, for those of these tables that it has. */
    public void resume(Placement placement, List<TableDefinition> definitions) {
        StateDelta content = placement.content();
        members.clear();
        content.members().forEach(member -> members.put(member.id(), member));
        ring = Objects.requireNonNullElse(content.ring(), List.of());
        reads = Objects.requireNonNullElse(content.reads(), ReadPlacement.NONE);
        metadata = placement.metadata().withPending(metadata.pending());
        Map<Long, TableDefinition> known = new TreeMap<>();
        definitions.forEach(table -> known.put(table.id(), table));
        tables.forEach((id, table) -> known.put(id, table.definition));
        tables.clear();
        for (StateDelta.TableChange change : content.tables()) {
            TableDefinition definition = known.get(change.id());
            if (definition != null) {
                Table table = new Table(change.asWhole(definition));
                tables.put(change.id(), table);
                for (int partition = 0; partition < table.size(); partition++) {
                    // Its activation may be among the lost changes, so its replicas must be asked for their logs.
                    if (table.get(partition).activeReplicas().isEmpty()) {
                        table.activate(partition);
                    }
                }
            }
        }
    }

    public ControlState base() {
        return base;
    }

    /** By ID. The map is the draft's own, and may be changed. */
    public NavigableMap<String, Member> members() {
        return members;
    }

    public Member member(String nodeId) {
        return Objects.requireNonNull(members.get(nodeId), nodeId);
    }

    /** By ID. Tables may be removed from the map. */
    public NavigableMap<Long, Table> tables() {
        return tables;
    }

    /** Adds a table that has no logs yet. The first node of each replica set leads it. */
    public void addTable(TableDefinition definition, List<List<String>> replicaSets, String committer) {
        List<Assignment> assignments = replicaSets.stream()
                .map(set -> new Assignment(
                        epochFloor + 1, set.getFirst(), member(set.getFirst()).runId(), set, List.of()))
                .toList();
        tables.put(definition.id(), new Table(new TablePlacement(definition, assignments, committer, version)));
    }

    public List<String> ring() {
        return ring;
    }

    public void setRing(List<String> value) {
        ring = List.copyOf(value);
    }

    public ReadPlacement reads() {
        return reads;
    }

    public void setReads(ReadPlacement value) {
        reads = value;
    }

    public Map<String, String> credentials() {
        return credentials;
    }

    public void setCredentials(Map<String, String> value) {
        credentials = value;
    }

    public ControllerMetadata metadata() {
        return metadata;
    }

    public void setMetadata(ControllerMetadata value) {
        metadata = value;
    }

    public void setHistory(History value) {
        history = value;
    }

    /** If nothing differs from the base, the change keeps its version. */
    public StateDelta toChange() {
        NavigableMap<Long, TablePlacement> placements = new TreeMap<>();
        tables.forEach((id, table) -> placements.put(
                id, new TablePlacement(table.definition, table.assignments, table.committer, table.committerTerm)));
        ControlState unnumbered = new ControlState(
                new ClusterState(base.version(), incarnation, members, placements, history, reads),
                ring,
                credentials,
                metadata);
        if (unnumbered.equals(base)) {
            return StateDelta.between(base, base);
        }
        return StateDelta.between(
                base,
                new ControlState(
                        new ClusterState(version, incarnation, members, placements, history, reads),
                        ring,
                        credentials,
                        metadata));
    }
}
