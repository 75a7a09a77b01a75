package io.tidewater.core.schema;

import java.util.UUID;

/** A type that Tidewater stores. Precision and scale are 0 except for decimals. */
public record ColumnType(Kind kind, int precision, int scale) {
    public static final ColumnType BOOLEAN = of(Kind.BOOLEAN);
    public static final ColumnType INTEGER = of(Kind.INTEGER);
    public static final ColumnType BIGINT = of(Kind.BIGINT);
    public static final ColumnType REAL = of(Kind.REAL);
    public static final ColumnType DOUBLE = of(Kind.DOUBLE);
    public static final ColumnType DATE = of(Kind.DATE);
    public static final ColumnType TIMESTAMP = of(Kind.TIMESTAMP);
    public static final ColumnType TIMESTAMPTZ = of(Kind.TIMESTAMPTZ);
    public static final ColumnType TEXT = of(Kind.TEXT);
    public static final ColumnType BLOB = of(Kind.BLOB);
    public static final ColumnType UUID = of(Kind.UUID);

    /** The ordinal is the type's code in stored batches, so new kinds go last. Switches over it have no default, so that the compiler finds them all. */
    public enum Kind {
        BOOLEAN,
        INTEGER,
        BIGINT,
        REAL,
        DOUBLE,
        DECIMAL,
        DATE,
        TIMESTAMP,
        TIMESTAMPTZ,
        TEXT,
        BLOB,
        UUID
    }

    public ColumnType {
        boolean valid = kind == Kind.DECIMAL
                ? precision >= 1 && precision <= 38 && scale >= 0 && scale <= precision
                : precision == 0 && scale == 0;
        if (!valid) {
            throw new IllegalArgumentException(
                    "%s cannot have precision %s and scale %s".formatted(kind, precision, scale));
        }
    }

    public static ColumnType of(Kind kind) {
        return new ColumnType(kind, 0, 0);
    }

    public static ColumnType decimal(int precision, int scale) {
        return new ColumnType(Kind.DECIMAL, precision, scale);
    }

    /** Bytes for each value in a batch, or 0 where values vary in length. */
    public int widthBytes() {
        return switch (kind) {
            case BOOLEAN -> 1;
            case INTEGER, REAL, DATE -> 4;
            case BIGINT, DOUBLE, TIMESTAMP, TIMESTAMPTZ -> 8;
            case DECIMAL -> precision <= 18 ? 8 : 16;
            case UUID -> 16;
            case TEXT, BLOB -> 0;
        };
    }

    /** Whether a batch holds its values as offsets and bytes. That says how they lie, and not what they mean. */
    public boolean hasVariableLength() {
        return widthBytes() == 0;
    }

    /** Whether values of this type are also values of the other, by Iceberg's rules for widening. */
    public boolean fitsIn(ColumnType wider) {
        return switch (kind) {
            case INTEGER -> wider.kind == Kind.INTEGER || wider.kind == Kind.BIGINT;
            case REAL -> wider.kind == Kind.REAL || wider.kind == Kind.DOUBLE;
            case DECIMAL -> wider.kind == Kind.DECIMAL && wider.scale == scale && wider.precision >= precision;
            case BOOLEAN, BIGINT, DOUBLE, DATE, TIMESTAMP, TIMESTAMPTZ, TEXT, BLOB, UUID -> wider.kind == kind;
        };
    }

    /** The name in SQL. */
    @Override
    public String toString() {
        return kind == Kind.DECIMAL ? "DECIMAL(%s,%s)".formatted(precision, scale) : kind.name();
    }
}
