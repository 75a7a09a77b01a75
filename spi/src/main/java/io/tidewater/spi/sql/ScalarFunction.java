package io.tidewater.spi.sql;

import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnBuilder;
import io.tidewater.core.schema.ColumnType;
import java.util.List;

/** A deterministic SQL function written in Java. */
public record ScalarFunction(String name, List<ColumnType> arguments, ColumnType result, Body body) {
    /** Functions for all statements. The engine process finds each library with {@link java.util.ServiceLoader}. */
    public interface Library {
        List<ScalarFunction> functions();
    }

    /** Many threads call it at once. What it throws fails the statement. */
    public interface Body {
        /** Adds one value to {@code results} for each row of {@code arguments}, whose values may be null. */
        void apply(ColumnBatch arguments, ColumnBuilder results);
    }
}
