package io.tidewater.control.state;

import io.tidewater.core.Build;
import io.tidewater.core.Since;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The part of the replicated state that only the controller uses. It is small, so a change carries it whole, under the
 * stored name {@code ledger}.
 *
 * @param clusterId as the store's record has it, or 0 until a state of release 0.2.0 has been given one
 * @param epochCeiling no epoch above this is issued, and the store holds a ceiling at least as high
 * @param logsDiscarded whether an operator has given up the logs of other incarnations
 * @param pending the one edit on its way to the store. Whoever leads next finishes it
 * @param finished the IDs of the latest edits, so that a retry is not taken for a new request
 * @param unsettledVersion that of the oldest change to a meaning that a node may not know and still hold a lease, or 0
 * @param places by ID, the voters' places that the store may vouch for. They are added here first, and removed there first
 * @param removed the latest nodes that an operator has removed, so that a repeat is told from a wrong ID
 * @param replaced whether the last record that a leader could place was another cluster's, or of a later incarnation
 * @param featureLevel see {@link Build}
 * @param waivers null if there are none
 * @param spares the nodes outside the ring that the store's record lists, so that they may get replicas in an outage. They are
 *     added there first, and removed here first. Null if there are none
 */
public record ControllerMetadata(
        long clusterId,
        int epochCeiling,
        boolean logsDiscarded,
        List<String> draining,
        @Nullable Pending pending,
        List<Long> finished,
        long unsettledVersion,
        Map<String, String> places,
        Displaced displaced,
        List<String> removed,
        boolean replaced,
        int featureLevel,
        @Since(6) @Nullable Waivers waivers,
        @Since(7) @Nullable List<String> spares) {
    public static final ControllerMetadata EMPTY = new Builder().build();

    /** A request that finished within this many versions is still among {@link #finished}. */
    public static final int MAX_FINISHED = 128;

    private static final int MAX_REMOVED = 32;

    public record Pending(long requestId, Command.Edit edit) {}

    /**
     * The latest runs that lost their node's ID to a run at another place, or were removed. They may be alive, and are never members again.
     *
     * @param mayServe whether one of them may still hold a lease
     */
    public record Displaced(List<Long> runIds, boolean mayServe) {
        static final Displaced NONE = new Displaced(List.of(), false);

        private static final int MAX_RUNS = 128;

        public Displaced with(long goingRunId) {
            return new Displaced(
                    Stream.concat(Stream.of(goingRunId), runIds.stream())
                            .limit(MAX_RUNS)
                            .toList(),
                    true);
        }

        /** The operator vouches that it serves no more, so no edit waits for its lease. */
        public Displaced withRemoved(long runId) {
            return new Displaced(with(runId).runIds, mayServe);
        }
    }

    public ControllerMetadata {
        featureLevel = Math.max(featureLevel, Build.FIRST_LEVEL);
        removed = Objects.requireNonNullElse(removed, List.of());
        displaced = Objects.requireNonNullElse(displaced, Displaced.NONE);
        places = Objects.requireNonNullElse(places, Map.of());
    }

    /**
     * The feature level that a node's build must know. It includes a raise that has begun, since that will be finished.
     */
    public int requiredLevel() {
        return pending != null && pending.edit() instanceof Command.RaiseLevel(int level)
                ? Math.max(level, featureLevel)
                : featureLevel;
    }

    public ControllerMetadata raisedTo(int level) {
        return with(next -> next.featureLevel = Math.max(level, featureLevel));
    }

    public ControllerMetadata withPlaces(Map<String, String> value) {
        return with(next -> next.places = value);
    }

    public ControllerMetadata withWaivers(@Nullable Waivers value) {
        return with(next -> next.waivers = value);
    }

    public List<String> listedSpares() {
        return Objects.requireNonNullElse(spares, List.of());
    }

    public ControllerMetadata withSpares(List<String> value) {
        return with(next -> next.spares = value.isEmpty() ? null : value);
    }

    public ControllerMetadata withDisplaced(Displaced value) {
        return with(next -> next.displaced = value);
    }

    public ControllerMetadata withRemoved(String nodeId) {
        List<String> changed = Stream.concat(Stream.of(nodeId), removed.stream())
                .distinct()
                .limit(MAX_REMOVED)
                .toList();
        return with(next -> next.removed = changed);
    }

    public ControllerMetadata withReplaced(boolean value) {
        return with(next -> next.replaced = value);
    }

    public ControllerMetadata withClusterId(long value) {
        return with(next -> next.clusterId = value);
    }

    public ControllerMetadata withEpochCeiling(int value) {
        return with(next -> next.epochCeiling = value);
    }

    public ControllerMetadata withLogsDiscarded() {
        return with(next -> next.logsDiscarded = true);
    }

    public ControllerMetadata withDraining(String nodeId, boolean value) {
        Set<String> changed = new TreeSet<>(draining);
        if (value) {
            changed.add(nodeId);
        } else {
            changed.remove(nodeId);
        }
        return with(next -> next.draining = List.copyOf(changed));
    }

    public ControllerMetadata withPending(@Nullable Pending value) {
        return with(next -> next.pending = value);
    }

    public ControllerMetadata withUnsettledVersion(long value) {
        return with(next -> next.unsettledVersion = value);
    }

    /** Whether every node that serves clients knows the meanings that had changed by this version. */
    public boolean hasSettled(long version) {
        return unsettledVersion == 0 || unsettledVersion > version;
    }

    public ControllerMetadata withFinished(long requestId) {
        List<Long> changed =
                new ArrayList<>(finished.subList(finished.size() == MAX_FINISHED ? 1 : 0, finished.size()));
        changed.add(requestId);
        return with(next -> {
            next.pending = null;
            next.finished = List.copyOf(changed);
        });
    }

    private ControllerMetadata with(Consumer<Builder> change) {
        Builder next = new Builder(this);
        change.accept(next);
        return next.build();
    }

    /** The only caller of the constructor. Its fields start with the values of an empty state. */
    private static final class Builder {
        private long clusterId;
        private int epochCeiling;
        private boolean logsDiscarded;
        private List<String> draining = List.of();
        private @Nullable Pending pending;
        private List<Long> finished = List.of();
        private long unsettledVersion;
        private Map<String, String> places = Map.of();
        private Displaced displaced = Displaced.NONE;
        private List<String> removed = List.of();
        private boolean replaced;
        private int featureLevel;
        private @Nullable Waivers waivers;
        private @Nullable List<String> spares;

        Builder() {}

        Builder(ControllerMetadata from) {
            clusterId = from.clusterId;
            epochCeiling = from.epochCeiling;
            logsDiscarded = from.logsDiscarded;
            draining = from.draining;
            pending = from.pending;
            finished = from.finished;
            unsettledVersion = from.unsettledVersion;
            places = from.places;
            displaced = from.displaced;
            removed = from.removed;
            replaced = from.replaced;
            featureLevel = from.featureLevel;
            waivers = from.waivers;
            spares = from.spares;
        }

        ControllerMetadata build() {
            return new ControllerMetadata(
                    clusterId,
                    epochCeiling,
                    logsDiscarded,
                    draining,
                    pending,
                    finished,
                    unsettledVersion,
                    places,
                    displaced,
                    removed,
                    replaced,
                    featureLevel,
                    waivers,
                    spares);
        }
    }
}
