package io.tidewater.control.store;

import io.tidewater.control.plan.ListedNodes;
import io.tidewater.control.state.Command;
import io.tidewater.control.state.ControlState;
import io.tidewater.control.state.ControllerMetadata;
import io.tidewater.core.Build;
import io.tidewater.spi.cluster.History;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.lake.DurableTables;
import io.tidewater.spi.table.TableDefinition;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * What the store keeps of the controller's state. It includes the pending edit, as if that had finished.
 *
 * @param formatVersion the cluster's feature level, or 1 or 2 from a release before 0.5.0. No release reads a higher one than it knows
 * @param version of the state that it was taken from; a record is never replaced by one of a lower version
 * @param epochCeiling no epoch above this has been issued
 * @param droppedTables tables whose objects may still have to be deleted
 * @param ingestNodes the nodes that may hold logs. No other gets a replica
 * @param clusterId random, and the same in every incarnation. It is 0 in a record of release 0.2.0
 * @param voters by ID, the native addresses of the voters that keep this record
 * @param claim if not 0, nodes with empty disks mean to restore the cluster, unless it shows that it lives by erasing this
 * @param places by ID, where those voters run, if the cluster cannot serve without one of these {@link ListenerIdentity}s. Otherwise none
 * @param createdTables tables whose first version may still have to be written. Every other one has had a pointer
 * @param backedUpAtSecond if not 0, this is the record of a backup of that Unix time, which no cluster has taken up yet
 * @param displacedRuns those whose leases this record does not renew, since other runs have their nodes' IDs
 * @param downNodes those that the controller goes on without. One that reads its own ID here knows that it is cut off
 * @param history that of the incarnation, with its ancestors
 */
public record ClusterRecord(
        int formatVersion,
        long incarnation,
        long version,
        int epochCeiling,
        List<TableDefinition> tables,
        List<Long> droppedTables,
        Map<String, String> credentials,
        List<String> ingestNodes,
        long clusterId,
        Map<String, String> voters,
        long claim,
        Map<String, String> places,
        List<Long> createdTables,
        long backedUpAtSecond,
        List<Long> displacedRuns,
        List<String> downNodes,
        History history) {
    /** A restore puts this before the name of each credential in a backup, since any of them may have been removed since. */
    public static final String RESTORED_PREFIX = "restored/";

    /** The value of a credential that only says something about another. It always has room, and a restore leaves it out. */
    public static final String MARK = "";

    /** Stands for a store that has said definitely that it has no record. */
    public static final ClusterRecord NONE = noneAt(Build.STABLE_LEVEL);

    /**
     * A partition can fail over at least half this many times while the store is down. A restart of most voters skips up to this many
     * epochs, so positions stay below 2^53 through a thousand of those.
     */
    static final int EPOCH_HEADROOM = 2_000;

    /** A restore skips fewer epochs than this. Positions then stay below 2^53 through at least 15 restores. */
    static final int MAX_SKIPPED_EPOCHS = 1 << 17;

    /** More changes than a cluster can make between two records, so a version is never used twice. */
    private static final long VERSION_LEAP = 1L << 32;

    /** More changes than a cluster can make in a second. Clients ignore a route whose version is not above their last. */
    private static final long VERSIONS_PER_SECOND = 1L << 30;

    private static final long FIRST_SECOND =
            Instant.parse("2026-01-01T00:00:00Z").getEpochSecond();

    /** A clock that is far ahead must leave epochs to go on with. */
    private static final int MAX_EPOCH_BY_CLOCK = 2_000_000_000;

    public ClusterRecord {
        history = Objects.requireNonNullElse(history, History.ofEarlierRelease(clusterId, incarnation));
        downNodes = Objects.requireNonNullElse(downNodes, List.of());
        displacedRuns = Objects.requireNonNullElse(displacedRuns, List.of());
        places = Objects.requireNonNullElse(places, Map.of());
        createdTables = Objects.requireNonNullElse(createdTables, List.of());
        voters = Objects.requireNonNullElse(voters, Map.of());
    }

    /** What a new cluster of this feature level starts from. */
    static ClusterRecord noneAt(int level) {
        return new Builder().build().with(next -> next.formatVersion = level);
    }

    /** It names no voters. */
    public static ClusterRecord of(ControlState state) {
        Map<Long, TableDefinition> tables = new TreeMap<>();
        state.tables().forEach((id, table) -> tables.put(id, table.definition()));
        Map<String, String> credentials = state.credentials();
        List<Long> dropped = List.of();
        List<Long> created = List.of();
        ControllerMetadata.Pending pending = state.metadata().pending();
        switch (pending == null ? null : pending.edit()) {
            case Command.CreateTable(TableDefinition table) -> {
                tables.put(table.id(), table);
                created = List.of(table.id());
            }
            case Command.AlterTable(TableDefinition table) -> tables.put(table.id(), table);
            case Command.MoveViews(TableDefinition from, TableDefinition to) -> {
                tables.put(from.id(), from);
                tables.put(to.id(), to);
            }
            case Command.DropTable(long tableId, long _) -> {
                tables.remove(tableId);
                dropped = List.of(tableId);
            }
            case Command.SetCredential edit -> credentials = edit.applyTo(credentials);
            case Command.RaiseLevel(int level) -> tables.replaceAll((_, table) -> table.raisedTo(level));
            case null -> {}
        }
        int ceiling = state.metadata().epochCeiling();
        Builder next = new Builder();
        next.credentials = credentials;
        next.formatVersion = state.metadata().requiredLevel();
        next.incarnation = state.incarnation();
        next.version = state.version();
        next.epochCeiling =
                state.highestEpoch() > ceiling - EPOCH_HEADROOM / 2 ? Math.addExact(ceiling, EPOCH_HEADROOM) : ceiling;
        next.tables = List.copyOf(tables.values());
        next.droppedTables = dropped;
        next.ingestNodes = List.copyOf(ListedNodes.of(state));
        next.clusterId = state.metadata().clusterId();
        next.places = state.metadata().places();
        next.createdTables = created;
        next.displacedRuns = state.metadata().displaced().runIds();
        next.downNodes = state.members().values().stream()
                .filter(member -> !member.state().isRunning())
                .map(Member::id)
                .sorted()
                .toList();
        next.history = state.cluster().history();
        return next.build();
    }

    /**
     * This backup's record, with an incarnation above that of every cluster that has come from the same history, by the
     * rule of {@link #takenUpAt}. The restored tables' pointers get it too, which fences any nodes of those clusters
     * that still run.
     */
    public ClusterRecord restoredAt(Instant now, Instant backedUpAt) {
        long age = Math.clamp(now.getEpochSecond() - backedUpAt.getEpochSecond(), 0, MAX_EPOCH_BY_CLOCK);
        return with(next -> next.incarnation = Math.max(clockAt(now), incarnation + age) + 1);
    }

    private static long clockAt(Instant now) {
        return Math.clamp(now.getEpochSecond() - FIRST_SECOND, 0, MAX_EPOCH_BY_CLOCK);
    }

    /** This backup's record as that of a new cluster, which has no voters yet. No folder of an earlier cluster fits it. */
    ClusterRecord planted(long newClusterId, Instant backedUpAt) {
        return with(next -> {
            next.formatVersion = Math.max(formatVersion, Build.FIRST_LEVEL);
            next.droppedTables = List.of();
            next.credentials = new TreeMap<>();
            credentials.forEach((name, value) ->
                    next.credentials.put(name.startsWith(RESTORED_PREFIX) ? name : RESTORED_PREFIX + name, value));
            next.credentials.values().removeIf(MARK::equals);
            next.clusterId = newClusterId;
            next.voters = Map.of();
            next.claim = 0;
            next.places = Map.of();
            next.createdTables = List.of();
            next.backedUpAtSecond = Math.max(1, backedUpAt.getEpochSecond());
            next.displacedRuns = List.of();
            next.downNodes = List.of();
        });
    }

    /** Whether a restore has written it, and no cluster has taken it up yet. */
    public boolean isPlanted() {
        return backedUpAtSecond != 0;
    }

    /**
     * This record, which a restore from a backup has written, with epochs, incarnation, version and schemas above those
     * of other clusters from the same history. They share no store with this one, so only the clock can order them: no
     * cluster issues an epoch a second for long.
     */
    ClusterRecord takenUpAt(Instant now) {
        long sinceBackup = Math.max(0, now.getEpochSecond() - backedUpAtSecond);
        long clock = clockAt(now);
        int floor =
                Math.max(epochCeiling, Math.clamp(Math.max(clock, epochCeiling + sinceBackup), 0, MAX_EPOCH_BY_CLOCK));
        // Only epochs leap far ahead of the clock. The rest stay in order even if an older backup is restored later.
        long age = Math.min(sinceBackup, MAX_EPOCH_BY_CLOCK);
        return with(next -> {
            next.incarnation = Math.max(clock, incarnation);
            next.version = Math.max(clock * VERSIONS_PER_SECOND, version + age * VERSIONS_PER_SECOND);
            next.epochCeiling = floor;
            next.tables = tables.stream()
                    .map(table -> table.skipping(
                            Math.clamp(Math.max(clock, table.schema().version() + age), 0, MAX_EPOCH_BY_CLOCK)))
                    .toList();
        });
    }

    /**
     * Another cluster may have gone on from a copy of this record, and nothing in the store shows that. Each starts at an epoch
     * of its own drawing, so that bare positions, which have no history ID, are kept apart too.
     */
    ClusterRecord skippingEpochs(long random) {
        return renumber(version, Math.addExact(epochCeiling, Math.floorMod(random, MAX_SKIPPED_EPOCHS)));
    }

    /** The record of the cluster whose voters run at these places. */
    ClusterRecord keptAt(Map<String, String> newPlaces) {
        return with(next -> {
            next.places = newPlaces;
            next.backedUpAtSecond = 0;
        });
    }

    /** It also lists the nodes that the other does. */
    ClusterRecord listingThoseOf(ClusterRecord other) {
        return with(next -> next.ingestNodes = Stream.concat(ingestNodes.stream(), other.ingestNodes.stream())
                .distinct()
                .sorted()
                .toList());
    }

    ClusterRecord withHistory(History newHistory) {
        return with(next -> next.history = newHistory);
    }

    ClusterRecord with(DurableTables.Fallback fallback) {
        long tableId = fallback.table().id();
        return withTables(tables.stream()
                        .map(table -> table.id() == tableId ? fallback.table() : table)
                        .toList())
                .withHistory(history.sharingUpTo(tableId, fallback.sharedVersion()));
    }

    /** For a backup, whose tables were each chosen at a moment of their own. */
    public ClusterRecord withTables(List<TableDefinition> others) {
        return with(next -> next.tables = others);
    }

    /** The same content, numbered above every version and epoch that can be in use. */
    public ClusterRecord leap(long newIncarnation) {
        return with(next -> {
            next.incarnation = newIncarnation;
            next.version = newIncarnation == 1 && version == 0 ? 1 : version + VERSION_LEAP;
            next.epochCeiling = Math.addExact(epochCeiling, EPOCH_HEADROOM);
            next.claim = 0;
        });
    }

    public ClusterRecord renumber(long newVersion, int newEpochCeiling) {
        return with(next -> {
            next.version = newVersion;
            next.epochCeiling = newEpochCeiling;
        });
    }

    public ClusterRecord ownedBy(long newClusterId, Map<String, String> newVoters) {
        return with(next -> {
            next.clusterId = newClusterId;
            next.voters = newVoters;
            next.claim = 0;
        });
    }

    ClusterRecord withClaim(long nonce) {
        return with(next -> next.claim = nonce);
    }

    /** Whether this record holds all that the other does, so that writing the other would add nothing. */
    public boolean covers(ClusterRecord other) {
        return equals(ownedBy(other.clusterId, other.voters))
                && formatVersion >= other.formatVersion
                && epochCeiling >= other.epochCeiling
                && places.equals(other.places)
                && Set.copyOf(ingestNodes).containsAll(other.ingestNodes)
                && (version >= other.version
                        || renumber(other.version, other.epochCeiling).equals(other));
    }

    public boolean hasDefinitionsOf(ClusterRecord other) {
        return formatVersion == other.formatVersion
                && tables.equals(other.tables)
                && credentials.equals(other.credentials);
    }

    /** Whether it shows changes after this version. A {@link #leap} from that very version is none. */
    public boolean hasChangesAfter(long stateVersion) {
        return version > stateVersion && (version - stateVersion) % VERSION_LEAP != 0;
    }

    /** A cluster of release 0.2.0 has no ID yet, so its tables identify it. */
    boolean isOfAnotherCluster(ControlState state) {
        if (isPlanted()) {
            return true;
        }
        // The record gets the ID before the state does.
        if (incarnation != 0 && state.metadata().clusterId() != 0) {
            return clusterId != state.metadata().clusterId();
        }
        return !state.tables().isEmpty()
                && !tables.isEmpty()
                && Stream.concat(tables.stream().map(TableDefinition::id), droppedTables.stream())
                        .noneMatch(state.tables()::containsKey);
    }

    @Override
    public String toString() {
        return "ClusterRecord[incarnation %s, version %s]".formatted(incarnation, version);
    }

    private ClusterRecord with(Consumer<Builder> change) {
        Builder next = new Builder(this);
        change.accept(next);
        return next.build();
    }

    /** The only caller of the constructor. Its fields start with the values of an empty record. */
    private static final class Builder {
        private int formatVersion;
        private long incarnation;
        private long version;
        private int epochCeiling;
        private List<TableDefinition> tables = List.of();
        private List<Long> droppedTables = List.of();
        private Map<String, String> credentials = Map.of();
        private List<String> ingestNodes = List.of();
        private long clusterId;
        private Map<String, String> voters = Map.of();
        private long claim;
        private Map<String, String> places = Map.of();
        private List<Long> createdTables = List.of();
        private long backedUpAtSecond;
        private List<Long> displacedRuns = List.of();
        private List<String> downNodes = List.of();
        private History history = History.NONE;

        Builder() {}

        Builder(ClusterRecord from) {
            formatVersion = from.formatVersion;
            incarnation = from.incarnation;
            version = from.version;
            epochCeiling = from.epochCeiling;
            tables = from.tables;
            droppedTables = from.droppedTables;
            credentials = from.credentials;
            ingestNodes = from.ingestNodes;
            clusterId = from.clusterId;
            voters = from.voters;
            claim = from.claim;
            places = from.places;
            createdTables = from.createdTables;
            backedUpAtSecond = from.backedUpAtSecond;
            displacedRuns = from.displacedRuns;
            downNodes = from.downNodes;
            history = from.history;
        }

        ClusterRecord build() {
            return new ClusterRecord(
                    formatVersion,
                    incarnation,
                    version,
                    epochCeiling,
                    tables,
                    droppedTables,
                    credentials,
                    ingestNodes,
                    clusterId,
                    voters,
                    claim,
                    places,
                    createdTables,
                    backedUpAtSecond,
                    displacedRuns,
                    downNodes,
                    history);
        }
    }
}
