package io.tidewater.sql.postgres;

import java.util.Locale;

/** A value's type in PostgreSQL, which DuckDB's own need not show: a {@code sum} of INTEGERs is an INT8, and their {@code avg} a NUMERIC. */
enum TypeKind {
    // Of two numbers, the later one is the type of both.
    INT4,
    INT8,
    NUMERIC,
    FLOAT4,
    FLOAT8,
    BOOL,
    TEXT,
    BYTEA,
    DATE,
    TIME,
    TIMESTAMP,
    TIMESTAMPTZ,
    INTERVAL,
    JSON,
    /** DuckDB has it as JSON. See {@link JsonbRules}. */
    JSONB,
    ARRAY,
    OTHER,
    /** A string, a NULL or a parameter, which has the type of what it meets. */
    UNKNOWN,
    /** What did not bind. */
    INVALID;

    /** By DuckDB's name for a type. */
    static TypeKind of(String sqlType) {
        if (sqlType.endsWith("]")) {
            return ARRAY;
        }
        int size = sqlType.indexOf('(');
        return switch (sqlType.substring(0, size < 0 ? sqlType.length() : size).toUpperCase(Locale.ROOT)) {
            case "" -> INVALID;
            case "\"NULL\"" -> UNKNOWN;
            case "TINYINT", "UTINYINT", "SMALLINT", "USMALLINT", "INTEGER", "INT", "INT2", "INT4" -> INT4;
            case "BIGINT", "UINTEGER", "INT8" -> INT8;
            case "DECIMAL", "NUMERIC", "HUGEINT", "UBIGINT", "UHUGEINT" -> NUMERIC;
            case "REAL", "FLOAT", "FLOAT4" -> FLOAT4;
            case "DOUBLE", "FLOAT8" -> FLOAT8;
            case "BOOLEAN", "BOOL" -> BOOL;
            case "TEXT", "VARCHAR", "BPCHAR" -> TEXT;
            case "BLOB", "BYTEA" -> BYTEA;
            case "DATE" -> DATE;
            case "TIME" -> TIME;
            case "TIMESTAMP", "TIMESTAMP_S", "TIMESTAMP_MS", "TIMESTAMP_NS" -> TIMESTAMP;
            case "TIMESTAMPTZ", "TIMESTAMP WITH TIME ZONE" -> TIMESTAMPTZ;
            case "INTERVAL" -> INTERVAL;
            case "JSON" -> JSON;
            case "JSONB" -> JSONB;
            default -> OTHER;
        };
    }

    /** A type of this kind, unless it is ARRAY or a later one. */
    String sqlType() {
        return switch (this) {
            case INT4 -> "INTEGER";
            case INT8 -> "BIGINT";
            case NUMERIC -> Numerics.decimal(Numerics.SCALE);
            case FLOAT4 -> "REAL";
            case FLOAT8 -> "DOUBLE";
            case BOOL -> "BOOLEAN";
            case BYTEA -> "BLOB";
            default -> name();
        };
    }

    boolean isNumber() {
        return compareTo(FLOAT8) <= 0;
    }

    boolean isWhole() {
        return this == INT4 || this == INT8;
    }

    /** The type of both, if they are numbers or one is UNKNOWN or JSONB. Otherwise OTHER. */
    TypeKind with(TypeKind other) {
        if (this == UNKNOWN || other == UNKNOWN) {
            return this == UNKNOWN ? other : this;
        }
        if (this == JSONB || other == JSONB) {
            return JSONB;
        }
        return !isNumber() || !other.isNumber() ? OTHER : compareTo(other) < 0 ? other : this;
    }
}
