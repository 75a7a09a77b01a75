package io.tidewater.kafka;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.common.config.ConfigException;

/**
 * Refuses a connector in which Connect could change or lose a record before the sink sees it. A task cannot see the worker's
 * converters, so the connector must name each one that matters.
 */
record ConverterRules(Map<String, String> settings) {
    private static final String EXACT = ExactJsonConverter.class.getName();
    private static final String LOSSY = "org.apache.kafka.connect.json.JsonConverter";
    private static final String BYTES = "org.apache.kafka.connect.converters.ByteArrayConverter";
    private static final String STRINGS = "org.apache.kafka.connect.storage.StringConverter";
    private static final String TRANSFORMS = "org.apache.kafka.connect.transforms.";
    private static final String VALUE = "value.converter";
    private static final String KEY = "key.converter";
    private static final String HEADER = "header.converter";

    /** These look at no key or value, except to see whether it is null. */
    private static final Set<String> STEPS_THAT_CANNOT_FAIL = Set.of(
            TRANSFORMS + "Filter",
            TRANSFORMS + "RegexRouter",
            TRANSFORMS + "DropHeaders",
            TRANSFORMS + "InsertHeader",
            TRANSFORMS + "predicates.HasHeaderKey",
            TRANSFORMS + "predicates.RecordIsTombstone",
            TRANSFORMS + "predicates.TopicNameMatches");

    void check() {
        requireExact(VALUE);
        // None of Connect's own transforms moves a key or header into the value.
        boolean hasForeignSteps = steps().anyMatch(step -> !get(step).startsWith(TRANSFORMS));
        if (hasForeignSteps || !get(SinkConfig.KEY_COLUMN).isEmpty()) {
            requireExact(KEY);
        }
        if (hasForeignSteps) {
            requireExact(HEADER);
        }
        if (get("errors.tolerance").equalsIgnoreCase("all")) {
            requireNoFailure(VALUE, List.of(EXACT, BYTES, STRINGS));
            requireNoFailure(KEY, List.of(STRINGS, BYTES, EXACT));
            requireNoFailure(HEADER, List.of(BYTES, STRINGS));
            steps().forEach(step -> requireNoFailure(
                    step, STEPS_THAT_CANNOT_FAIL.stream().sorted().toList()));
        }
    }

    private void requireExact(String converter) {
        if (get(converter).isEmpty()) {
            throw new ConfigException(
                    "Set %s in the connector, since the sink cannot see the worker's. For JSON, use %s"
                            .formatted(converter, converter.equals(HEADER) ? STRINGS : EXACT));
        }
        // A converter that wraps another names it in one of its own settings.
        for (String name : settings.keySet()) {
            if (name.equals(converter)
                    ? isLossy(get(name))
                    : name.startsWith(converter + ".") && get(name).equals(LOSSY)) {
                throw new ConfigException(
                        "%s is Connect's JsonConverter, which wraps and rounds numbers and stores defaults for nulls. Use %s, which takes the same settings"
                                .formatted(name, EXACT));
            }
        }
    }

    private void requireNoFailure(String setting, List<String> classes) {
        if (classes.stream().noneMatch(known -> names(get(setting), known))) {
            throw new ConfigException(
                    "With errors.tolerance=all, a crash can lose a record that fails before it reaches the sink. Leave that setting out, or set %s to one of %s"
                            .formatted(setting, String.join(", ", classes)));
        }
    }

    /** The settings that name the classes of transforms and predicates. */
    private Stream<String> steps() {
        return Stream.of("transforms", "predicates")
                .flatMap(kind -> Stream.of(get(kind).split(",", -1))
                        .filter(alias -> !alias.isBlank())
                        .map(alias -> kind + "." + alias.strip() + ".type"));
    }

    private String get(String name) {
        String value = settings.get(name);
        return value == null ? "" : value.strip();
    }

    private static boolean isLossy(String given) {
        try {
            return names(given, LOSSY)
                    || Stream.<Class<?>>iterate(
                                    ConverterRules.class.getClassLoader().loadClass(given),
                                    type -> type != null,
                                    Class::getSuperclass)
                            .anyMatch(type -> type.getName().equals(LOSSY));
        } catch (ClassNotFoundException _) {
            // Connect itself refuses a class that no plugin has.
            return false;
        }
    }

    /** Connect also takes a class's simple name, with or without its last word. */
    private static boolean names(String given, String className) {
        String simple = className.substring(className.lastIndexOf('.') + 1);
        return given.equals(className) || given.equals(simple) || (given + "Converter").equals(simple);
    }
}
