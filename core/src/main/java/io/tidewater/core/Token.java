package io.tidewater.core;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What a client holds to name rows: single positions from acknowledgments, and whole cuts from queries and watermarks.
 * Its {@link #toString() text} is URL-safe.
 *
 * <p>A position that was only accepted may have been lost, so it must be checked against its epoch's surviving end
 * before it is compared with any other.
 */
public record Token(List<Mark> marks, List<Cut> cuts) {
    /** One position in one partition. */
    public record Mark(long tableId, int partition, long position) {}

    public static Token of(long tableId, int partition, long position) {
        return new Token(List.of(new Mark(tableId, partition, position)), List.of());
    }

    public static Token of(List<Cut> cuts) {
        return new Token(List.of(), List.copyOf(cuts));
    }

    /** Fails with {@link ErrorCode#INVALID_TOKEN} if the text is damaged. */
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public static Token parse(String text) {
        return TokenText.decode(text);
    }

    /** Every position that the token names, apart from those of empty partitions. */
    public Stream<Mark> allMarks() {
        Stream<Mark> ofCuts = cuts.stream()
                .flatMap(cut -> IntStream.range(0, cut.partitionCount())
                        .filter(partition -> cut.position(partition) != Position.NONE)
                        .mapToObj(partition -> new Mark(cut.tableId(), partition, cut.position(partition))));
        return Stream.concat(marks.stream(), ofCuts);
    }

    @JsonValue
    @Override
    public String toString() {
        return TokenText.encode(this);
    }
}
