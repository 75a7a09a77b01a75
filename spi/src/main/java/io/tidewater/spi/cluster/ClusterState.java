package io.tidewater.spi.cluster;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.spi.table.TableDefinition;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * An immutable picture of the controller's decisions. Parts that have not changed are shared with the previous one,
 * so {@code ==} finds them cheaply.
 *
 * @param version rises with every change within an incarnation
 * @param incarnation rises with every restore from the store; 0 until this node has registered
 * @param tables by ID, with the dropped ones that can still be brought back. Clients see only the {@link #liveTables}
 */
public record ClusterState(
        long version,
        long incarnation,
        Map<String, Member> members,
        Map<Long, TablePlacement> tables,
        History history,
        ReadPlacement reads) {
    public static final ClusterState UNKNOWN = new ClusterState(0, 0, Map.of(), Map.of());

    public ClusterState(long version, long incarnation, Map<String, Member> members, Map<Long, TablePlacement> tables) {
        this(version, incarnation, members, tables, History.NONE);
    }

    public ClusterState(
            long version,
            long incarnation,
            Map<String, Member> members,
            Map<Long, TablePlacement> tables,
            History history) {
        this(version, incarnation, members, tables, history, ReadPlacement.NONE);
    }

    /** The query nodes that are up and serve short reads, in the order of their IDs. */
    public List<Member> readers() {
        List<Member> chosen = queryNodes(reads.readers().stream().map(members::get));
        return chosen.isEmpty() ? queryNodes(members.values().stream()) : chosen;
    }

    private static List<Member> queryNodes(Stream<Member> among) {
        return among.filter(member -> member != null
                        && member.state() == Member.State.UP
                        && member.roles().contains(Member.Role.QUERY))
                .toList();
    }

    /** Names are compared without regard to case. Tables, views and indexes share one namespace. */
    public Optional<TablePlacement> findTable(String name) {
        return find(table -> table.name().equalsIgnoreCase(name));
    }

    public Optional<TablePlacement> findTableOfView(String name) {
        return find(table -> table.views().stream().anyMatch(view -> view.name().equalsIgnoreCase(name))
                || table.findPlainView(name).isPresent());
    }

    public Optional<TablePlacement> findTableOfIndex(String name) {
        return find(
                table -> table.indexes().stream().anyMatch(index -> index.name().equalsIgnoreCase(name)));
    }

    public Stream<TablePlacement> liveTables() {
        return tables.values().stream().filter(table -> table.definition().isLive());
    }

    public Optional<TablePlacement> findLiveTable(long tableId) {
        return Optional.ofNullable(tables.get(tableId))
                .filter(table -> table.definition().isLive());
    }

    /** Fails with NOT_FOUND if the table has been dropped. */
    public TablePlacement liveTable(long tableId) {
        return findLiveTable(tableId).orElseThrow(() -> noSuchTable(tableId));
    }

    /** Fails with NOT_FOUND if the table has been erased, and with UNAVAILABLE while the state is {@link #UNKNOWN}. */
    public TablePlacement table(long tableId) {
        TablePlacement table = tables.get(tableId);
        if (table == null) {
            throw noSuchTable(tableId);
        }
        return table;
    }

    private TidewaterException noSuchTable(long tableId) {
        if (incarnation == UNKNOWN.incarnation) {
            return new TidewaterException(ErrorCode.UNAVAILABLE, "This node has not yet heard of the cluster's tables");
        }
        return new TidewaterException(
                ErrorCode.NOT_FOUND, "No table has ID %s; it may have been dropped".formatted(tableId));
    }

    private Optional<TablePlacement> find(Predicate<TableDefinition> wanted) {
        return liveTables().filter(table -> wanted.test(table.definition())).findFirst();
    }
}
