package io.tidewater.spi.node;

import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** One named setting. Each part declares its own beside the code that uses them, and lists them for the node. */
public record Setting<T>(String key, String defaultText, String description, Function<String, T> parser) {
    private static final Pattern QUANTITY = Pattern.compile("(\\d+) ?([a-z]*)");
    private static final Map<String, Long> BYTES = Map.of(
            "",
            1L,
            "b",
            1L,
            "kb",
            1_000L,
            "mb",
            1_000_000L,
            "gb",
            1_000_000_000L,
            "kib",
            1L << 10,
            "mib",
            1L << 20,
            "gib",
            1L << 30,
            "tib",
            1L << 40);
    private static final Map<String, Long> MILLIS =
            Map.of("ms", 1L, "s", 1_000L, "m", 60_000L, "h", 3_600_000L, "d", 86_400_000L);

    public static Setting<String> text(String key, String defaultText, String description) {
        return new Setting<>(key, defaultText, description, text -> text);
    }

    public static Setting<Integer> count(String key, int defaultValue, String description) {
        return new Setting<>(
                key,
                Integer.toString(defaultValue),
                description,
                text -> Math.toIntExact(quantity(text, Map.of("", 1L), "a whole number")));
    }

    /** The same setting, which refuses other values as not what is {@code expected}. */
    public Setting<T> requiring(Predicate<T> valid, String expected) {
        return new Setting<>(key, defaultText, description, parser.andThen(value -> {
            if (!valid.test(value)) {
                throw new IllegalArgumentException("expected " + expected);
            }
            return value;
        }));
    }

    /** A size such as {@code 4194304} or {@code 4MiB}. */
    public static Setting<Long> bytes(String key, String defaultText, String description) {
        return new Setting<>(key, defaultText, description, text -> quantity(text, BYTES, "a size such as 64MiB"));
    }

    /** A time such as {@code 250ms} or {@code 15s}, read as milliseconds. */
    public static Setting<Long> millis(String key, String defaultText, String description) {
        return new Setting<>(
                key, defaultText, description, text -> quantity(text, MILLIS, "a time such as 250ms or 15s"));
    }

    public static Setting<Boolean> flag(String key, boolean defaultValue, String description) {
        return new Setting<>(key, Boolean.toString(defaultValue), description, text -> switch (text) {
            case "true" -> true;
            case "false" -> false;
            default -> throw new IllegalArgumentException("expected true or false");
        });
    }

    private static long quantity(String text, Map<String, Long> units, String expected) {
        var matcher = QUANTITY.matcher(text.toLowerCase(Locale.ROOT));
        Long unit = matcher.matches() ? units.get(matcher.group(2)) : null;
        if (unit == null) {
            throw new IllegalArgumentException("expected " + expected);
        }
        return Math.multiplyExact(Long.parseLong(matcher.group(1)), unit);
    }
}
