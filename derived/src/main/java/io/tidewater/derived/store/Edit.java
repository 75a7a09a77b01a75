package io.tidewater.derived.store;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.Since;
import io.tidewater.spi.lake.Days;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A change to a {@link Manifest}, as it travels to the node that commits it. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
@JsonSubTypes({
    @JsonSubTypes.Type(value = Edit.Append.class, name = "Append"),
    @JsonSubTypes.Type(value = Edit.Replace.class, name = "Replace"),
    @JsonSubTypes.Type(value = Edit.Admit.class, name = "Admit"),
    @JsonSubTypes.Type(value = Edit.Lose.class, name = "Lose"),
    @JsonSubTypes.Type(value = Edit.Skip.class, name = "Skip"),
    @JsonSubTypes.Type(value = Edit.Reslice.class, name = "Reslice"),
    @JsonSubTypes.Type(value = Edit.Gather.class, name = "Gather"),
    @JsonSubTypes.Type(value = Edit.Join.class, name = "Join")
})
public sealed interface Edit {
    record Append(PositionRanges ranges, Manifest.Entry piece, long floorMicros) implements Edit {}

    record Replace(List<String> inputs, Manifest.@Nullable Entry merged, long floorMicros) implements Edit {}

    record Admit(long fromVersion) implements Edit {}

    record Lose(String key) implements Edit {}

    @Since(7)
    record Skip(PositionRanges ranges, long nowMillis) implements Edit {}

    @Since(7)
    record Gather(long nowMillis) implements Edit {}

    @Since(7)
    record Join(long olderLayerId, long newerLayerId) implements Edit {}

    /**
     * @param state of all the slices in those days before
     * @param inputs the keys of all their pieces
     * @param slices what takes their place. They lie within the days
     */
    @Since(7)
    record Reslice(
            long layerId, Days days, Slice.State state, List<String> inputs, List<Slice> slices, long floorMicros)
            implements Edit {

        /** @param old neighbours in the layer, all in one state */
        public static Reslice of(Layer layer, List<Slice> old, List<Slice> slices, long floorMicros) {
            return new Reslice(
                    layer.id(),
                    old.getFirst().days().span(old.getLast().days()),
                    old.getFirst().state(),
                    keysOf(old),
                    slices,
                    floorMicros);
        }

        /** Both ends must match, so that no day is taken for made or empty that the edit's maker did not look at. */
        boolean fits(List<Slice> old) {
            return !old.isEmpty()
                    && old.getFirst().days().span(old.getLast().days()).equals(days)
                    && old.stream().allMatch(slice -> slice.state() == state)
                    && keysOf(old).equals(inputs);
        }

        private static List<String> keysOf(List<Slice> slices) {
            return slices.stream().flatMap(slice -> slice.keys().stream()).toList();
        }
    }

    /** The keys of the pieces that were uploaded for this edit. */
    default List<String> uploads() {
        return switch (this) {
            case Append append -> List.of(append.piece.key());
            case Replace replace -> replace.merged == null ? List.of() : List.of(replace.merged.key());
            case Reslice reslice -> {
                Set<String> before = Set.copyOf(reslice.inputs);
                yield Reslice.keysOf(reslice.slices).stream()
                        .filter(key -> !before.contains(key))
                        .toList();
            }
            case Admit _, Lose _, Skip _, Gather _, Join _ -> List.of();
        };
    }

    default Manifest applyTo(Manifest manifest) {
        return switch (this) {
            case Append append -> manifest.append(append.ranges, append.piece, append.floorMicros);
            case Replace replace -> manifest.replace(replace.inputs, replace.merged, replace.floorMicros);
            case Admit admit -> manifest.admitFrom(admit.fromVersion);
            case Lose lose -> manifest.lose(lose.key);
            case Gather gather -> manifest.gather(gather.nowMillis);
            case Join join -> manifest.join(join.olderLayerId, join.newerLayerId);
            case Skip skip -> manifest.skip(skip.ranges, skip.nowMillis);
            case Reslice reslice -> manifest.reslice(reslice);
        };
    }
}
