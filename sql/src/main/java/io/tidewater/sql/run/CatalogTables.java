package io.tidewater.sql.run;

import io.tidewater.core.Deadline;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.Identifiers;
import io.tidewater.spi.sql.Access;
import io.tidewater.spi.sql.SqlDialect;
import io.tidewater.spi.sql.SystemTable;
import io.tidewater.spi.table.PrimaryKey;
import io.tidewater.spi.table.Stemming;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.sql.plan.ViewCompiler;
import io.tidewater.sql.run.NameResolver.Entry;
import io.tidewater.sql.statement.ParsedCommand.ObjectKind;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** {@code system.tables}, {@code system.dropped_tables} and {@code system.columns}. */
final class CatalogTables {
    /** A column of a table or view. */
    record Described(String name, String type, boolean nullable) {}

    private final NameResolver names;
    private final ViewCompiler views;
    private final Supplier<Selects> selects;

    CatalogTables(NameResolver names, ViewCompiler views, Supplier<Selects> selects) {
        this.selects = selects;
        this.names = names;
        this.views = views;
    }

    SystemTable tables() {
        return new ComputedTable(
                "tables",
                "name TEXT, kind TEXT, table_name TEXT, table_id BIGINT, partitions INTEGER, schema_version INTEGER,"
                        + " time_column TEXT, key_column TEXT, retention_ms BIGINT, definition TEXT,"
                        + " primary_key TEXT, version_column TEXT",
                (access, _) -> names.all(access).stream().map(entry -> tableRow(entry, access)));
    }

    SystemTable droppedTables() {
        return new ComputedTable(
                "dropped_tables",
                "name TEXT, table_id BIGINT, partitions INTEGER, dropped_by TEXT, dropped_at TIMESTAMPTZ, kept_until TIMESTAMPTZ",
                (access, _) -> names.dropped(access).map(CatalogTables::droppedRow));
    }

    SystemTable columns() {
        return new ComputedTable(
                "columns",
                "table_name TEXT, column_name TEXT, ordinal INTEGER, type TEXT, nullable BOOLEAN,"
                        + " primary_key_ordinal INTEGER, postgres_dialect_type TEXT",
                (access, deadline) -> names.all(access).stream().flatMap(entry -> columnRows(entry, access, deadline)));
    }

    List<Described> describe(Entry entry, Access access, Deadline deadline) {
        return switch (entry.kind()) {
            case TABLE ->
                entry.table().schema().columns().stream()
                        .map(column -> new Described(column.name(), column.sqlType(), column.nullable()))
                        .toList();
            case VIEW ->
                describe(
                        names.isSealed(entry, access)
                                ? columnsOfQuery(entry, SqlDialect.DUCKDB, access, deadline)
                                : views.compile(entry.table(), entry.view(), deadline)
                                        .columns());
            case PLAIN_VIEW -> describe(columnsOfQuery(entry, SqlDialect.DUCKDB, access, deadline));
            case INDEX -> List.of();
        };
    }

    private List<ResultColumn> columnsOfQuery(Entry view, SqlDialect dialect, Access access, Deadline deadline) {
        String sql = dialect.mark("SELECT * FROM " + Identifiers.quote(view.name()));
        return selects.get()
                .binder()
                .describe(selects.get().parse(sql, 0, deadline), access, deadline)
                .columns();
    }

    /** As a query in PostgreSQL's dialect has them, where a sum of INTEGERs is a BIGINT. A table's have their lengths. */
    private List<String> typesInPostgres(Entry entry, List<Described> columns, Access access, Deadline deadline) {
        if (entry.kind() == ObjectKind.TABLE) {
            return entry.table().schema().columns().stream()
                    .map(Column::declaredType)
                    .toList();
        }
        List<ResultColumn> shown = shownInPostgres(entry, access, deadline);
        return IntStream.range(0, columns.size())
                .mapToObj(index -> {
                    String own = columns.get(index).type();
                    String other =
                            shown.size() == columns.size() ? shown.get(index).postgresType() : null;
                    if (ResultColumn.UNKNOWN_TYPE.equals(other)) {
                        return "TEXT";
                    }
                    boolean differs = other != null
                            && !other.isEmpty()
                            && (own.endsWith("]")
                                    || own.matches("JSON|INTEGER|BIGINT|HUGEINT|DOUBLE|DECIMAL\\(38, ?0\\)"))
                            && !(own.startsWith("DECIMAL") && other.startsWith("DECIMAL"));
                    return other != null && differs ? other.replaceFirst("^DECIMAL\\(.*\\)$", "DECIMAL") : own;
                })
                .toList();
    }

    /** None for a table, and for a view that the dialect refuses to read whole. */
    private List<ResultColumn> shownInPostgres(Entry entry, Access access, Deadline deadline) {
        try {
            return entry.kind() == ObjectKind.VIEW || entry.kind() == ObjectKind.PLAIN_VIEW
                    ? columnsOfQuery(entry, SqlDialect.POSTGRES, access, deadline)
                    : List.of();
        } catch (TidewaterException e) {
            if (e.code().isTransient()) {
                throw e;
            }
            return List.of();
        }
    }

    static List<Described> describe(List<ResultColumn> columns) {
        return columns.stream()
                .map(column -> new Described(
                        column.name(), column.sqlType().replace(ResultColumn.NUMERIC_TEXT, "DECIMAL(38,24)"), true))
                .toList();
    }

    static String kindOf(Entry entry) {
        return entry.kind().name().toLowerCase(Locale.ROOT);
    }

    private Stream<List<@Nullable Object>> columnRows(Entry entry, Access access, Deadline deadline) {
        List<List<@Nullable Object>> rows = new ArrayList<>();
        List<Described> columns;
        List<String> inPostgres;
        try {
            columns = describe(entry, access, deadline);
            inPostgres = typesInPostgres(entry, columns, access, deadline);
        } catch (TidewaterException e) {
            // One view that cannot be read, as when its sources are gone or closed to this caller, must not hide all
            // columns.
            if (e.code().isTransient()) {
                throw e;
            }
            return Stream.empty();
        }
        List<String> keyNames = primaryKeyOf(entry);
        for (Described column : columns) {
            int inKey = keyNames.indexOf(column.name());
            rows.add(Arrays.asList(
                    entry.name(),
                    column.name(),
                    rows.size() + 1,
                    column.type(),
                    column.nullable(),
                    inKey < 0 ? null : inKey + 1,
                    inPostgres.get(rows.size())));
        }
        return rows.stream();
    }

    private List<@Nullable Object> tableRow(Entry entry, Access access) {
        if (names.isSealed(entry, access)) {
            return Arrays.asList(
                    entry.name(), kindOf(entry), null, null, null, null, null, null, null, null, null, null);
        }
        TableDefinition table = entry.table();
        return Arrays.asList(
                entry.name(),
                kindOf(entry),
                table.name(),
                table.id(),
                table.partitionCount(),
                table.schema().version(),
                table.timeColumn().map(Column::name).orElse(null),
                table.keyColumn().map(Column::name).orElse(null),
                table.retentionMillis() == 0 ? null : table.retentionMillis(),
                switch (entry.kind()) {
                    case VIEW -> entry.view().sql();
                    case PLAIN_VIEW ->
                        names.mayReadSources(entry, access) ? entry.plainView().sql() : null;
                    case TABLE, INDEX -> indexedColumn(entry);
                },
                primaryKeyOf(entry).isEmpty() ? null : String.join(", ", primaryKeyOf(entry)),
                Optional.ofNullable(table.primaryKey())
                        .flatMap(key -> key.versionIn(table.schema()))
                        .map(Column::name)
                        .orElse(null));
    }

    private static List<String> primaryKeyOf(Entry entry) {
        PrimaryKey key = entry.kind() == ObjectKind.TABLE ? entry.table().primaryKey() : null;
        return key == null
                ? List.of()
                : key.columnsIn(entry.table().schema()).stream()
                        .map(Column::name)
                        .toList();
    }

    private static List<@Nullable Object> droppedRow(TableDefinition table) {
        TableDefinition.Dropped dropped = Objects.requireNonNull(table.dropped());
        return Arrays.asList(
                table.name(),
                table.id(),
                table.partitionCount(),
                dropped.by(),
                Instant.ofEpochMilli(dropped.atMillis()),
                Instant.ofEpochMilli(dropped.untilMillis()));
    }

    private static @Nullable String indexedColumn(Entry entry) {
        return entry.table().indexes().stream()
                .filter(index -> index.name().equals(entry.name()))
                .flatMap(index -> entry.table().schema().find(index.fieldId()).stream()
                        .map(column -> index.stemming() == Stemming.NONE
                                ? column.name()
                                : "%s WITH (stemming = '%s')"
                                        .formatted(
                                                column.name(), index.stemming().label())))
                .findFirst()
                .orElse(null);
    }
}
