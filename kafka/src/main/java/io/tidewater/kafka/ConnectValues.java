package io.tidewater.kafka;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import io.tidewater.core.batch.BatchCheck;
import io.tidewater.core.batch.ColumnBuilder;
import io.tidewater.core.batch.IsoTime;
import io.tidewater.core.batch.JsonText;
import io.tidewater.core.batch.TextParser;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.ColumnType.Kind;
import io.tidewater.kafka.JsonBytes.Fraction;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Date;
import java.util.EnumSet;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.data.Time;
import org.jspecify.annotations.Nullable;

/** Turns Connect's values into a column's. Text is read as over HTTP, and no number is rounded to fit. */
final class ConnectValues {
    private static final long MICROS_PER_DAY = TimeUnit.DAYS.toMicros(1);
    private static final JsonNodeFactory JSON = JsonNodeFactory.instance;
    private static final Pattern MIDNIGHT_UTC = Pattern.compile("[Tt ]00:00(:00(\\.0+)?)?([Zz]|[+-]00(:?00)?)?$");
    private static final Set<Kind> TAKE_FRACTIONS =
            EnumSet.of(Kind.INTEGER, Kind.BIGINT, Kind.REAL, Kind.DOUBLE, Kind.DECIMAL, Kind.TEXT);

    private ConnectValues() {}

    /** The type of a new column for this value, or null if nothing tells. */
    static @Nullable ColumnType typeOf(@Nullable Schema schema, @Nullable Object value, @Nullable TimeUnit epochUnit) {
        if (epochUnit != null) {
            return epochUnit == TimeUnit.DAYS ? ColumnType.DATE : ColumnType.TIMESTAMP;
        }
        if (schema != null) {
            return typeOf(schema);
        }
        return switch (value) {
            case null -> null;
            case Boolean _ -> ColumnType.BOOLEAN;
            case Double _, Float _, BigDecimal _, Fraction _ -> ColumnType.DOUBLE;
            case Number _ -> ColumnType.BIGINT;
            case Date _ -> ColumnType.TIMESTAMP;
            case byte[] _, ByteBuffer _ -> ColumnType.BLOB;
            default -> ColumnType.TEXT;
        };
    }

    /**
     * Adds one value, which {@link BatchCheck} will let through.
     *
     * @throws IllegalArgumentException if it does not fit; nothing is added then
     */
    static void add(ColumnBuilder column, @Nullable Schema schema, Object value, @Nullable TimeUnit epochUnit) {
        if (value instanceof String digits && JsonSchemas.holdsDigits(schema)) {
            add(column, null, JsonSchemas.numberIn(digits), epochUnit);
            return;
        }
        Kind kind = column.column().type().kind();
        boolean isTime = kind == Kind.TIMESTAMP || kind == Kind.TIMESTAMPTZ;
        Column.Syntax syntax = column.column().syntax();
        if (syntax != null) {
            addText(column, JsonText.of(jsonTextOf(schema, value), syntax));
        } else if (isTime) {
            column.addLong(microsOf(schema, value, epochUnit));
        } else if (kind == Kind.DATE) {
            long micros = microsOf(schema, value, epochUnit);
            if (value instanceof String text && !isCount(text, epochUnit)) {
                addText(column, MIDNIGHT_UTC.matcher(text).replaceFirst(""));
            } else if (micros % MICROS_PER_DAY == 0) {
                column.addInt((int) (micros / MICROS_PER_DAY));
            } else {
                throw new IllegalArgumentException("a DATE has no time of day");
            }
        } else if (value instanceof String text) {
            addText(column, text);
        } else if (value instanceof Fraction(String text) && TAKE_FRACTIONS.contains(kind)) {
            addText(column, text);
        } else if (schema == null
                && value instanceof Double number
                && TAKE_FRACTIONS.contains(kind)
                && kind != Kind.DOUBLE) {
            // It stands for the digits that were sent, and not for the binary fraction nearest to them.
            addText(column, digitsOf(number));
        } else if (kind == Kind.TEXT && (value instanceof byte[] || value instanceof ByteBuffer)) {
            throw new IllegalArgumentException(
                    "bytes need a BLOB column, or a converter that gives text, such as StringConverter");
        } else if (kind == Kind.TEXT) {
            JsonNode json = jsonOf(schema, value);
            addText(column, json.isContainerNode() ? json.toString() : json.asText());
        } else {
            column.add(value instanceof ByteBuffer buffer ? bytesOf(buffer) : value);
        }
    }

    /** A field that a schema calls a string holds JSON's text, as from a database. In a record without one, it is JSON's string. */
    private static String jsonTextOf(@Nullable Schema schema, Object value) {
        if (value instanceof byte[] || value instanceof ByteBuffer) {
            throw new IllegalArgumentException("bytes need a BLOB column, or a converter that reads them as JSON");
        }
        return schema != null && value instanceof String text
                ? text
                : jsonOf(schema, value).toString();
    }

    /** Its shortest digits, with an exponent only where JSON's writers use one too. */
    private static String digitsOf(double number) {
        if (!(Math.abs(number) >= 1e-7 && Math.abs(number) < 1e21)) {
            return Double.toString(number);
        }
        BigDecimal digits = BigDecimal.valueOf(number).stripTrailingZeros();
        return digits.setScale(Math.max(1, digits.scale())).toPlainString();
    }

    private static void addText(ColumnBuilder column, String text) {
        TextParser.parseInto(column, text.toCharArray(), 0, text.length());
    }

    private static ColumnType typeOf(Schema schema) {
        return switch (String.valueOf(schema.name())) {
            case org.apache.kafka.connect.data.Timestamp.LOGICAL_NAME -> ColumnType.TIMESTAMP;
            case org.apache.kafka.connect.data.Date.LOGICAL_NAME -> ColumnType.DATE;
            case org.apache.kafka.connect.data.Decimal.LOGICAL_NAME ->
                ColumnType.decimal(
                        38, Math.clamp(Integer.parseInt(schema.parameters().getOrDefault("scale", "0")), 0, 38));
            case Time.LOGICAL_NAME -> ColumnType.TEXT;
            case JsonSchemas.FLOAT_DIGITS -> ColumnType.REAL;
            case JsonSchemas.DOUBLE_DIGITS -> ColumnType.DOUBLE;
            default ->
                switch (schema.type()) {
                    case BOOLEAN -> ColumnType.BOOLEAN;
                    case INT8, INT16, INT32 -> ColumnType.INTEGER;
                    case INT64 -> ColumnType.BIGINT;
                    case FLOAT32 -> ColumnType.REAL;
                    case FLOAT64 -> ColumnType.DOUBLE;
                    case BYTES -> ColumnType.BLOB;
                    case STRING, ARRAY, MAP, STRUCT -> ColumnType.TEXT;
                };
        };
    }

    private static boolean isCount(String text, @Nullable TimeUnit unit) {
        return unit != null && text.indexOf('-', 1) < 0;
    }

    private static long microsOf(@Nullable Schema schema, Object value, @Nullable TimeUnit unit) {
        long micros;
        try {
            micros = switch (value) {
                case Long count when unit == TimeUnit.NANOSECONDS -> Math.floorDiv(count, 1_000);
                case Long count when unit != null -> unit.toMicros(count);
                case Number count when unit != null -> microsOf(count.toString(), unit);
                case Fraction(String count) when unit != null -> microsOf(count, unit);
                case String text when unit != null && isCount(text, unit) -> microsOf(text, unit);
                case String text -> parseTime(text);
                case Date date
                when !isTimeOfDay(schema) ->
                    TimeUnit.MILLISECONDS.toMicros(date.toInstant().toEpochMilli());
                case Number _, Fraction _ ->
                    throw new IllegalArgumentException(
                            "a number is a time only if %s gives its unit".formatted(SinkConfig.EPOCH_FIELDS));
                default -> throw new IllegalArgumentException("it is neither a date nor a timestamp");
            };
        } catch (NumberFormatException | ArithmeticException e) {
            throw new IllegalArgumentException("it is no count of units since 1970", e);
        }
        long day = Math.floorDiv(micros, MICROS_PER_DAY);
        if (day < BatchCheck.FIRST_DAY || day >= BatchCheck.END_DAY) {
            throw new IllegalArgumentException("the time is outside the years 1 to 9999");
        }
        return micros;
    }

    private static long microsOf(String count, TimeUnit unit) {
        // Rescaling would take minutes on a count such as 1e999999999 or 1e-99999999.
        BigDecimal exact = count.length() > 40 ? null : new BigDecimal(count);
        if (exact == null || Math.abs((long) exact.scale()) > 40) {
            throw new ArithmeticException();
        }
        return exact.multiply(BigDecimal.valueOf(unit.toNanos(1), 3))
                .setScale(0, RoundingMode.FLOOR)
                .longValueExact();
    }

    private static long parseTime(String text) {
        try {
            return IsoTime.parseTimestamp(text.toCharArray(), 0, text.length());
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("write a time as 2027-01-05T14:30:00", e);
        }
    }

    /** It fills containers from a queue, since recursion would take a kilobyte of the stack for each level. */
    private static JsonNode jsonOf(@Nullable Schema schema, Object value) {
        Queue<Runnable> unfilled = new ArrayDeque<>();
        JsonNode json = nodeOf(schema, value, 0, unfilled);
        while (!unfilled.isEmpty()) {
            unfilled.remove().run();
        }
        return json;
    }

    private static JsonNode nodeOf(
            @Nullable Schema schema, @Nullable Object value, int depth, Queue<Runnable> unfilled) {
        if (depth > JsonBytes.MAX_DEPTH) {
            throw new IllegalArgumentException("it has over %s levels".formatted(JsonBytes.MAX_DEPTH));
        }
        return switch (value) {
            case null -> JSON.nullNode();
            case Struct _, Map<?, ?> _ -> {
                ObjectNode object = JSON.objectNode();
                unfilled.add(() -> RecordFields.ofValue(schema, value, (name, ofInner, inner) -> {
                    if (object.replace(name, nodeOf(ofInner, inner, depth + 1, unfilled)) != null) {
                        throw new IllegalArgumentException("two keys of a map are spelled " + name);
                    }
                }));
                yield object;
            }
            case Collection<?> items -> {
                ArrayNode array = JSON.arrayNode();
                Schema ofItems = schema == null ? null : schema.valueSchema();
                unfilled.add(() -> items.forEach(item -> array.add(nodeOf(ofItems, item, depth + 1, unfilled))));
                yield array;
            }
            case String digits
            when JsonSchemas.holdsDigits(schema) -> nodeOf(null, JsonSchemas.numberIn(digits), depth, unfilled);
            case String text -> JSON.textNode(text);
            case Fraction(String text) -> JSON.rawValueNode(new RawValue(text));
            case Boolean truth -> JSON.booleanNode(truth);
            case Double number
            when schema == null && Double.isFinite(number) -> JSON.rawValueNode(new RawValue(digitsOf(number)));
            case Double number -> JSON.numberNode(number);
            case Float number -> JSON.numberNode(number);
            case Number number -> JSON.numberNode(new BigDecimal(number.toString()));
            case byte[] bytes -> JSON.binaryNode(bytes);
            case ByteBuffer buffer -> JSON.binaryNode(bytesOf(buffer));
            case Date date -> JSON.textNode(textOf(schema, date.toInstant()));
            default ->
                throw new IllegalArgumentException(
                        "a " + value.getClass().getSimpleName() + " is none of Connect's types");
        };
    }

    private static String textOf(@Nullable Schema schema, Instant time) {
        if (isTimeOfDay(schema)) {
            return DateTimeFormatter.ISO_LOCAL_TIME.format(time.atOffset(ZoneOffset.UTC));
        }
        return schema != null && org.apache.kafka.connect.data.Date.LOGICAL_NAME.equals(schema.name())
                ? LocalDate.ofInstant(time, ZoneOffset.UTC).toString()
                : time.toString();
    }

    private static boolean isTimeOfDay(@Nullable Schema schema) {
        return schema != null && Time.LOGICAL_NAME.equals(schema.name());
    }

    private static byte[] bytesOf(ByteBuffer buffer) {
        byte[] bytes = new byte[buffer.remaining()];
        buffer.get(buffer.position(), bytes);
        return bytes;
    }
}
