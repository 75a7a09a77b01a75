package io.tidewater.sql.plan;

import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.Column;
import io.tidewater.scan.engine.Results;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.table.ViewDefinition;
import java.util.List;

/** What a name in FROM stands for. */
public sealed interface Source {
    List<ResultColumn> columns();

    /** A table under one of its schemas. */
    record Table(TableDefinition definition, List<Column> fields) implements Source {
        @Override
        public List<ResultColumn> columns() {
            return Results.columnsOf(fields);
        }
    }

    record View(TableDefinition table, ViewDefinition definition, ViewPlan plan) implements Source {
        @Override
        public List<ResultColumn> columns() {
            return plan.columns();
        }
    }

    /** A table of the {@code system} schema. Its lists arrive as JSON, which {@code sqlType} turns back. */
    record Internal(String name, List<ResultColumn> columns) implements Source {}
}
