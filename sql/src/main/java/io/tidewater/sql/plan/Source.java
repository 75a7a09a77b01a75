package io.tidewater.sql.plan;

import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.Column;
import io.tidewater.scan.engine.Results;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.table.ViewDefinition;
import java.util.List;
import java.util.stream.Stream;

/** What a name in FROM stands for. */
public sealed interface Source {
    List<ResultColumn> columns();

    /** Whether its changes are read. */
    default boolean isSigned() {
        return false;
    }

    /** The columns that it has only in a block that names them. */
    default List<Column> hidden() {
        return List.of();
    }

    /** The same with some of its hidden columns, at least one, after its own. */
    default Source showing(List<Column> gained) {
        return this;
    }

    /** A table under one of its schemas. */
    record Table(TableDefinition definition, List<Column> fields, boolean isSigned) implements Source {
        public Table(TableDefinition definition, List<Column> fields) {
            this(definition, fields, false);
        }

        @Override
        public List<Column> hidden() {
            return isSigned
                    ? List.of(Column.PARTITION, Column.POSITION, Column.SIGN)
                    : List.of(Column.PARTITION, Column.POSITION);
        }

        @Override
        public Source showing(List<Column> gained) {
            return new Table(
                    definition, Stream.concat(fields.stream(), gained.stream()).toList(), isSigned);
        }

        @Override
        public List<ResultColumn> columns() {
            return Results.columnsOf(fields);
        }
    }

    /** A materialized view. */
    record View(TableDefinition table, ViewDefinition definition, ViewPlan plan, Rows rows, boolean showsSign)
            implements Source {
        public enum Rows {
            PLAIN,
            /** Changes without an earlier cut, so that all rows have come. */
            ALL_NEW,
            /** Changes since an earlier cut. */
            CHANGED
        }

        public View(TableDefinition table, ViewDefinition definition, ViewPlan plan) {
            this(table, definition, plan, Rows.PLAIN, false);
        }

        public View changes(boolean hasEarlierCut) {
            return new View(table, definition, plan, hasEarlierCut ? Rows.CHANGED : Rows.ALL_NEW, false);
        }

        /** Whether it is read as a {@link ViewDifference}. */
        public boolean comparesCuts() {
            return rows == Rows.CHANGED;
        }

        @Override
        public boolean isSigned() {
            return rows != Rows.PLAIN;
        }

        @Override
        public List<ResultColumn> columns() {
            return showsSign
                    ? Stream.concat(plan.columns().stream(), Results.columnsOf(List.of(Column.SIGN)).stream())
                            .toList()
                    : plan.columns();
        }

        @Override
        public List<Column> hidden() {
            return isSigned() && !showsSign ? List.of(Column.SIGN) : List.of();
        }

        @Override
        public Source showing(List<Column> gained) {
            return new View(table, definition, plan, rows, true);
        }
    }

    /** A table of the {@code system} schema. Its lists arrive as JSON, which {@code sqlType} turns back. */
    record Internal(String name, List<ResultColumn> columns) implements Source {}
}
