package io.tidewater.sql.statement;

import io.tidewater.columns.vector.ColumnValues;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnNames;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.Schema;
import io.tidewater.core.schema.StoredTypes;
import io.tidewater.spi.lake.Sorting;
import io.tidewater.spi.table.IndexDefinition;
import io.tidewater.spi.table.PlainView;
import io.tidewater.spi.table.PrimaryKey;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.table.ViewDefinition;
import io.tidewater.sql.plan.NameSuggester;
import io.tidewater.sql.tree.SqlErrors;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes and changes table definitions, and refuses changes that would break something. It does no I/O. */
public final class TableDefinitions {
    private static final int MAX_STAGES = 64;

    /** These names stand in URLs, metrics and Iceberg's catalog. */
    private static final Pattern OBJECT_NAME = Pattern.compile("[A-Za-z_][A-Za-z0-9_]{0,127}");

    private static final Set<ColumnType> TIME_TYPES =
            Set.of(ColumnType.TIMESTAMP, ColumnType.TIMESTAMPTZ, ColumnType.DATE);
    private static final Set<ColumnType> INEXACT_TYPES = Set.of(ColumnType.REAL, ColumnType.DOUBLE);

    private TableDefinitions() {}

    public static TableDefinition create(ParsedCommand.CreateTable command, long id) {
        Schema declared = schema(
                1,
                command.columns(),
                Column.FIRST_USER_FIELD_ID + command.columns().size() - 1);
        PrimaryKey primaryKey = primaryKey(command, declared);
        Schema schema = primaryKey == null ? declared : withoutNulls(declared, primaryKey);
        Column time = command.time() == null ? null : column(schema, command.time());
        Column key = command.key() == null ? null : column(schema, command.key());
        require(
                time == null || TIME_TYPES.contains(time.type()),
                "The time column must be a TIMESTAMP, TIMESTAMPTZ or DATE");
        require(key == null || !INEXACT_TYPES.contains(key.type()), "The key cannot be a REAL or DOUBLE column");
        require(key == null || key.syntax() == null, "The key cannot be a JSON column");
        requireTime(fieldId(time), command.retentionMillis());
        return TableDefinition.builder(id, objectName(command.name()), command.partitions(), schema)
                .timeFieldId(fieldId(time))
                .keyFieldId(fieldId(key))
                .retentionMillis(command.retentionMillis())
                .primaryKey(primaryKey)
                .clusterBy(clusterBy(command.clusterBy(), schema))
                .build();
    }

    private static List<Integer> clusterBy(List<String> names, Schema schema) {
        List<Column> columns = names.stream().map(name -> column(schema, name)).toList();
        require(Set.copyOf(columns).size() == columns.size(), "cluster_by names a column twice");
        require(
                columns.size() <= Sorting.MAX_CLUSTER_COLUMNS,
                "cluster_by takes at most %s columns".formatted(Sorting.MAX_CLUSTER_COLUMNS));
        columns.forEach(column -> require(
                Sorting.canOrder(column.type()),
                "cluster_by cannot take %s, which is no INTEGER, BIGINT, DATE, TIMESTAMP, TIMESTAMPTZ, TEXT or UUID"
                        .formatted(column.name())));
        return columns.stream().map(Column::fieldId).toList();
    }

    /** The table that stores a result with these columns. */
    public static TableDefinition createFor(ParsedCommand.CreateTable command, List<ResultColumn> result, long id) {
        List<Column> columns = new ArrayList<>();
        for (ResultColumn column : result) {
            boolean isJson = column.sqlType().equals(Column.Syntax.JSON.name());
            // Any other carrier holds the same values.
            require(
                    isJson
                            || !column.carrier().equals(ColumnType.TEXT)
                            || StoredTypes.named(column.sqlType()).isPresent(),
                    "The column %s has the type %s, which is not supported in a table; cast it, as to TEXT"
                            .formatted(column.name(), column.sqlType()));
            columns.add(new Column(
                    Column.FIRST_USER_FIELD_ID + columns.size(),
                    column.name(),
                    column.carrier(),
                    true,
                    null,
                    !isJson
                            ? null
                            : Column.Syntax.JSONB.name().equals(column.postgresType())
                                    ? Column.Syntax.JSONB
                                    : Column.Syntax.JSON));
        }
        return create(command.withColumns(List.copyOf(columns)), id);
    }

    private static @Nullable PrimaryKey primaryKey(ParsedCommand.CreateTable command, Schema schema) {
        List<Column> columns =
                command.primaryKey().stream().map(name -> column(schema, name)).toList();
        if (columns.isEmpty()) {
            require(command.version() == null, "Only a table with a PRIMARY KEY can have a version");
            return null;
        }
        require(Set.copyOf(columns).size() == columns.size(), "The primary key names a column twice");
        require(
                columns.stream().map(Column::type).noneMatch(INEXACT_TYPES::contains),
                "A primary key cannot have a REAL or DOUBLE column");
        require(
                columns.stream().allMatch(column -> column.syntax() == null),
                "A primary key cannot have a JSON column");
        // Otherwise retention could remove a row and keep the one that it replaced, and a lookup could miss its
        // replacement.
        Stream.of(command.time(), command.key())
                .filter(Objects::nonNull)
                .forEach(name -> require(
                        columns.contains(column(schema, name)),
                        "%s is the table's time or key column, so it must be in the primary key".formatted(name)));
        Column version = command.version() == null ? null : column(schema, command.version());
        if (version == null) {
            require(
                    command.partitions() == 1,
                    "Rows of different partitions have no order, so a primary key needs WITH (version = 'column'),"
                            + " whose highest value wins, or else WITH (partitions = 1)");
        } else {
            require(!columns.contains(version), "The version cannot be part of the primary key");
            require(
                    ColumnValues.isIntegral(version.type()),
                    "The version must be an INTEGER, BIGINT, DATE, TIMESTAMP or TIMESTAMPTZ");
        }
        requireNoSign(schema);
        return new PrimaryKey(columns.stream().map(Column::fieldId).toList(), fieldId(version));
    }

    private static Schema withoutNulls(Schema schema, PrimaryKey key) {
        List<Column> columns = schema.columns().stream()
                .map(column -> key.uses(column.fieldId())
                        ? new Column(
                                column.fieldId(),
                                column.name(),
                                column.type(),
                                false,
                                column.maxLength(),
                                column.syntax())
                        : column)
                .toList();
        return new Schema(schema.version(), columns, schema.lastFieldId());
    }

    private static void requireNoSign(Schema schema) {
        require(schema.find(Column.SIGN.name()).isEmpty(), "The name _sign is reserved in a table with a primary key");
    }

    /**
     * The next revision, or the same one if there is nothing to do.
     *
     * @param columnsOfView what a view reads of the table
     */
    public static TableDefinition alter(
            TableDefinition table, ParsedCommand.Change change, Function<ViewDefinition, List<Column>> columnsOfView) {
        Schema schema = table.schema();
        return switch (change) {
            case ParsedCommand.RenameTable(String name) ->
                revise(table, objectName(name), table.schemas(), table.retentionMillis());
            case ParsedCommand.SetRetention(long millis) -> {
                requireTime(table.timeFieldId(), millis);
                yield revise(table, table.name(), table.schemas(), millis);
            }
            case ParsedCommand.AddColumn add
            when add.ifNotExists() && schema.find(add.name()).isPresent() -> table;
            case ParsedCommand.AddColumn add ->
                withColumns(
                        table,
                        plus(
                                schema.columns(),
                                new Column(
                                        schema.lastFieldId() + 1,
                                        add.name(),
                                        add.type(),
                                        true,
                                        add.maxLength(),
                                        add.syntax())));
            case ParsedCommand.DropColumn drop
            when drop.ifExists() && schema.find(drop.name()).isEmpty() -> table;
            case ParsedCommand.DropColumn drop -> dropColumn(table, column(schema, drop.name()), columnsOfView);
            case ParsedCommand.RenameColumn(String name, String newName) -> {
                Column old = column(schema, name);
                yield replace(
                        table,
                        new Column(old.fieldId(), newName, old.type(), old.nullable(), old.maxLength(), old.syntax()));
            }
            case ParsedCommand.WidenColumn wider -> widen(table, wider, columnsOfView);
        };
    }

    public static TableDefinition addView(TableDefinition table, ViewDefinition view) {
        objectName(view.name());
        return withStages(table, plus(table.views(), view), table.indexes());
    }

    public static TableDefinition addPlainView(TableDefinition table, PlainView view) {
        objectName(view.name());
        return table.withPlainViews(plus(table.plainViews(), view));
    }

    public static TableDefinition replacePlainView(TableDefinition table, PlainView old, PlainView view) {
        objectName(view.name());
        return table.withPlainViews(table.plainViews().stream()
                .map(kept -> kept.equals(old) ? view : kept)
                .toList());
    }

    /** The next revisions of a table that loses plain views, and of the one that gains them. */
    public record Move(TableDefinition from, TableDefinition to) {}

    /** Replaces a view by one of another table. The views that belonged to its table through it go along. */
    public static Move movePlainView(TableDefinition from, PlainView old, TableDefinition to, PlainView view) {
        objectName(view.name());
        List<PlainView> staying = new ArrayList<>(from.plainViews());
        staying.remove(old);
        List<PlainView> moving = new ArrayList<>(List.of(view));
        for (int index = 0; index < moving.size(); index++) {
            String name = moving.get(index).name();
            staying.stream()
                    .filter(other -> other.sources().getFirst().equalsIgnoreCase(name))
                    .forEach(moving::add);
            staying.removeAll(moving);
        }
        moving.addAll(0, to.plainViews());
        return new Move(from.withPlainViews(List.copyOf(staying)), to.withPlainViews(List.copyOf(moving)));
    }

    public static TableDefinition dropPlainView(TableDefinition table, PlainView view) {
        return table.withPlainViews(
                table.plainViews().stream().filter(kept -> !kept.equals(view)).toList());
    }

    public static TableDefinition addIndex(TableDefinition table, ParsedCommand.CreateIndex command, long id) {
        Column column = column(table.schema(), command.column());
        require(
                column.type().equals(ColumnType.TEXT) && column.syntax() == null,
                "Only a TEXT column can have a search index");
        require(
                table.indexes().stream()
                        .noneMatch(
                                index -> index.fieldId() == column.fieldId() && index.stemming() == command.stemming()),
                "The column %s has a search index already".formatted(column.name()));
        IndexDefinition index =
                new IndexDefinition(id, objectName(command.name()), column.fieldId(), command.stemming());
        return withStages(table, table.views(), plus(table.indexes(), index));
    }

    /** Removes the view or index of this name. */
    public static TableDefinition dropStage(TableDefinition table, String name) {
        return withStages(
                table,
                table.views().stream()
                        .filter(view -> !view.name().equalsIgnoreCase(name))
                        .toList(),
                table.indexes().stream()
                        .filter(index -> !index.name().equalsIgnoreCase(name))
                        .toList());
    }

    /** Fails with the nearest name if there is no such column. */
    public static Column column(Schema schema, String name) {
        return schema.find(name)
                .orElseThrow(() -> SqlErrors.invalid(
                        "The table has no column \"%s\"%s",
                        name,
                        NameSuggester.suggestion(
                                name,
                                schema.columns().stream().map(Column::name).toList())));
    }

    private static TableDefinition dropColumn(
            TableDefinition table, Column column, Function<ViewDefinition, List<Column>> columnsOfView) {
        requireUnusedByViews(table, column, columnsOfView);
        for (IndexDefinition index : table.indexes()) {
            require(
                    index.fieldId() != column.fieldId(),
                    "The search index %s is on %s; drop the index first".formatted(index.name(), column.name()));
        }
        require(
                column.fieldId() != table.timeFieldId() && column.fieldId() != table.keyFieldId(),
                "%s is the table's time or key column, which orders its history".formatted(column.name()));
        require(
                !table.isClusteredBy(column.fieldId()),
                "%s is in the table's cluster_by, which orders its history".formatted(column.name()));
        require(
                table.primaryKey() == null || !table.primaryKey().uses(column.fieldId()),
                "%s is part of the table's primary key, or its version".formatted(column.name()));
        return withColumns(
                table,
                table.schema().columns().stream()
                        .filter(kept -> !kept.equals(column))
                        .toList());
    }

    private static TableDefinition widen(
            TableDefinition table,
            ParsedCommand.WidenColumn change,
            Function<ViewDefinition, List<Column>> columnsOfView) {
        Column old = column(table.schema(), change.name());
        Column wider = new Column(
                old.fieldId(), old.name(), change.type(), old.nullable(), change.maxLength(), change.syntax());
        require(
                wider.syntax() == old.syntax(),
                "%s cannot change from %s to %s. Add another column"
                        .formatted(old.name(), old.declaredType(), wider.declaredType()));
        boolean shortens = wider.type().equals(old.type()) && lengthOf(wider) < lengthOf(old);
        // DuckDB's dialect gives no column a length.
        if (wider.equals(old) || (shortens && old.maxLength() == null && !change.keepsLengths())) {
            return table;
        }
        require(
                !shortens,
                "Changing %s from %s to %s is not supported, since its rows may be longer. A length can only grow"
                        .formatted(old.name(), old.declaredType(), wider.declaredType()));
        require(
                old.type().fitsIn(wider.type()),
                ("%s cannot change from %s to %s. A type can only widen: INTEGER to BIGINT, REAL to DOUBLE, a VARCHAR to"
                                + " a longer one or TEXT, or a DECIMAL to more digits at the same scale")
                        .formatted(old.name(), old.declaredType(), wider.declaredType()));
        if (!wider.type().equals(old.type())) {
            requireUnusedByViews(table, old, columnsOfView);
        }
        return replace(table, wider);
    }

    private static int lengthOf(Column column) {
        return Objects.requireNonNullElse(column.maxLength(), Integer.MAX_VALUE);
    }

    private static void requireUnusedByViews(
            TableDefinition table, Column column, Function<ViewDefinition, List<Column>> columnsOfView) {
        for (ViewDefinition view : table.views()) {
            require(
                    columnsOfView.apply(view).stream().noneMatch(used -> used.fieldId() == column.fieldId()),
                    "The materialized view %s uses %s; drop the view first".formatted(view.name(), column.name()));
        }
    }

    private static TableDefinition replace(TableDefinition table, Column changed) {
        return withColumns(
                table,
                table.schema().columns().stream()
                        .map(column -> column.fieldId() == changed.fieldId() ? changed : column)
                        .toList());
    }

    private static TableDefinition withColumns(TableDefinition table, List<Column> columns) {
        Schema old = table.schema();
        int lastFieldId = columns.stream().mapToInt(Column::fieldId).reduce(old.lastFieldId(), Math::max);
        Schema next = schema(old.version() + 1, columns, lastFieldId);
        if (table.primaryKey() != null) {
            requireNoSign(next);
        }
        return revise(table, table.name(), plus(table.schemas(), next), table.retentionMillis());
    }

    private static Schema schema(int version, List<Column> columns, int lastFieldId) {
        requireColumnNames(columns.stream().map(Column::name).toList());
        return new Schema(version, columns, lastFieldId);
    }

    public static void requireColumnNames(List<String> columns) {
        ColumnNames.refusal(columns).ifPresent(reason -> {
            throw SqlErrors.invalid("%s", reason);
        });
    }

    private static TableDefinition revise(
            TableDefinition table, String name, List<Schema> schemas, long retentionMillis) {
        return table.next()
                .name(name)
                .schemas(schemas)
                .retentionMillis(retentionMillis)
                .views(table.views().stream()
                        .map(view -> view.afterRetention(table.retentionMillis(), retentionMillis))
                        .toList())
                .build();
    }

    private static TableDefinition withStages(
            TableDefinition table, List<ViewDefinition> views, List<IndexDefinition> indexes) {
        require(
                views.size() + indexes.size() <= MAX_STAGES,
                "A table can have at most %s views and indexes".formatted(MAX_STAGES));
        return table.next().views(views).indexes(indexes).build();
    }

    private static String objectName(String name) {
        require(
                OBJECT_NAME.matcher(name).matches(),
                "The name of a table, view or index has up to 128 ASCII letters, digits and underscores, and does not"
                        + " start with a digit");
        return name;
    }

    private static void requireTime(int timeFieldId, long retentionMillis) {
        require(
                retentionMillis == 0 || timeFieldId != TableDefinition.NO_FIELD,
                "Retention goes by the table's time column, and this table has none");
    }

    private static int fieldId(@Nullable Column column) {
        return column == null ? TableDefinition.NO_FIELD : column.fieldId();
    }

    private static <T> List<T> plus(List<T> list, T last) {
        return Stream.concat(list.stream(), Stream.of(last)).toList();
    }

    private static void require(boolean condition, String otherwise) {
        if (!condition) {
            throw SqlErrors.invalid("%s", otherwise);
        }
    }
}
