package io.tidewater.core;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a client holds to name rows: single positions from acknowledgments, and whole cuts from queries and watermarks.
 * Its {@link #toString() text} is URL-safe.
 *
 * <p>A position that was only accepted may have been lost, so it must be checked against its epoch's surviving end
 * before it is compared with any other.
 */
public final class Token {
    /** One position in one partition. */
    public record Mark(long tableId, int partition, long position) {}

    private record Content(List<Mark> marks, List<Cut> cuts) {}

    // Each form is made when it is first needed, since thousands of answers may share a token that nobody looks into.
    private volatile @Nullable Content content;
    private volatile byte @Nullable [] bytes;
    private volatile @Nullable String text;

    public Token(List<Mark> marks, List<Cut> cuts) {
        content = new Content(List.copyOf(marks), List.copyOf(cuts));
    }

    private Token(byte[] bytes) {
        this.bytes = bytes;
    }

    public static Token of(long tableId, int partition, long position) {
        return new Token(List.of(new Mark(tableId, partition, position)), List.of());
    }

    public static Token of(List<Cut> cuts) {
        return new Token(List.of(), cuts);
    }

    /** Fails with {@link ErrorCode#INVALID_TOKEN} if the text is damaged. */
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public static Token parse(String text) {
        return TokenText.decode(text);
    }

    /** A token from its {@link #bytes}, which are read, and checked, only when its positions are asked for. */
    public static Token ofBytes(byte[] bytes) {
        return new Token(bytes);
    }

    public List<Mark> marks() {
        return content().marks();
    }

    public List<Cut> cuts() {
        return content().cuts();
    }

    /** What the text spells in base64. Nobody changes the array. */
    public byte[] bytes() {
        byte[] known = bytes;
        if (known == null) {
            known = TokenText.toBytes(this);
            bytes = known;
        }
        return known;
    }

    /** Every position that the token names, apart from those of empty partitions. */
    public Stream<Mark> allMarks() {
        Stream<Mark> ofCuts = cuts().stream()
                .flatMap(cut -> IntStream.range(0, cut.partitionCount())
                        .filter(partition -> cut.position(partition) != Position.NONE)
                        .mapToObj(partition -> new Mark(cut.tableId(), partition, cut.position(partition))));
        return Stream.concat(marks().stream(), ofCuts);
    }

    @JsonValue
    @Override
    public String toString() {
        String known = text;
        if (known == null) {
            known = TokenText.spell(bytes());
            text = known;
        }
        return known;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Token token && content().equals(token.content());
    }

    @Override
    public int hashCode() {
        return content().hashCode();
    }

    private Content content() {
        Content known = content;
        if (known == null) {
            known = TokenText.fromBytes(bytes()).content();
            content = known;
        }
        return known;
    }
}
