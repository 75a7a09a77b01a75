package io.tidewater.derived.store;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tidewater.core.PositionRanges;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A change to a {@link Manifest}, as it travels to the node that commits it. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
@JsonSubTypes({
    @JsonSubTypes.Type(value = Edit.Append.class, name = "Append"),
    @JsonSubTypes.Type(value = Edit.Replace.class, name = "Replace"),
    @JsonSubTypes.Type(value = Edit.Admit.class, name = "Admit"),
    @JsonSubTypes.Type(value = Edit.Lose.class, name = "Lose")
})
public sealed interface Edit {
    record Append(PositionRanges ranges, Manifest.Entry piece, long floorMicros) implements Edit {}

    record Replace(List<String> inputs, Manifest.@Nullable Entry merged, long floorMicros) implements Edit {}

    record Admit(long fromVersion) implements Edit {}

    record Lose(String key) implements Edit {}

    /** The key of the piece that was uploaded for this edit. */
    default Optional<String> upload() {
        return switch (this) {
            case Append append -> Optional.of(append.piece.key());
            case Replace replace -> Optional.ofNullable(replace.merged).map(Manifest.Entry::key);
            case Admit _, Lose _ -> Optional.empty();
        };
    }

    default Manifest applyTo(Manifest manifest) {
        return switch (this) {
            case Append append -> manifest.append(append.ranges, append.piece, append.floorMicros);
            case Replace replace -> manifest.replace(replace.inputs, replace.merged, replace.floorMicros);
            case Admit admit -> manifest.admitFrom(admit.fromVersion);
            case Lose lose -> manifest.lose(lose.key);
        };
    }
}
