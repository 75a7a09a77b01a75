package io.tidewater.server.postgres.types;

import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.ColumnType;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** The PostgreSQL types that clients see or send. Each constant has its name in {@code pg_type}. */
public enum PostgresType {
    BOOL(16, 1000, 1, "boolean", "BOOLEAN"),
    BYTEA(17, 1001, -1, "bytea", "BLOB"),
    NAME(19, 1003, 64, "name", ""),
    INT8(20, 1016, 8, "bigint", "BIGINT UINTEGER"),
    INT2(21, 1005, 2, "smallint", "SMALLINT TINYINT UTINYINT"),
    INT4(23, 1007, 4, "integer", "INTEGER USMALLINT"),
    TEXT(25, 1009, -1, "text", "TEXT"),
    OID(26, 1028, 4, "oid", ""),
    JSON(114, 199, -1, "json", "JSON"),
    FLOAT4(700, 1021, 4, "real", "REAL"),
    FLOAT8(701, 1022, 8, "double precision", "DOUBLE"),
    BPCHAR(1042, 1014, -1, "character", ""),
    VARCHAR(1043, 1015, -1, "character varying", ""),
    DATE(1082, 1182, 4, "date", "DATE"),
    TIME(1083, 1183, 8, "time without time zone", "TIME"),
    TIMESTAMP(1114, 1115, 8, "timestamp without time zone", "TIMESTAMP TIMESTAMP_S TIMESTAMP_MS"),
    TIMESTAMPTZ(1184, 1185, 8, "timestamp with time zone", "TIMESTAMPTZ"),
    INTERVAL(1186, 1187, 16, "interval", "INTERVAL"),
    NUMERIC(1700, 1231, -1, "numeric", "DECIMAL HUGEINT UBIGINT"),
    UUID(2950, 2951, 16, "uuid", "UUID"),
    JSONB(3802, 3807, -1, "jsonb", "JSONB");

    private static final Map<String, PostgresType> BY_SQL_NAME = Arrays.stream(values())
            .flatMap(type -> type.sqlNames().stream().map(name -> Map.entry(name, type)))
            .collect(Collectors.toUnmodifiableMap(Map.Entry::getKey, Map.Entry::getValue));

    private static final Map<Integer, PostgresType> BY_OID =
            Arrays.stream(values()).collect(Collectors.toUnmodifiableMap(PostgresType::oid, type -> type));
    private static final Map<Integer, PostgresType> BY_ARRAY_OID =
            Arrays.stream(values()).collect(Collectors.toUnmodifiableMap(PostgresType::arrayOid, type -> type));

    private final int oid;
    private final int arrayOid;
    private final int lengthBytes;
    private final String displayName;
    private final String sqlNames;

    PostgresType(int oid, int arrayOid, int lengthBytes, String displayName, String sqlNames) {
        this.oid = oid;
        this.arrayOid = arrayOid;
        this.lengthBytes = lengthBytes;
        this.displayName = displayName;
        this.sqlNames = sqlNames;
    }

    /** Lists, structs and maps are JSON, and any other type that PostgreSQL lacks is text. */
    public static PostgresType of(ResultColumn column) {
        if (column.json()) {
            return JSONB.name().equals(column.postgresType()) || JSONB.name().equals(column.sqlType()) ? JSONB : JSON;
        }
        return column.carrier().kind() == ColumnType.Kind.DECIMAL
                        || column.sqlType().equals(ResultColumn.NUMERIC_TEXT)
                ? NUMERIC
                : BY_SQL_NAME.getOrDefault(
                        column.sqlType(),
                        BY_SQL_NAME.getOrDefault(column.carrier().toString(), TEXT));
    }

    /** Text for a type that PostgreSQL lacks. */
    public static PostgresType withSqlName(String sqlType) {
        return BY_SQL_NAME.getOrDefault(sqlType.replaceFirst("\\(\\d+, ?\\d+\\)$", ""), TEXT);
    }

    /** By any name that a cast may give it, in lower case. */
    public static Optional<PostgresType> withName(String name) {
        return Arrays.stream(values())
                .filter(type -> type.catalogName().equals(name)
                        || type.displayName.equals(name)
                        || (type == INT4 && name.equals("int"))
                        || (type == FLOAT8 && name.equals("float"))
                        || (type == NUMERIC && name.equals("decimal")))
                .findFirst();
    }

    public static Optional<PostgresType> withOid(int oid) {
        return Optional.ofNullable(BY_OID.get(oid));
    }

    /** The type of the elements of the array type with this OID. */
    public static Optional<PostgresType> withArrayOid(int oid) {
        return Optional.ofNullable(BY_ARRAY_OID.get(oid));
    }

    /** A decimal's precision and scale as PostgreSQL packs them, and -1 for other types. */
    public static int modifier(ColumnType type) {
        return type.kind() == ColumnType.Kind.DECIMAL ? (type.precision() << 16 | type.scale()) + 4 : -1;
    }

    public int oid() {
        return oid;
    }

    public int arrayOid() {
        return arrayOid;
    }

    /** -1 where values vary in length. */
    public int lengthBytes() {
        return lengthBytes;
    }

    public String catalogName() {
        return name().toLowerCase(Locale.ROOT);
    }

    public String displayName() {
        return displayName;
    }

    /** The types of Tidewater's SQL that are shown as this one, the closest first. */
    public List<String> sqlNames() {
        return sqlNames.isEmpty() ? List.of() : List.of(sqlNames.split(" ", -1));
    }
}
