package io.tidewater.control.leader;

import io.tidewater.control.plan.PlacementPlanner;
import io.tidewater.control.state.Command;
import io.tidewater.control.state.StateDraft;
import io.tidewater.control.state.Waivers;
import io.tidewater.control.store.ClusterRecord;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Problem;
import io.tidewater.core.wire.Records;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.table.Deletion;
import io.tidewater.spi.table.PlainView;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.table.ViewDefinition;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Validates changes to tables, credentials and the feature level before they are written to the store, and applies them
 * to the state once they are there.
 */
final class DefinitionEdits {
    private static final int MAX_PARTITIONS = 100_000;
    private static final int MAX_DEFINITION_BYTES = 1 << 20;

    /** No statement takes a DELETE back, so they leave the rest to other changes. */
    private static final int MAX_BYTES_AFTER_DELETE = MAX_DEFINITION_BYTES / 4 * 3;

    /** Packed boundaries have room of their own: for 200 DELETEs in 2,000 partitions, however far those have got. */
    private static final int MAX_BOUNDARY_BYTES = 2_400_000;

    private static final int MAX_CREDENTIAL_CHARACTERS = 1 << 20;

    private DefinitionEdits() {}

    /** Why the edit cannot be made, if it cannot. The memory is that of the smallest node. */
    static @Nullable Problem refusal(Command.Edit edit, StateDraft draft, long memoryBytes) {
        Problem overtaken = overtaken(edit, draft);
        if (overtaken != null) {
            return overtaken;
        }
        return switch (edit) {
            case Command.CreateTable(TableDefinition table) ->
                draft.tables().containsKey(table.id())
                        ? Problem.of(ErrorCode.INVALID_SQL, "Table %s already exists".formatted(table.name()))
                        : refusalOfDefinition(table, draft, memoryBytes);
            case Command.AlterTable(TableDefinition table) -> refusalOfAlter(table, draft, memoryBytes);
            case Command.MoveViews(TableDefinition from, TableDefinition to) ->
                refusalOfDefinition(to, from, draft, memoryBytes);
            case Command.DropTable _ -> null;
            case Command.RaiseLevel(int level) -> refusalOfLevel(level, draft);
            case Command.SetCredential credential ->
                credential.value() != null
                                && !credential.value().equals(ClusterRecord.MARK)
                                && credential
                                                .applyTo(draft.credentials())
                                                .toString()
                                                .length()
                                        > MAX_CREDENTIAL_CHARACTERS
                        ? Problem.of(
                                ErrorCode.TOO_LARGE,
                                String.format(
                                        Locale.ROOT,
                                        "All credentials together may take %,d characters",
                                        MAX_CREDENTIAL_CHARACTERS))
                        : null;
        };
    }

    /** Why no later state will take the edit either, if the table has gone or moved on from its revision. */
    static @Nullable Problem overtaken(Command.Edit edit, StateDraft draft) {
        return switch (edit) {
            case Command.AlterTable(TableDefinition table) -> refusalUnlessAt(table.id(), table.revision() - 1, draft);
            case Command.MoveViews(TableDefinition from, TableDefinition to) -> {
                Problem problem = overtaken(new Command.AlterTable(from), draft);
                yield problem != null ? problem : overtaken(new Command.AlterTable(to), draft);
            }
            case Command.DropTable(long tableId, long revision) -> refusalUnlessAt(tableId, revision, draft);
            case Command.CreateTable _, Command.SetCredential _, Command.RaiseLevel _ -> null;
        };
    }

    static void apply(Command.Edit edit, StateDraft draft, PlacementPlanner planner) {
        switch (edit) {
            case Command.CreateTable(TableDefinition table) -> planner.placeTable(table);
            case Command.AlterTable(TableDefinition table) ->
                Objects.requireNonNull(draft.tables().get(table.id())).redefine(table);
            case Command.MoveViews(TableDefinition from, TableDefinition to) -> {
                apply(new Command.AlterTable(from), draft, planner);
                apply(new Command.AlterTable(to), draft, planner);
            }
            case Command.DropTable(long tableId, long _) -> draft.tables().remove(tableId);
            case Command.SetCredential credential -> draft.setCredentials(credential.applyTo(draft.credentials()));
            case Command.RaiseLevel(int level) -> {
                draft.setMetadata(draft.metadata().raisedTo(level));
                changedByRaise(level, draft).forEach(table -> apply(new Command.AlterTable(table), draft, planner));
            }
        }
    }

    /** The next revisions of the tables that a raise to this level changes, dropped ones included. */
    static List<TableDefinition> changedByRaise(int level, StateDraft draft) {
        return draft.tables().values().stream()
                .map(StateDraft.Table::definition)
                .filter(table -> table.raisedTo(level).revision() != table.revision())
                .map(table -> table.raisedTo(level))
                .toList();
    }

    /** Makes the draft's tables, credentials, history and feature level those of the record. */
    static void copy(ClusterRecord record, StateDraft draft, PlacementPlanner planner) {
        draft.tables()
                .keySet()
                .retainAll(record.tables().stream().map(TableDefinition::id).collect(Collectors.toSet()));
        for (TableDefinition table : record.tables()) {
            apply(
                    draft.tables().containsKey(table.id())
                            ? new Command.AlterTable(table)
                            : new Command.CreateTable(table),
                    draft,
                    planner);
        }
        draft.setCredentials(record.credentials());
        draft.setHistory(record.history());
        draft.setMetadata(draft.metadata().raisedTo(record.formatVersion()));
    }

    /** A node that is down counts by its last run, since it may hold the only other copy of some rows. */
    private static @Nullable Problem refusalOfLevel(int level, StateDraft draft) {
        if (level < draft.metadata().featureLevel()) {
            return Problem.of(
                    ErrorCode.INVALID_REQUEST,
                    "The cluster is at feature level %s, which cannot be lowered"
                            .formatted(draft.metadata().featureLevel()));
        }
        List<String> behind = draft.members().values().stream()
                .filter(member ->
                        member.state() != Member.State.GONE && member.build().newestLevel() < level)
                .map(Member::id)
                .toList();
        return behind.isEmpty()
                ? null
                : Problem.of(
                        ErrorCode.INVALID_REQUEST,
                        "Feature level %s is unknown to %s. Start them on a release that has it, or remove them"
                                .formatted(level, String.join(", ", behind)));
    }

    private static @Nullable Problem refusalOfAlter(TableDefinition table, StateDraft draft, long memoryBytes) {
        StateDraft.Table current = Objects.requireNonNull(draft.tables().get(table.id()));
        if (Waivers.in(draft.metadata()).bar(current.definition(), table)) {
            return Problem.of(
                            ErrorCode.UNAVAILABLE,
                            "An outage of the object store has interrupted the change of %s; try again"
                                    .formatted(table.name()))
                    .withRetryAfterMillis(0);
        }
        if (draft.metadata().featureLevel() >= ViewDefinition.LEVEL
                && table.views().stream()
                        .filter(view -> current.definition().views().stream().noneMatch(old -> old.id() == view.id()))
                        .anyMatch(view -> view.featureLevel() != null && !view.isCurrent())) {
            return Problem.of(ErrorCode.UNAVAILABLE, "The cluster's feature level was raised meanwhile; try again")
                    .withRetryAfterMillis(0);
        }
        if (current.size() != table.partitionCount()) {
            return Problem.of(ErrorCode.INVALID_SQL, "A table's partition count cannot change");
        }
        return refusalOfDefinition(table, draft, memoryBytes);
    }

    private static @Nullable Problem refusalUnlessAt(long tableId, long revision, StateDraft draft) {
        StateDraft.Table current = draft.tables().get(tableId);
        if (current == null) {
            return noSuchTable(tableId);
        }
        return current.definition().revision() == revision
                ? null
                : Problem.of(
                                ErrorCode.UNAVAILABLE,
                                "Table %s was changed meanwhile; try again"
                                        .formatted(current.definition().name()))
                        .withRetryAfterMillis(0);
    }

    private static @Nullable Problem refusalOfDefinition(TableDefinition table, StateDraft draft, long memoryBytes) {
        return refusalOfDefinition(table, null, draft, memoryBytes);
    }

    /** @param giver the next revision of a table that gives up names in the same edit */
    private static @Nullable Problem refusalOfDefinition(
            TableDefinition table, @Nullable TableDefinition giver, StateDraft draft, long memoryBytes) {
        if (table.partitionCount() < 1 || table.partitionCount() > MAX_PARTITIONS) {
            return Problem.of(
                    ErrorCode.INVALID_SQL,
                    String.format(
                            Locale.ROOT,
                            "A table has 1 to %,d partitions, not %,d",
                            MAX_PARTITIONS,
                            table.partitionCount()));
        }
        StateDraft.Table current = draft.tables().get(table.id());
        if (current != null
                && table.deletions().size() > current.definition().deletions().size()
                && (bytesOf(table) > MAX_BYTES_AFTER_DELETE || boundaryBytesOf(table) > MAX_BOUNDARY_BYTES)) {
            return Problem.of(
                    ErrorCode.TOO_LARGE,
                    "The definition of %s has no room for this DELETE. %s"
                            .formatted(
                                    table.name(),
                                    boundaryBytesOf(table) == 0
                                            ? "Raise the cluster's feature level, or copy its rows to a new table"
                                            : "Copy its rows to a new table"));
        }
        boolean needsRoom = current == null
                || !(advancesErasures(current.definition(), table) || convertsDeletions(current.definition(), table));
        // A restore, a drop and a floor each add a little, and must leave the next drop or floor possible.
        if (needsRoom
                && (current == null || ClusterCapacity.grows(current.definition(), table))
                && bytesOf(table) > MAX_DEFINITION_BYTES) {
            return Problem.of(
                    ErrorCode.TOO_LARGE,
                    String.format(
                            Locale.ROOT,
                            "The definition of %s takes over %,d bytes",
                            table.name(),
                            MAX_DEFINITION_BYTES));
        }
        Map<String, String> kinds = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        draft.tables().values().stream()
                .map(StateDraft.Table::definition)
                .filter(other -> other.id() != table.id())
                .map(other -> giver != null && giver.id() == other.id() ? giver : other)
                .flatMap(DefinitionEdits::namesAndKinds)
                .forEach(name -> kinds.put(name.getKey(), name.getValue()));
        for (Map.Entry<String, String> name : namesAndKinds(table).toList()) {
            String taken = kinds.put(name.getKey(), name.getValue());
            if (taken != null) {
                return Problem.of(ErrorCode.INVALID_SQL, "%s %s already exists".formatted(taken, name.getKey()));
            }
        }
        List<TableDefinition> before = draft.tables().values().stream()
                .map(StateDraft.Table::definition)
                .toList();
        List<TableDefinition> after = Stream.concat(
                        before.stream().filter(other -> other.id() != table.id()), Stream.of(table))
                .toList();
        Map<String, PlainView> views = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        after.forEach(each ->
                each.plainViews().stream().filter(_ -> each.isLive()).forEach(view -> views.put(view.name(), view)));
        for (PlainView view : table.plainViews()) {
            boolean isNew =
                    current == null || !current.definition().plainViews().contains(view);
            if (isNew && reads(view, view.name(), views, new HashSet<>())) {
                return Problem.of(ErrorCode.INVALID_SQL, "The view %s would read itself".formatted(view.name()));
            }
        }
        return needsRoom ? ClusterCapacity.refusal(before, after, memoryBytes) : null;
    }

    private static int bytesOf(TableDefinition table) {
        return Records.toBytes(table).length - boundaryBytesOf(table);
    }

    private static int boundaryBytesOf(TableDefinition table) {
        return table.deletions().stream().mapToInt(Deletion::packedBytes).sum();
    }

    /** Such a change always fits, since it adds a few hundred bytes at most, and only once for each DELETE. */
    static boolean convertsDeletions(TableDefinition before, TableDefinition after) {
        return after.deletions().stream().filter(Deletion::needsConversion).count()
                < before.deletions().stream().filter(Deletion::needsConversion).count();
    }

    /** Such a change always fits. Any number of ERASEs in a row add one list of columns, and only so many can be pending. */
    private static boolean advancesErasures(TableDefinition before, TableDefinition after) {
        return after.erasures().latest() > before.erasures().latest()
                || after.erasures().removed() > before.erasures().removed();
    }

    /** Directly, or through other plain views. Only the controller sees two replacements that are made at once. */
    private static boolean reads(PlainView view, String name, Map<String, PlainView> views, Set<String> seen) {
        return view.sources().stream().filter(seen::add).anyMatch(source -> {
            PlainView next = views.get(source);
            return source.equalsIgnoreCase(name) || (next != null && reads(next, name, views, seen));
        });
    }

    static Stream<Map.Entry<String, String>> namesAndKinds(TableDefinition table) {
        if (!table.isLive()) {
            return Stream.empty();
        }
        return Stream.of(
                        Stream.of(Map.entry(table.name(), "Table")),
                        table.views().stream().map(view -> Map.entry(view.name(), "View")),
                        table.plainViews().stream().map(view -> Map.entry(view.name(), "View")),
                        table.indexes().stream().map(index -> Map.entry(index.name(), "Index")))
                .flatMap(names -> names);
    }

    private static Problem noSuchTable(long tableId) {
        return Problem.of(ErrorCode.NOT_FOUND, "No table has ID %s; it may have been dropped".formatted(tableId));
    }
}
