package io.tidewater.sql.resolve;

import io.tidewater.core.Cut;
import io.tidewater.core.Position;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.scan.CutExpiry;
import io.tidewater.scan.engine.EngineStatement;
import io.tidewater.scan.engine.Input;
import io.tidewater.scan.engine.Results;
import io.tidewater.scan.engine.StoredConditions;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.table.AddedRanks;
import io.tidewater.spi.table.Deletion;
import io.tidewater.spi.table.EditLog;
import io.tidewater.spi.table.PrimaryKey;
import io.tidewater.spi.table.TableDefinition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which of a table's stored rows are dead at a cut, as far as one read can tell. It is a function of the cut alone:
 *
 * <ul>
 *   <li>A row is dead if another of its primary key outranks it, even a deleted one. The rows that edits have
 *       added go by their {@link AddedRanks}.
 *   <li>A {@link Deletion} that counts at the cut marks the rows that were winners at its boundary and meet its condition. A
 *       marked row is dead, and so is any other of its key and version. An edit marks the winners that it found.
 * </ul>
 *
 * The changes between two cuts are the rows that are live at just one of them.
 */
public final class DeadRows {
    /** Which rows a read gives. */
    enum Wanted {
        /** The live ones, or else the changes. */
        LIVE,
        /** Those that are dead at the cut, and were live or not yet written at the earlier one. */
        NEWLY_DEAD,
        /** All, with the sign -1 if a DELETE hides them, and otherwise 1. */
        ALL
    }

    /** The input that has the rows as they were written. */
    static final String STORED = "stored_rows";

    /** The input that has, for each partition, its position at the earlier cut as b0, and at each deletion as b1, b2 and so on. */
    private static final String BOUNDARIES = "boundaries";

    /** The input that has the steps of the {@link AddedRanks}. */
    private static final String STEPS = "added_steps";

    /** The log in which a row ranks. */
    private static final String LOG = "row_log";

    /** See {@link AddedRanks#turnOf}. */
    private static final String TURN = "row_turn";

    /** No condition moves past a limit, so none can fail on a dead row. This one is more than any table has. */
    private static final String BARRIER = " LIMIT " + (1L << 61);

    private final TableDefinition table;
    private final List<Column> key;
    private final List<Column> version;
    private final Cut cut;
    private final Wanted wantedRows;
    private final @Nullable PositionRanges added;

    /** Those that count at the cut, and can have marked a wanted row. SQL numbers them from 1. */
    private final List<Deletion> deletions = new ArrayList<>();

    /** How many of them count at the earlier cut. */
    private final int earlierDeletions;

    private final boolean showsDeleted;
    private final ResolveTools.Edited edited;

    /**
     * @param added for changes, the rows that the cut has and the earlier one lacks
     * @param filters no row that fails one is wanted
     */
    DeadRows(
            LiveScans.Start start,
            Cut cut,
            @Nullable PositionRanges added,
            List<ColumnFilter> filters,
            ResolveTools.Edited edited) {
        this(start, cut, added, filters, edited, Wanted.LIVE);
    }

    DeadRows(
            LiveScans.Start start,
            Cut cut,
            @Nullable PositionRanges added,
            List<ColumnFilter> filters,
            ResolveTools.Edited edited,
            Wanted wantedRows) {
        this.wantedRows = wantedRows;
        this.edited = edited;
        this.table = start.table();
        PrimaryKey primaryKey = table.primaryKey();
        this.key = keyOf(table);
        this.version = primaryKey == null
                ? List.of()
                : primaryKey.versionIn(table.schema()).stream().toList();
        this.cut = cut;
        this.added = added;
        this.showsDeleted = start.showsDeleted();
        int count = showsDeleted && key.isEmpty() ? 0 : table.deleteCountAt(cut);
        // Without a key, what was deleted before the earlier cut has no bearing on a row that came after it.
        if (added == null || !key.isEmpty() || count > start.deletions()) {
            addRelevant(0, start.deletions(), filters);
        }
        this.earlierDeletions = deletions.size();
        addRelevant(start.deletions(), count, filters);
    }

    private void addRelevant(int after, int through, List<ColumnFilter> filters) {
        Predicate<Deletion> isRelevant = deletion -> mayHide(table, deletion, filters);
        table.deletions().stream().limit(through).skip(after).filter(isRelevant).forEach(deletions::add);
        deletions.addAll(edited.between(table.editsAmong(after), table.editsAmong(through), isRelevant));
    }

    /** Whether one of the table's DELETEs, or of these edits, may have hidden a row that meets the filters. */
    public static boolean mayBeDeleted(TableDefinition table, EditLog edits, List<ColumnFilter> filters) {
        return Stream.concat(table.deletions().stream(), edits.removed())
                .anyMatch(deletion -> mayHide(table, deletion, filters));
    }

    /** Likewise, whether they may have added one. */
    public static boolean mayBeAdded(TableDefinition table, EditLog edits, List<ColumnFilter> filters) {
        return edits.hasAddedRows()
                && mayHaveTimes(table, Long.MIN_VALUE, edits.added().lastTime(), filters);
    }

    private static boolean mayHide(TableDefinition table, Deletion deletion, List<ColumnFilter> filters) {
        return mayHaveTimes(table, deletion.leastTime(), deletion.lastTime(), filters);
    }

    private static boolean mayHaveTimes(TableDefinition table, long first, long last, List<ColumnFilter> filters) {
        return filters.stream()
                .filter(filter -> filter.fieldId() == table.timeFieldId())
                .noneMatch(filter -> (last < Long.MAX_VALUE && CutExpiry.startsAt(filter, last + 1))
                        || (filter.upper() instanceof Long upper && upper < first));
    }

    /** The columns of the primary key, if there is one. Those by which files are ordered come first. */
    public static List<Column> keyOf(TableDefinition table) {
        PrimaryKey key = table.primaryKey();
        return key == null
                ? List.of()
                : key.columnsIn(table.schema()).stream()
                        .sorted(Comparator.comparingInt(column -> column.fieldId() == table.keyFieldId()
                                ? 0
                                : column.fieldId() == table.timeFieldId() ? 1 : 2))
                        .toList();
    }

    static boolean needsRanks(TableDefinition table, Cut cut) {
        return table.primaryKey() != null && cut.position(table.partitionCount()) != Position.NONE;
    }

    /** Null if the cut has no added rows that need them. It may block. */
    @Nullable
    AddedRanks addedRanks() {
        return needsRanks(table, cut) ? edited.ranksThrough(table, cut.position(table.partitionCount())) : null;
    }

    TableDefinition table() {
        return table;
    }

    Wanted wantedRows() {
        return wantedRows;
    }

    /** Whether no wanted row can be dead. */
    boolean areNone() {
        return key.isEmpty() && deletions.isEmpty();
    }

    boolean hasDeletions() {
        return !deletions.isEmpty();
    }

    /** If not, only an added row can change its key. */
    boolean hasNewDeletions() {
        return deletions.size() > earlierDeletions;
    }

    /** Those that {@link #select} applies. */
    List<Deletion> deletions() {
        return deletions;
    }

    /** Those that do not count at the earlier cut. */
    List<Deletion> newDeletions() {
        return deletions.subList(earlierDeletions, deletions.size());
    }

    /** A SELECT of the keys of the {@link #STORED} rows that meet one of the conditions. */
    EngineStatement selectKeys(StoredConditions marking) {
        return EngineStatement.of("SELECT " + namesOf(key) + " FROM " + STORED + " WHERE " + marking.any());
    }

    /** A SELECT of the {@link #STORED} rows, each with the number of the first deletion that came after it was replaced. */
    EngineStatement selectWithBeatenBy(List<Column> stored) {
        Map<String, Input> inputs = new HashMap<>();
        String rows = withBeatenBy(withBoundaries(ranked(inputs), inputs));
        return new EngineStatement("SELECT " + namesOf(stored) + ", beaten_by FROM " + rows, List.of(), inputs);
    }

    /** Empty if the table has none. */
    List<Column> key() {
        return key;
    }

    /** Of one key's rows, the one that is highest in these wins, but for {@link #addedRanks}. */
    List<Column> rank() {
        return Stream.concat(version.stream(), Stream.of(Column.PARTITION, Column.POSITION))
                .toList();
    }

    @Nullable
    PositionRanges added() {
        return added;
    }

    /** The filters that pass all of a key's rows or none. Any other could leave out a winner, and keep a row that it has beaten. */
    List<ColumnFilter> onKey(List<ColumnFilter> filters) {
        return filters.stream()
                .filter(filter -> key.stream().anyMatch(column -> column.fieldId() == filter.fieldId()))
                .toList();
    }

    /** What must be read to give these columns, under names that cannot clash. A predicate's may have been dropped since. */
    List<Column> storedColumns(List<Column> wanted) {
        List<Column> tested = deletions.stream()
                .flatMap(deletion -> deletion.fieldIds().stream())
                .distinct()
                .map(fieldId -> Column.lastIn(table.schemas(), fieldId))
                .flatMap(Optional::stream)
                .toList();
        Map<Integer, Column> byField = new LinkedHashMap<>();
        Stream.of(wanted, key, rank(), tested)
                .flatMap(List::stream)
                .filter(column -> !column.equals(Column.SIGN))
                .forEach(column -> byField.putIfAbsent(column.fieldId(), plainlyNamed(column)));
        return List.copyOf(byField.values());
    }

    /** A SELECT of the wanted rows. It has all its inputs but {@link #STORED}, which must suit the deletions' conditions. */
    EngineStatement select(List<Column> wanted, StoredConditions conditions) {
        String change = sign();
        boolean hasBoundaries = added != null || hasDeletions();
        Map<String, Input> inputs = new HashMap<>();
        String ranked = ranked(inputs);
        // A list of positions that was read after the window would be sorted along with each row.
        String rows = hasBoundaries ? with(isWithin(0), "was_written", withBoundaries(ranked, inputs)) : ranked;
        // DuckDB would otherwise move the test of the change down, and copy every boundary into each predicate.
        String signed = hasDeletions()
                ? with(change, "change", withHiddenBy(rows, conditions) + BARRIER)
                : with(change, "change", rows);
        return new EngineStatement(
                "SELECT %s FROM %s WHERE change <> 0".formatted(items(wanted), signed) + BARRIER, List.of(), inputs);
    }

    /** A row's sign, which is 0 if it is not wanted. */
    private String sign() {
        String isLive = isLive(List.of(), deletions.size());
        String wasWritten = "was_written";
        String wasLive = isLive(List.of(wasWritten), earlierDeletions);
        return switch (wantedRows) {
            case LIVE ->
                added == null
                        ? "(%s)::INTEGER".formatted(isLive)
                        : "(%s)::INTEGER - (%s AND %s)::INTEGER".formatted(isLive, wasWritten, wasLive);
            case NEWLY_DEAD -> "-(NOT (%s) AND (NOT %s OR (%s)))::INTEGER".formatted(isLive, wasWritten, wasLive);
            case ALL ->
                hasDeletions() ? "CASE WHEN hidden_by > %s THEN 1 ELSE -1 END".formatted(deletions.size()) : "1";
        };
    }

    /** The stored rows, with a {@link #LOG} and a {@link #TURN} if they need them. */
    private String ranked(Map<String, Input> inputs) {
        AddedRanks ranks = addedRanks();
        if (ranks == null) {
            return STORED;
        }
        int logs = table.partitionCount();
        String rows = withTurns(ranks, inputs);
        String log = "CASE WHEN %s THEN %s WHEN %s <= %s THEN %s ELSE 0 END"
                .formatted(
                        isStreamed(), nameOf(Column.PARTITION), nameOf(Column.POSITION), ranks.floatsAfter(), logs - 1);
        if (cut.position(logs) <= ranks.floatsAfter()) {
            return with(log, LOG, rows);
        }
        String highest = "max(%s) OVER (PARTITION BY %s, %s ORDER BY %s, %s ROWS UNBOUNDED PRECEDING)"
                .formatted(log, namesOf(key), namesOf(version), TURN, isStreamed());
        return with(
                "CASE WHEN %s THEN %s ELSE %s END".formatted(isStreamed(), nameOf(Column.PARTITION), highest),
                LOG,
                rows);
    }

    /** It finds a row's step among its log's by halving, since DuckDB may plan a join by ranges as a nested loop. */
    private String withTurns(AddedRanks ranks, Map<String, Input> inputs) {
        List<Column> columns = List.of(
                new Column(0, "log", ColumnType.INTEGER, false),
                new Column(1, "ends", ColumnType.BIGINT, false),
                new Column(2, "bases", ColumnType.BIGINT, false));
        BatchBuilder steps = new BatchBuilder(columns);
        // By log, how many steps come before its own.
        int[] starts = new int[table.partitionCount() + 1];
        int most = 0;
        for (int each = 0; each < table.partitionCount(); each++) {
            int log = each;
            starts[log + 1] = starts[log];
            ranks.stepsOf(log).forEach((through, basis) -> {
                steps.column(0).addInt(log);
                steps.column(1).addLong(through);
                steps.column(2).addLong(basis);
                starts[log + 1]++;
            });
            most = Math.max(most, starts[log + 1] - starts[log]);
        }
        inputs.put(STEPS, new Input.Batches(Results.columnsOf(columns), List.of(steps.build())));
        String position = nameOf(Column.POSITION);
        String rows = """
                (SELECT *, starts[%1$s + 1] AS passed, starts[%1$s + 2] AS last_step FROM %2$s CROSS JOIN (SELECT %3$s AS starts, \
                list(ends ORDER BY log, ends) AS ends, list(bases ORDER BY log, ends) AS bases FROM %4$s))\
                """.formatted(nameOf(Column.PARTITION), STORED, Arrays.toString(starts), STEPS);
        for (int stride = Integer.highestOneBit(most); stride > 0; stride /= 2) {
            rows =
                    "(SELECT * REPLACE (passed + CASE WHEN passed + %1$s <= last_step AND bases[passed + %1$s] < %2$s THEN %1$s ELSE 0 END AS passed) FROM %3$s)"
                            .formatted(stride, position, rows);
        }
        String turn = "CASE WHEN NOT %s THEN %s WHEN passed > starts[%s + 1] THEN ends[passed] ELSE %s END"
                .formatted(isStreamed(), position, nameOf(Column.PARTITION), Position.NONE);
        return "(SELECT * EXCLUDE (starts, ends, bases, passed, last_step), %s AS %s FROM %s)"
                .formatted(turn, TURN, rows);
    }

    private String isStreamed() {
        return "(%s < %s)".formatted(nameOf(Column.PARTITION), table.partitionCount());
    }

    /** Each becomes a list. In a join by partition DuckDB may hash the stored rows, whose few values make that a hundred times slower. */
    private String withBoundaries(String rows, Map<String, Input> inputs) {
        inputs.put(BOUNDARIES, boundaries());
        return IntStream.rangeClosed(0, deletions.size())
                .mapToObj("list(b%1$s ORDER BY partition_id) AS b%1$s"::formatted)
                .collect(Collectors.joining(", ", rows + " CROSS JOIN (SELECT ", " FROM " + BOUNDARIES + ")"));
    }

    private static String isWithin(int boundary) {
        return "(%s <= b%s[%s + 1])".formatted(nameOf(Column.POSITION), boundary, nameOf(Column.PARTITION));
    }

    /** Whether a row is the first of those that agree with it in the key and in these expressions, and outlives so many deletions. */
    private String isLive(List<String> alike, int deletionCount) {
        String wins = key.isEmpty() ? "true" : "row_number() OVER (%s) = 1".formatted(byRank(alike));
        if (deletionCount == 0) {
            return wins;
        }
        return showsDeleted
                ? wins + " OR first_value(hidden_by) OVER (" + byRank(alike) + ") <= " + deletionCount
                : wins + " AND hidden_by > " + deletionCount;
    }

    /** Boundaries only rise, so a row is its key's winner from the first deletion that saw it up to the first that saw a higher one. */
    private String withBeatenBy(String stored) {
        return with(
                key.isEmpty()
                        ? Integer.toString(deletions.size() + 1)
                        : "coalesce(min(seen_by) OVER (%s ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING), %s)"
                                .formatted(byRank(List.of()), deletions.size() + 1),
                "beaten_by",
                with(first(DeadRows::isWithin), "seen_by", stored));
    }

    /** Adds the number of the first deletion that hides each row, or else one beyond the last. */
    private String withHiddenBy(String stored, StoredConditions conditions) {
        String rows = withBeatenBy(stored);
        String markedBy = first(number -> deletions.get(number - 1).marksAll()
                ? conditions.sql(number)
                : "CASE WHEN seen_by <= %1$s AND %1$s < beaten_by THEN %2$s END"
                        .formatted(number, conditions.sql(number)));
        return version.isEmpty()
                ? with(markedBy, "hidden_by", rows)
                : with(
                        "min(marked_by) OVER (PARTITION BY %s, %s)".formatted(namesOf(key), namesOf(version)),
                        "hidden_by",
                        with(markedBy, "marked_by", rows));
    }

    /** The number of the first deletion for which the condition holds. */
    private String first(IntFunction<String> condition) {
        return IntStream.rangeClosed(1, deletions.size())
                .mapToObj(number -> "WHEN %s THEN %s".formatted(condition.apply(number), number))
                .collect(Collectors.joining(" ", "CASE ", " ELSE %s END".formatted(deletions.size() + 1)));
    }

    private String byRank(List<String> alike) {
        return "PARTITION BY %s ORDER BY %s"
                .formatted(
                        Stream.concat(Stream.of(namesOf(key)), alike.stream()).collect(Collectors.joining(", ")),
                        rankValues().stream().map(value -> value + " DESC").collect(Collectors.joining(", ")));
    }

    private List<String> rankValues() {
        List<String> values =
                new ArrayList<>(rank().stream().map(DeadRows::nameOf).toList());
        if (needsRanks(table, cut)) {
            values.addAll(version.size(), List.of(LOG, TURN, isStreamed()));
        }
        return values;
    }

    private static String with(String value, String name, String rows) {
        return "(SELECT *, %s AS %s FROM %s)".formatted(value, name, rows);
    }

    private Input boundaries() {
        long[] starts = cut.positions().clone();
        for (int range = 0; added != null && range < added.size(); range++) {
            starts[added.partition(range)] = added.after(range);
        }
        List<Column> columns = new ArrayList<>(List.of(new Column(0, "partition_id", ColumnType.INTEGER, false)));
        IntStream.rangeClosed(0, deletions.size())
                .forEach(number -> columns.add(new Column(number + 1, "b" + number, ColumnType.BIGINT, false)));
        BatchBuilder rows = new BatchBuilder(columns);
        IntStream.range(0, starts.length).forEach(rows.column(0)::addInt);
        LongStream.of(starts).forEach(rows.column(1)::addLong);
        // One that has no boundary sees no row that those before it did not.
        List<Long> seen = List.of();
        for (int index = 0; index < deletions.size(); index++) {
            seen = deletions.get(index).marksAll() ? seen : deletions.get(index).boundary();
            Stream.concat(seen.stream(), Stream.generate(() -> Position.NONE))
                    .limit(starts.length)
                    .forEach(rows.column(index + 2)::addLong);
        }
        return new Input.Batches(Results.columnsOf(columns), List.of(rows.build()));
    }

    /** They get no aliases, since a user's name could hide a stored column's. */
    private static String items(List<Column> wanted) {
        return wanted.stream()
                .map(column -> column.equals(Column.SIGN) ? "change" : nameOf(column))
                .collect(Collectors.joining(", "));
    }

    static Column plainlyNamed(Column column) {
        return column.readAs(nameOf(column), column.type(), column.nullable());
    }

    private static String namesOf(List<Column> columns) {
        return columns.stream().map(DeadRows::nameOf).collect(Collectors.joining(", "));
    }

    private static String nameOf(Column column) {
        return Deletion.nameOf(column.fieldId());
    }
}
