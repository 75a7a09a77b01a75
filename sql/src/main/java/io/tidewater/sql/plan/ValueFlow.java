package io.tidewater.sql.plan;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Where a value of a {@link BoundPlan} can have come from unchanged. A list has its elements' flow.
 *
 * @param uses the numbers of the marked constants, and the complements of those that are text no longer
 * @param computedFrom those that a function has computed this text from
 * @param madeText the types of the values that DuckDB has made text unasked
 * @param fields those of a struct, if they can be told apart. The sets are then empty
 */
record ValueFlow(
        Set<Integer> uses, Set<Integer> computedFrom, Set<String> madeText, boolean isOrdered, List<ValueFlow> fields) {
    static final ValueFlow NONE = new ValueFlow(Set.of(), Set.of(), Set.of(), false, List.of());

    static ValueFlow ofUse(int use) {
        return new ValueFlow(Set.of(use), Set.of(), Set.of(), false, List.of());
    }

    static ValueFlow ofTextMadeFrom(String type) {
        return new ValueFlow(Set.of(), Set.of(), Set.of(type), false, List.of());
    }

    static ValueFlow ofFields(List<ValueFlow> fields) {
        return fields.stream().allMatch(NONE::equals)
                ? NONE
                : new ValueFlow(Set.of(), Set.of(), Set.of(), false, fields);
    }

    /** The flow of a value that can be any of these. */
    static ValueFlow anyOf(List<ValueFlow> all) {
        List<ValueFlow> flows = all.stream().filter(flow -> !flow.equals(NONE)).toList();
        if (flows.size() <= 1) {
            return flows.isEmpty() ? NONE : flows.getFirst();
        }
        int width = flows.getFirst().fields.size();
        if (width > 0 && flows.stream().allMatch(flow -> flow.fields.size() == width)) {
            return ofFields(IntStream.range(0, width)
                    .mapToObj(index -> anyOf(
                            flows.stream().map(flow -> flow.fields.get(index)).toList()))
                    .toList());
        }
        Set<Integer> uses = new HashSet<>();
        Set<Integer> computedFrom = new HashSet<>();
        Set<String> madeText = new HashSet<>();
        boolean isOrdered = false;
        for (ValueFlow flow : flows) {
            ValueFlow flat = flow.flat();
            uses.addAll(flat.uses);
            computedFrom.addAll(flat.computedFrom);
            madeText.addAll(flat.madeText);
            isOrdered |= flat.isOrdered;
        }
        return new ValueFlow(uses, computedFrom, madeText, isOrdered, List.of());
    }

    ValueFlow or(ValueFlow other) {
        return anyOf(List.of(this, other));
    }

    /** Without telling fields apart. */
    ValueFlow flat() {
        return fields.isEmpty()
                ? this
                : anyOf(fields.stream().map(ValueFlow::flat).toList());
    }

    ValueFlow field(int index, int width) {
        return fields.size() == width && index >= 0 && index < width ? fields.get(index) : flat();
    }

    /** Of a value that has become another type, after which nothing more can happen to its text. */
    ValueFlow converted() {
        return new ValueFlow(
                origins().stream().map(use -> ~use).collect(Collectors.toSet()), Set.of(), Set.of(), false, List.of());
    }

    /** Of the text that a function makes from this value, which is flat. */
    ValueFlow computed() {
        Set<Integer> sources = new HashSet<>(computedFrom);
        uses.stream().filter(use -> use >= 0).forEach(sources::add);
        return new ValueFlow(Set.of(), sources, Set.of(), false, List.of());
    }

    /** The marked constants, be they text still or not. */
    Set<Integer> origins() {
        return uses.stream().map(use -> use < 0 ? ~use : use).collect(Collectors.toSet());
    }

    ValueFlow ordered() {
        return new ValueFlow(
                uses,
                computedFrom,
                madeText,
                !uses.isEmpty() || !computedFrom.isEmpty(),
                fields.stream().map(ValueFlow::ordered).toList());
    }
}
