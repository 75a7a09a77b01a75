package io.tidewater.bench.check;

import io.tidewater.bench.workload.TableSpec;
import io.tidewater.client.Query;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;

/**
 * A workload's table in plain DuckDB, which answers the checker's own SQL at any cut. Its rows are in {@code stored}.
 */
final class ReferenceTable implements AutoCloseable {
    final List<Column> columns = new ArrayList<>();

    private final Connection duck;
    private final TableSpec spec;

    ReferenceTable(TableSpec spec) throws SQLException {
        this.spec = spec;
        addColumn(spec.key().name(), ColumnType.BIGINT);
        addColumn("ts", ColumnType.TIMESTAMP);
        addColumn(spec.group().name(), ColumnType.INTEGER);
        spec.columns().forEach(column -> addColumn(column.name(), ColumnType.of(column.type())));
        duck = DriverManager.getConnection("jdbc:duckdb:;threads=1;autoinstall_known_extensions=false");
        execute(columns.stream()
                .map(column -> "\"%s\" %s".formatted(column.name(), column.type()))
                .collect(Collectors.joining(", ", "CREATE TABLE stored (_partition INTEGER, _position BIGINT, ", ")")));
        execute("CREATE MACRO matches(text, word) AS list_contains(string_split(text, ' '), word)");
        readAt(new long[spec.partitions()]);
        if (spec.view() != null) {
            execute(spec.createStatements().get(1).replace("MATERIALIZED ", ""));
        }
    }

    void append(int partition, long lastPosition, ColumnBatch batch) throws SQLException {
        try (DuckDBAppender appender = duck.unwrap(DuckDBConnection.class).createAppender("stored")) {
            for (int row = 0; row < batch.rowCount(); row++) {
                appender.beginRow().append(partition).append(lastPosition - batch.rowCount() + 1 + row);
                for (Column column : columns) {
                    int index = batch.indexOf(column.fieldId());
                    switch (index < 0 ? null : batch.column(index).valueAt(row)) {
                        case null -> appender.appendNull();
                        case Integer value -> appender.append(value);
                        case Long value -> appender.append(value);
                        case Float value -> appender.append(value);
                        case LocalDateTime value -> appender.append(value);
                        case Object value -> appender.append(value.toString());
                    }
                }
                appender.endRow();
            }
        }
    }

    void readAt(long[] cut) {
        execute("CREATE OR REPLACE VIEW %s AS FROM stored WHERE _position <= %s[_partition + 1]"
                .formatted(spec.name(), Arrays.toString(cut)));
    }

    void execute(String sql) {
        try (Statement statement = duck.createStatement()) {
            statement.execute(sql);
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    List<ColumnBatch> answer(Query query) {
        try (PreparedStatement statement = duck.prepareStatement(query.sql())) {
            for (int index = 0; index < query.params().size(); index++) {
                statement.setObject(index + 1, query.params().get(index));
            }
            return List.of(toBatch(statement.executeQuery()));
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    @Override
    public void close() throws SQLException {
        duck.close();
    }

    private static ColumnBatch toBatch(ResultSet rows) throws SQLException {
        List<Column> result = new ArrayList<>();
        for (int index = 1; index <= rows.getMetaData().getColumnCount(); index++) {
            boolean isTime = rows.getMetaData().getColumnTypeName(index).equals("TIMESTAMP");
            result.add(new Column(index, "c" + index, isTime ? ColumnType.TIMESTAMP : ColumnType.BIGINT, true));
        }
        BatchBuilder batch = new BatchBuilder(result);
        while (rows.next()) {
            for (int index = 0; index < result.size(); index++) {
                boolean isTime = result.get(index).type().equals(ColumnType.TIMESTAMP);
                batch.column(index)
                        .add(isTime ? rows.getObject(index + 1, LocalDateTime.class) : rows.getObject(index + 1));
            }
        }
        return batch.build();
    }

    private void addColumn(String name, ColumnType type) {
        columns.add(new Column(Column.FIRST_USER_FIELD_ID + columns.size(), name, type, true));
    }
}
