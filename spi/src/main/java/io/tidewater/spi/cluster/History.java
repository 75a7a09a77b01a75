package io.tidewater.spi.cluster;

import io.tidewater.core.Position;
import io.tidewater.core.Token;
import io.tidewater.spi.table.TableDefinition;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One line of a cluster's rows, from a first start or a restore on, like a timeline in PostgreSQL. Two clusters that go on from
 * one copy of the store can give one position to different rows, but each draws its own history ID. Tokens and the manifests of
 * views and indexes carry it. Those of this history hold, an ancestor's hold up to the fork, and no other's hold.
 *
 * @param ancestors the histories that this one went on from, oldest first
 */
public record History(long id, List<Ancestor> ancestors) {
    public static final History NONE = new History(Token.NO_HISTORY, List.of());

    /**
     * A history, and where the next one forked from it. Each partition keeps the surviving end of every epoch, so the epoch is
     * enough to name the cut of the fork.
     *
     * @param id {@link Token#NO_HISTORY} if it is not known. Any history may then be this one
     * @param lastEpoch the ceiling of the record that the next history started from. What the ancestor did in later epochs is
     *     not here, whichever rows have those positions now
     * @param schemaVersions likewise by table ID, the last schema that is here
     */
    public record Ancestor(long id, int lastEpoch, Map<Long, Integer> schemaVersions) {}

    /** That of a cluster which a release before 0.5.0 started. Its nodes, its record and its backups each work it out alike. */
    public static History ofEarlierRelease(long clusterId, long incarnation) {
        return clusterId == 0 ? NONE : new History(clusterId + incarnation, List.of());
    }

    /** The history that goes on from a record of this one, which has this ceiling on epochs and these tables. */
    public History fork(long newId, int epochCeiling, List<TableDefinition> tables) {
        Map<Long, Integer> schemaVersions = tables.stream()
                .collect(Collectors.toMap(
                        TableDefinition::id, table -> table.schema().version(), Math::max, TreeMap::new));
        return new History(newId, ancestorsAnd(new Ancestor(id, epochCeiling, schemaVersions)));
    }

    /** For tables that are newer than the record which was put back beside them, and so have rows of a history that it lacks. */
    public History withUnknownAncestor(int lastEpoch) {
        return new History(id, ancestorsAnd(new Ancestor(Token.NO_HISTORY, lastEpoch, Map.of())));
    }

    /** This history, which has a table's statements only up to this schema version from any ancestor. */
    public History sharingUpTo(long tableId, int schemaVersion) {
        return new History(
                id,
                ancestors.stream()
                        .map(ancestor -> {
                            Map<Long, Integer> versions = new TreeMap<>(ancestor.schemaVersions());
                            versions.computeIfPresent(tableId, (_, last) -> Math.min(last, schemaVersion));
                            return new Ancestor(ancestor.id(), ancestor.lastEpoch(), versions);
                        })
                        .toList());
    }

    /** The ID of the history that wrote a position of this one. A retry after a restore so gets the original's token. */
    public long idAt(long tableId, long position) {
        for (Ancestor ancestor : ancestors) {
            // A table starts at epoch 1 whenever it is created.
            if (ancestor.id() != Token.NO_HISTORY
                    && Position.epoch(position) <= ancestor.lastEpoch()
                    && ancestor.schemaVersions().containsKey(tableId)) {
                return ancestor.id();
            }
        }
        return id;
    }

    /**
     * Whether a position of that history, if it has survived here, is of the same row. It is taken to be so if the history is not
     * named, since each restore goes on in a range of epochs of its own.
     */
    public boolean shares(long historyId, long position) {
        return isOwn(historyId)
                || ancestors(historyId).anyMatch(ancestor -> Position.epoch(position) <= ancestor.lastEpoch());
    }

    /** Whether a schema version of that history, if the table has it here, has the same columns. */
    public boolean sharesSchema(long historyId, long tableId, int version) {
        return isOwn(historyId)
                || ancestors(historyId)
                        .anyMatch(
                                ancestor -> version <= ancestor.schemaVersions().getOrDefault(tableId, version));
    }

    private boolean isOwn(long historyId) {
        return historyId == id || historyId == Token.NO_HISTORY;
    }

    private Stream<Ancestor> ancestors(long historyId) {
        return ancestors.stream().filter(ancestor -> ancestor.id() == historyId || ancestor.id() == Token.NO_HISTORY);
    }

    private List<Ancestor> ancestorsAnd(Ancestor latest) {
        return Stream.concat(ancestors.stream(), Stream.of(latest)).toList();
    }
}
