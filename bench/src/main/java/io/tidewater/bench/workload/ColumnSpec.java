package io.tidewater.bench.workload;

import static io.tidewater.bench.workload.Rules.require;

import io.tidewater.core.schema.ColumnType;
import java.util.EnumSet;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A column of values, and how they are drawn.
 *
 * @param usual for {@code code}, the share of zeros
 * @param step for {@code counter}, the bound of each rise
 * @param decimals digits kept after the point
 * @param nulls the share of nulls
 * @param copies if set, it stands for so many columns, whose names end in {@code _1}, {@code _2} and so on
 */
public record ColumnSpec(
        String name,
        ColumnType.Kind type,
        Values values,
        double mean,
        double deviation,
        long min,
        long max,
        double usual,
        int step,
        int decimals,
        double nulls,
        int copies) {
    private static final Set<ColumnType.Kind> NUMBERS =
            EnumSet.of(ColumnType.Kind.INTEGER, ColumnType.Kind.BIGINT, ColumnType.Kind.REAL, ColumnType.Kind.DOUBLE);

    public enum Values {
        NORMAL,
        LOGNORMAL,
        /** Whole numbers from min to max. */
        UNIFORM,
        /** Mostly 0, otherwise from 1 to max. */
        CODE,
        /** Starts below max for each key, and rises with each of its rows. */
        COUNTER,
        /** Text of min to max words. */
        WORDS
    }

    public ColumnSpec {
        Rules.requireName(name);
        require(type != null && values != null, "a column needs a type and values");
        require(
                values == Values.WORDS ? type == ColumnType.Kind.TEXT : NUMBERS.contains(type),
                "words need TEXT, and other values one of " + NUMBERS);
        require(min <= max && decimals >= 0 && decimals <= 6, "min cannot pass max, and decimals go from 0 to 6");
        require(values != Values.WORDS || (min >= 1 && max <= 1_000), "a text has 1 to 1,000 words");
        require(values != Values.CODE || max >= 1, "a code needs a max");
        require(values != Values.COUNTER || (max >= 1 && step >= 1), "a counter needs a max and a step");
        require(copies >= 0 && copies <= 1_000, "copies go up to 1,000");
        Rules.requireShare("nulls", nulls);
        Rules.requireShare("usual", usual);
    }

    Stream<ColumnSpec> spelledOut() {
        return copies == 0
                ? Stream.of(this)
                : IntStream.rangeClosed(1, copies)
                        .mapToObj(copy -> new ColumnSpec(
                                name + "_" + copy,
                                type,
                                values,
                                mean,
                                deviation,
                                min,
                                max,
                                usual,
                                step,
                                decimals,
                                nulls,
                                0));
    }

    public boolean holdsWholeNumbers() {
        return type == ColumnType.Kind.INTEGER || type == ColumnType.Kind.BIGINT;
    }

    /** What turns a value into a whole number. */
    public long unitsPerOne() {
        return holdsWholeNumbers() ? 1 : Math.powExact(10L, decimals);
    }
}
