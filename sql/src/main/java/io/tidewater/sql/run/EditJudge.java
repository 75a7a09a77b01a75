package io.tidewater.sql.run;

import io.tidewater.columns.filter.PositionSet;
import io.tidewater.columns.filter.RowFilter;
import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Floors;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.Problem;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.table.Deletion;
import io.tidewater.spi.table.EditLog;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.sql.resolve.LiveScans;
import io.tidewater.sql.resolve.ResolveTools;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Decides whether an edit may commit on what it has {@linkplain EditReading read}. It may if it would have read the same just after the
 * table's last edit, so the order of commits is an order in which the edits could have run one by one. Calls block.
 */
final class EditJudge {
    /** What has come between an edit's read and its commit. */
    record Conflict(Kind kind, String table) {
        enum Kind {
            COLUMNS,
            ERASURE,
            ROWS
        }

        /** For a statement that cannot start again by itself. */
        TidewaterException toException() {
            return kind != Kind.ERASURE
                    ? Edits.overtaken()
                    : Problem.of(
                                    ErrorCode.UNAVAILABLE,
                                    "Rows of %s were erased while the statement ran; run it again".formatted(table))
                            .withRetryHint()
                            .toException();
        }
    }

    private static final List<Column> PLACES = List.of(Column.PARTITION, Column.POSITION);

    private final Cluster cluster;
    private final NameResolver names;
    private final QueryReaders readers;
    private final ResolveTools tools;

    EditJudge(Cluster cluster, NameResolver names, QueryReaders readers, ResolveTools tools) {
        this.cluster = cluster;
        this.names = names;
        this.readers = readers;
        this.tools = tools;
    }

    /** @param log the edits that this one is to follow, which are just those of the draft's latest cut */
    Optional<Conflict> judge(EditDraft draft, EditLog log, RunningQuery query) {
        EditReading read = draft.read();
        String name = read.table().name();
        Cut then = read.cut();
        if (draft.addsRows()) {
            if (!hasColumns(read.table(), then == null ? draft.latest() : then, query.deadline())) {
                return Optional.of(new Conflict(Conflict.Kind.COLUMNS, name));
            }
            Optional<Conflict> erasure = findErasure(read.sources());
            if (erasure.isPresent()) {
                return erasure;
            }
        }
        if (then == null || then.equals(draft.latest())) {
            return Optional.empty();
        }
        Since since = new Since(
                names.withSchema(definitionOf(read.table()), draft.latest().schemaVersion(), query.deadline()),
                then,
                draft.latest(),
                query);
        EditReading.Held held = read.held();
        return since.mayHaveExpired(draft.leastTime())
                        || (held != null && since.haveChanged(held))
                        || since.haveEditsChanged(read, log)
                ? Optional.of(new Conflict(Conflict.Kind.ROWS, name))
                : Optional.empty();
    }

    /** Whether the table has this definition's columns, both at the cut and now. */
    boolean hasColumns(TableDefinition table, Cut cut, Deadline deadline) {
        List<Column> columns = table.schema().columns();
        // An older definition lacks the versions of later edits, and would be fetched anew for each call.
        return columnsAt(definitionOf(table), cut, deadline).equals(columns)
                && definitionOf(table).schema().columns().equals(columns);
    }

    List<Column> columnsAt(TableDefinition table, Cut cut, Deadline deadline) {
        return names.withSchema(table, cut.schemaVersion(), deadline)
                .schema(cut.schemaVersion())
                .columns();
    }

    private TableDefinition definitionOf(TableDefinition table) {
        return cluster.state().liveTable(table.id()).definition();
    }

    /** An ERASE cannot reach the rows that a running statement has copied, so it fails that statement. */
    Optional<Conflict> findErasure(List<TableDefinition> sources) {
        ClusterState state = cluster.state();
        return sources.stream()
                .filter(then -> {
                    TablePlacement now = state.tables().get(then.id());
                    return now != null
                            && now.definition().erasures().latest()
                                    > then.erasures().latest();
                })
                .findFirst()
                .map(table -> new Conflict(Conflict.Kind.ERASURE, table.name()));
    }

    /** Whether one of these tables has another name or other columns by now. */
    boolean isAnyAltered(List<TableDefinition> tables) {
        ClusterState state = cluster.state();
        return tables.stream()
                .anyMatch(then -> state.findLiveTable(then.id())
                        .map(TablePlacement::definition)
                        .filter(now -> !now.name().equals(then.name())
                                || !now.schema().columns().equals(then.schema().columns()))
                        .isPresent());
    }

    /** Gives a check that fails once any name has passed to another table, or any plain view has another text. */
    Runnable watchNames() {
        ClusterState then = cluster.state();
        return () -> {
            ClusterState now = cluster.state();
            if (now.version() != then.version()) {
                Map<String, Object> meanings = meaningsIn(then);
                if (meaningsIn(now).entrySet().stream()
                        .anyMatch(name -> !meanings.getOrDefault(name.getKey(), name.getValue())
                                .equals(name.getValue()))) {
                    throw Edits.overtaken();
                }
            }
        };
    }

    private static Map<String, Object> meaningsIn(ClusterState state) {
        Map<String, Object> meanings = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        state.liveTables().map(TablePlacement::definition).forEach(table -> {
            meanings.put(table.name(), table.id());
            table.views().forEach(view -> meanings.put(view.name(), view.id()));
            table.plainViews().forEach(view -> meanings.put(view.name(), view.sql()));
        });
        return meanings;
    }

    /** What has happened to a table between an edit's read and its commit. */
    private final class Since {
        private final TableDefinition table;
        private final Cut then;
        private final Cut latest;
        private final RunningQuery query;

        Since(TableDefinition table, Cut then, Cut latest, RunningQuery query) {
            this.table = table;
            this.then = then;
            this.latest = latest;
            this.query = query;
        }

        /** Whether a new row of this time could be the copy of one that retention has removed. */
        boolean mayHaveExpired(long leastTime) {
            long floor = latest.floors().highestBeyond(then.floors(), PositionRanges.upTo(then.positions()));
            return floor != Floors.NO_TIME
                    && table.timeColumn()
                            .filter(time -> leastTime < RowFilter.floorOf(time.type(), floor))
                            .isPresent();
        }

        /** Streamed rows count if the last edit could read them, since they then come before that. All later ones come after this edit. */
        boolean haveEditsChanged(EditReading read, EditLog log) {
            if (then.edits() >= log.count() || read.scans().isEmpty()) {
                return false;
            }
            Cut last = then.join(log.recent().getLast().cutIn(table.id())).withFloors(latest.floors());
            Set<Integer> tested = read.scans().stream()
                    .flatMap(scan -> scan.filters().stream())
                    .map(ColumnFilter::fieldId)
                    .collect(Collectors.toSet());
            // A filter on a column that has changed since is left out.
            List<Column> known = table.schema().columns().stream()
                    .filter(column -> tested.contains(column.fieldId()))
                    .filter(columnsAt(table, then, query.deadline())::contains)
                    .filter(read.table().schema().columns()::contains)
                    .toList();
            List<ColumnFilter> common = read.scans().getFirst().filters().stream()
                    .filter(filter -> known.stream().anyMatch(column -> column.fieldId() == filter.fieldId()))
                    .filter(filter -> read.scans().stream()
                            .allMatch(scan -> scan.filters().contains(filter)))
                    .toList();
            List<Column> columns = Stream.concat(
                            known.stream(), Stream.of(Column.SIGN, Column.PARTITION, Column.POSITION))
                    .toList();
            JointConditions joint = new JointConditions(last, query);
            List<EditReading.Scan> untouched = new ArrayList<>(read.scans());
            List<EditReading.Scan> touched = new ArrayList<>();
            return anyMatch(scans().scan(changesUpTo(last, columns, common), query.deadline()), found -> {
                        if (!untouched.isEmpty()) {
                            Predicate<EditReading.Scan> passesAny = testOf(known, found);
                            untouched.removeIf(scan -> passesAny.test(scan) && touched.add(scan));
                        }
                        joint.noteChanges(found, known.size());
                        return touched.stream().anyMatch(scan -> scan.recheck() == null);
                    })
                    || !joint.findNoOthers(touched.stream()
                            .map(scan -> Objects.requireNonNull(scan.recheck()))
                            .toList());
        }

        /** Whether a scan's filters pass any of these rows, which begin with the known columns. */
        private static Predicate<EditReading.Scan> testOf(List<Column> known, ColumnBatch found) {
            int count = found.rowCount();
            if (known.isEmpty()) {
                return _ -> count > 0;
            }
            // A filter goes by field IDs, which a result lacks.
            BatchBuilder copy = new BatchBuilder(known);
            IntStream.range(0, known.size())
                    .forEach(index -> copy.column(index).addRows(found.column(index), 0, count));
            ColumnBatch rows = copy.build();
            return scan -> new RowFilter(known, scan.filters(), known, _ -> {})
                            .narrow(rows, IntStream.range(0, count).toArray(), count)
                    > 0;
        }

        /** Whether any statement or batch has changed one of these rows, or written one of their keys. */
        boolean haveChanged(EditReading.Held held) {
            return (!held.marked().isEmpty() && (haveBeenMarked(held.marked()) || haveBeenReplaced(held)))
                    || !held.rows().standAsBefore(held.rivals(), latest);
        }

        private boolean haveBeenMarked(PositionSet rows) {
            PositionSet.Builder left = new PositionSet.Builder().addAll(rows);
            for (Deletion other : tools.deletedBetween(
                    table, table.deleteCountAt(then), table.deleteCountAt(latest), query.deadline())) {
                if (!other.marksAll()) {
                    return true;
                }
                left.removeAll(tools.positionsOf(other, query.deadline()));
            }
            return left.build().count() < rows.count();
        }

        private boolean haveBeenReplaced(EditReading.Held held) {
            if (table.primaryKey() == null || then.covers(latest.positions())) {
                return false;
            }
            PositionSet.Builder marked = new PositionSet.Builder().addAll(held.marked());
            return anyMatch(
                    scans().newlyDead(changesUpTo(latest, PLACES, held.markedKeys()), query.deadline()),
                    dead -> FoundRows.hasAny(marked, dead));
        }

        private ScanRequest changesUpTo(Cut end, List<Column> columns, List<ColumnFilter> filters) {
            return new ScanRequest(
                    end, PositionRanges.between(then.positions(), end.positions()), columns, filters, null);
        }

        private LiveScans scans() {
            return new LiveScans(
                    readers.unerased(tools.engine(), List.of(table)),
                    tools,
                    List.of(new LiveScans.Start(table, table.deleteCountAt(then))));
        }

        private boolean anyMatch(BatchStream opened, Predicate<ColumnBatch> test) {
            try (BatchStream rows = query.hold(opened, BatchStream::close)) {
                for (ColumnBatch batch = rows.next(); batch != null; batch = rows.next()) {
                    if (test.test(batch)) {
                        return true;
                    }
                }
                return false;
            }
        }
    }
}
