package io.tidewater.sql.plan;

import io.tidewater.spi.table.TableDefinition;

/** A SELECT of one table or view, planned to read rows and do all else in one place, whatever its parameters' values. */
public record PlainSelect(TableDefinition table, Plan plan, int parameterCount, boolean hasDates) {}
