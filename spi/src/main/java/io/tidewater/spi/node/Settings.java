package io.tidewater.spi.node;

import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** The values that an operator gave. */
public final class Settings {
    private final Map<String, String> values;

    public Settings(Map<String, String> values) {
        this.values = Map.copyOf(values);
    }

    public <T> T get(Setting<T> setting) {
        String text = values.getOrDefault(setting.key(), setting.defaultText()).strip();
        try {
            return setting.parser().apply(text);
        } catch (IllegalArgumentException | ArithmeticException e) {
            throw new IllegalArgumentException(
                    "Setting %s cannot be '%s': %s".formatted(setting.key(), text, e.getMessage()), e);
        }
    }

    /** Whether the operator gave a value, for settings whose default comes from the machine's size. */
    public boolean has(Setting<?> setting) {
        return values.containsKey(setting.key());
    }

    /** Fails on the first setting that is unknown or cannot be read. */
    public void verify(Collection<Setting<?>> known) {
        Set<String> unknown = new TreeSet<>(values.keySet());
        for (Setting<?> setting : known) {
            if (unknown.remove(setting.key())) {
                get(setting);
            }
        }
        if (!unknown.isEmpty()) {
            throw new IllegalArgumentException("Unknown setting: " + String.join(", ", unknown));
        }
    }
}
