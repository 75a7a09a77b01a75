package io.tidewater.sql.run;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.scan.engine.QueryErrors;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.sql.Access;
import io.tidewater.spi.table.PlainView;
import io.tidewater.spi.table.StagingTables;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.table.ViewDefinition;
import io.tidewater.sql.plan.NameSuggester;
import io.tidewater.sql.statement.ParsedCommand.ObjectKind;
import io.tidewater.sql.tree.SqlErrors;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Looks up tables, views and indexes. A name that this node knows needs no controller. */
final class NameResolver {
    private static final long REFRESH_MILLIS = 2_000;

    /** A controller that is in touch may need two commits, and gives way only when one takes 3 s. */
    private static final long SLOW_REFRESH_MILLIS = 8_000;

    /** A name in the catalog, and the table that it is or hangs on. */
    record Entry(ObjectKind kind, String name, TableDefinition table) {
        ViewDefinition view() {
            return table.views().stream()
                    .filter(view -> view.name().equals(name))
                    .findFirst()
                    .orElseThrow();
        }

        PlainView plainView() {
            return table.findPlainView(name).orElseThrow();
        }

        /** Fails unless the caller has the right on the table, and may take the name for this entry. */
        Entry usedBy(Access access, Access.Right right) {
            access.require(right, table, name);
            access.requireMeaning(name, id());
            return this;
        }

        /** An index goes by its table's. */
        long id() {
            return switch (kind) {
                case VIEW -> view().id();
                case PLAIN_VIEW -> plainView().id();
                case TABLE, INDEX -> table.id();
            };
        }

        Entry require(ObjectKind wanted) {
            if (kind != wanted) {
                throw SqlErrors.invalid("%s is a %s, not a %s", name, label(kind), label(wanted));
            }
            return this;
        }
    }

    private final Cluster cluster;

    NameResolver(Cluster cluster) {
        this.cluster = cluster;
    }

    static String label(ObjectKind kind) {
        return kind.words().toLowerCase(Locale.ROOT);
    }

    /** Fails with NOT_FOUND, or with FORBIDDEN if the caller lacks the right on the table. */
    Entry require(String name, Access access, Access.Right right, Deadline deadline) {
        return admit(find(name, deadline).orElseThrow(() -> notFound(name, access)), access, right);
    }

    /** For a caller that may add or delete the table's rows. */
    TableDefinition requireChangeable(String name, Access access, Deadline deadline) {
        Entry entry = find(name, deadline).orElseThrow(() -> notFound(name, access));
        Access.Right right =
                access.allows(Access.Right.DELETE, entry.table()) ? Access.Right.DELETE : Access.Right.WRITE;
        return entry.usedBy(access, right).require(ObjectKind.TABLE).table();
    }

    /** The table that had this name when the caller looked it up, whatever it is called now. */
    TableDefinition requireById(long tableId, String name, Access access, Access.Right right, Deadline deadline) {
        ClusterState known = cluster.state();
        TableDefinition table = (known.tables().containsKey(tableId) ? known : refresh(deadline))
                .liveTable(tableId)
                .definition();
        access.require(right, table, name);
        return table;
    }

    boolean isNameOf(String name, TableDefinition table, Deadline deadline) {
        return find(name, deadline)
                .filter(entry -> entry.kind() == ObjectKind.TABLE && entry.id() == table.id())
                .isPresent();
    }

    /** As {@link Entry#usedBy}. A plain view is refused in its own name, before any of its text can show in an error. */
    Entry admit(Entry entry, Access access, Access.Right right) {
        entry.usedBy(access, right);
        if (entry.kind() == ObjectKind.PLAIN_VIEW && right == Access.Right.READ && !mayReadSources(entry, access)) {
            throw new TidewaterException(
                    ErrorCode.FORBIDDEN,
                    "The view %s needs the read right on all that it names".formatted(entry.name()));
        }
        return entry;
    }

    /** Whether the caller may read this view only by a right on the view itself. See {@link SealedViews}. */
    boolean isSealed(Entry entry, Access access) {
        return (entry.kind() == ObjectKind.VIEW || entry.kind() == ObjectKind.PLAIN_VIEW)
                && access.allowsView(entry.id())
                && !(access.allows(Access.Right.READ, entry.table())
                        && (entry.kind() == ObjectKind.VIEW || mayReadSources(entry, access)));
    }

    /** A plain view's text can tell about every table that it reads. One that is gone goes by its name. */
    boolean mayReadSources(Entry view, Access access) {
        return mayReadSources(view, access, new HashSet<>());
    }

    private boolean mayReadSources(Entry view, Access access, Set<String> seen) {
        return view.plainView().sources().stream()
                .allMatch(name -> !seen.add(name)
                        || findKnown(name)
                                .map(source -> access.allows(Access.Right.READ, source.table())
                                        && (source.kind() != ObjectKind.PLAIN_VIEW
                                                || mayReadSources(source, access, seen)))
                                .orElseGet(() -> access.allows(Access.Right.READ, name)));
    }

    Optional<Entry> find(String name, Deadline deadline) {
        return find(cluster.state(), name).or(() -> find(refresh(deadline), name));
    }

    /** Looks only at what this node has heard. */
    Optional<Entry> findKnown(String name) {
        return find(cluster.state(), name);
    }

    /** A definition that has this schema version, which another node may have heard of first. */
    TableDefinition withSchema(TableDefinition table, int schemaVersion, Deadline deadline) {
        TableDefinition found = table.schema().version() >= schemaVersion
                ? table
                : refresh(deadline).table(table.id()).definition();
        if (found.schema().version() < schemaVersion) {
            throw QueryErrors.of(
                    ErrorCode.UNAVAILABLE, "This node has not yet heard of the latest change to " + table.name());
        }
        return found;
    }

    /** By name, all that the caller may read. */
    List<Entry> all(Access access) {
        return registered(cluster.state())
                .liveTables()
                .map(TablePlacement::definition)
                .flatMap(NameResolver::entries)
                .filter(entry -> access.allows(Access.Right.READ, entry.table()) || isSealed(entry, access))
                .sorted(Comparator.comparing(Entry::name, String.CASE_INSENSITIVE_ORDER))
                .toList();
    }

    /** The dropped tables that the caller may bring back, the latest first. */
    Stream<TableDefinition> dropped(Access access) {
        return registered(cluster.state()).tables().values().stream()
                .map(TablePlacement::definition)
                .filter(table ->
                        !table.isLive() && !StagingTables.isStaging(table) && access.allows(Access.Right.ADMIN, table))
                .sorted(Comparator.comparingLong(
                        table -> -Objects.requireNonNull(table.dropped()).atMillis()));
    }

    TidewaterException notFound(String name, Access access) {
        List<String> known = all(access).stream().map(Entry::name).toList();
        return new TidewaterException(
                ErrorCode.NOT_FOUND,
                "There is no table, view or index named \"%s\"%s"
                        .formatted(name, NameSuggester.suggestion(name, known)));
    }

    /** Fails if the controller cannot be reached: this node may be the one cut off, while DDL goes on without it. */
    ClusterState refresh(Deadline deadline) {
        Deadline limit = deadline.atMostMillis(SLOW_REFRESH_MILLIS);
        try {
            CompletableFuture<ClusterState> fresh = cluster.refresh(limit);
            limit.await(fresh.thenApply(_ -> true).completeOnTimeout(false, REFRESH_MILLIS, TimeUnit.MILLISECONDS));
            return (cluster.hearsController() ? limit : Deadline.afterMillis(0)).await(fresh);
        } catch (TidewaterException e) {
            if (!e.code().isTransient()) {
                throw e;
            }
            throw QueryErrors.of(
                    ErrorCode.UNAVAILABLE,
                    "This node cannot reach the controller for the current tables: " + e.getMessage());
        }
    }

    private static ClusterState registered(ClusterState state) {
        if (state.incarnation() == 0) {
            throw QueryErrors.of(ErrorCode.UNAVAILABLE, "This node has not yet learned the cluster's tables");
        }
        return state;
    }

    private static Optional<Entry> find(ClusterState state, String name) {
        return state
                .findTable(name)
                .or(() -> state.findTableOfView(name))
                .or(() -> state.findTableOfIndex(name))
                .stream()
                .flatMap(table -> entries(table.definition()))
                .filter(entry -> entry.name().equalsIgnoreCase(name))
                .findFirst();
    }

    static Stream<Entry> entries(TableDefinition table) {
        return Stream.of(
                        Stream.of(new Entry(ObjectKind.TABLE, table.name(), table)),
                        table.views().stream().map(view -> new Entry(ObjectKind.VIEW, view.name(), table)),
                        table.plainViews().stream().map(view -> new Entry(ObjectKind.PLAIN_VIEW, view.name(), table)),
                        table.indexes().stream().map(index -> new Entry(ObjectKind.INDEX, index.name(), table)))
                .flatMap(entries -> entries);
    }
}
