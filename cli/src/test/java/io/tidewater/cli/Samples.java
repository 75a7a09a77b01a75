package io.tidewater.cli;

import io.tidewater.core.Since;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.lang.reflect.TypeVariable;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Makes a value of a message's type, with all the parts that a feature level has. Each number differs from the last, so that swapped
 * fields show. Variants differ in their booleans, nulls, constants and kinds. No value depends on a class's name.
 */
final class Samples {
    private static final int MIN_VARIANTS = 32;

    private final int level;
    private final int variant;
    private final Random random;
    private final Map<Object, Boolean> chosen;
    private final Map<Class<?>, Function<Samples, Object>> makers;
    private final Deque<Class<?>> enclosing = new ArrayDeque<>();
    private int count;

    private Samples(
            int level, int variant, Map<Class<?>, Function<Samples, Object>> makers, Map<Object, Boolean> chosen) {
        this.chosen = chosen;
        this.level = level;
        this.variant = variant;
        // Its numbers are the same on every JDK. Seeds that are close would make the same first choice.
        this.random = new Random(variant * 0x9E3779B97F4A7C15L);
        this.makers = makers;
    }

    /**
     * Goes on until every constant and kind that has come up has been chosen.
     *
     * @param makers for the types that are no records, or whose parts must agree
     */
    static void forEachVariant(int level, Map<Class<?>, Function<Samples, Object>> makers, Consumer<Samples> action) {
        Map<Object, Boolean> chosen = new HashMap<>();
        for (int variant = 0; variant < MIN_VARIANTS || chosen.containsValue(false); variant++) {
            action.accept(new Samples(level, variant, makers, chosen));
        }
    }

    static boolean isAt(int level, AnnotatedElement part) {
        return !part.isAnnotationPresent(Since.class)
                || part.getAnnotation(Since.class).value() <= level;
    }

    <T> T oneOf(List<T> choices) {
        T choice = choices.get(random.nextInt(choices.size()));
        choices.forEach(any -> chosen.merge(any, any.equals(choice), Boolean::logicalOr));
        return choice;
    }

    <T> T of(Class<T> type) {
        return type.cast(of((Type) type));
    }

    Object of(Type type) {
        try {
            return make(type, Map.of());
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("No sample of %s: %s".formatted(enclosing.peek(), e.getCause()), e);
        }
    }

    private Object make(Type type, Map<Type, Type> variables) throws ReflectiveOperationException {
        if (type instanceof TypeVariable<?>) {
            return make(variables.get(type), variables);
        }
        Class<?> raw = rawOf(type);
        Type[] arguments = type instanceof ParameterizedType generic ? generic.getActualTypeArguments() : new Type[0];
        if (makers.containsKey(raw)) {
            return makers.get(raw).apply(this);
        }
        if (raw == List.class || raw == Set.class) {
            List<Object> one = enclosing.contains(arguments[0]) ? List.of() : List.of(make(arguments[0], variables));
            return raw == Set.class ? Set.copyOf(one) : one;
        }
        if (raw == Map.class) {
            return Map.of(make(arguments[0], variables), make(arguments[1], variables));
        }
        if (raw.isArray()) {
            // A producer's batches come in threes.
            Object array = Array.newInstance(raw.componentType(), 3);
            for (int index = 0; index < 3; index++) {
                Array.set(array, index, make(raw.componentType(), variables));
            }
            return array;
        }
        if (raw.isEnum()) {
            Field constant = oneOf(Arrays.stream(raw.getFields())
                    .filter(field -> field.isEnumConstant() && isAt(level, field))
                    .toList());
            constant.setAccessible(true);
            return constant.get(null);
        }
        if (raw.isSealed()) {
            return make(
                    oneOf(Arrays.stream(raw.getPermittedSubclasses())
                            .filter(kind -> isAt(level, kind) && !enclosing.contains(kind))
                            .toList()),
                    variables);
        }
        if (raw.isRecord()) {
            Map<Type, Type> own = new HashMap<>(variables);
            for (int index = 0; index < arguments.length; index++) {
                own.put(raw.getTypeParameters()[index], variables.getOrDefault(arguments[index], arguments[index]));
            }
            return makeRecord(raw, own);
        }
        return makePlain(raw);
    }

    private Object makePlain(Class<?> type) {
        int next = ++count;
        return switch (type.getSimpleName()) {
            case "boolean", "Boolean" -> (variant >> (next % 5) & 1) == 1;
            case "byte" -> (byte) next;
            case "short" -> (short) next;
            case "int", "Integer" -> next;
            case "long", "Long", "Object" -> (long) next;
            case "float" -> next + 0.5f;
            case "double", "Double" -> next + 0.5;
            case "UUID" -> new UUID(next, -next);
            case "String" -> "text" + next;
            default -> throw new IllegalStateException("No sample of %s in %s".formatted(type, enclosing.peek()));
        };
    }

    private Object makeRecord(Class<?> type, Map<Type, Type> variables) throws ReflectiveOperationException {
        enclosing.push(type);
        RecordComponent[] components = type.getRecordComponents();
        Object[] values = new Object[components.length];
        for (int index = 0; index < values.length; index++) {
            RecordComponent component = components[index];
            boolean isNull = variant == 0 && component.getAnnotatedType().isAnnotationPresent(Nullable.class);
            values[index] = isAt(level, component) && !isNull
                    ? make(component.getGenericType(), variables)
                    : Array.get(Array.newInstance(component.getType(), 1), 0);
        }
        Constructor<?> constructor = type.getDeclaredConstructor(
                Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
        constructor.setAccessible(true);
        Object made = constructor.newInstance(values);
        enclosing.pop();
        return made;
    }

    private static Class<?> rawOf(Type type) {
        return (Class<?>) (type instanceof ParameterizedType generic ? generic.getRawType() : type);
    }
}
