package io.tidewater.core;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a client holds to name rows: single positions from acknowledgments, and whole cuts from queries and watermarks.
 * Its {@link #toString() text} is URL-safe.
 *
 * <p>A position that was only accepted may have been lost, so it must be checked against its epoch's surviving end
 * before it is compared with any other. A restore can also lose a start record and none of the rows before it, so beside
 * such a position a token has that of the {@linkplain #lastRows last row}.
 */
public final class Token {
    /** One position in one partition. */
    public record Mark(long tableId, int partition, long position) {}

    /** In place of a last row that nobody could name. */
    public static final long UNKNOWN = -1;

    /** @param lastRows one for each of {@link #starts}, or none at all */
    private record Content(List<Mark> marks, List<Cut> cuts, List<Long> lastRows, boolean onlyCovers) {}

    // Each form is made when it is first needed, since thousands of answers may share a token that nobody looks into.
    private volatile @Nullable Content content;
    private volatile byte @Nullable [] bytes;
    private volatile @Nullable String text;

    public Token(List<Mark> marks, List<Cut> cuts) {
        this(marks, cuts, List.of(), false);
    }

    private Token(List<Mark> marks, List<Cut> cuts, List<Long> lastRows, boolean onlyCovers) {
        content = new Content(List.copyOf(marks), List.copyOf(cuts), lastRows, onlyCovers);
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

    /** Those of {@link #allMarks} that are of start records. */
    public List<Mark> starts() {
        List<Mark> starts = new ArrayList<>();
        for (Mark mark : marks()) {
            if (Position.isStart(mark.position())) {
                starts.add(mark);
            }
        }
        for (Cut cut : cuts()) {
            for (int partition = 0; partition < cut.partitionCount(); partition++) {
                if (Position.isStart(cut.position(partition))) {
                    starts.add(new Mark(cut.tableId(), partition, cut.position(partition)));
                }
            }
        }
        return starts;
    }

    /** By start record, the position of its partition's last row before it, or {@link Position#NONE}. Some may be missing. */
    public Map<Mark, Long> lastRows() {
        List<Long> rows = listedLastRows();
        List<Mark> starts = rows.isEmpty() ? List.of() : starts();
        Map<Mark, Long> known = new HashMap<>();
        for (int index = 0; index < rows.size(); index++) {
            if (rows.get(index) != UNKNOWN) {
                known.put(starts.get(index), rows.get(index));
            }
        }
        return known;
    }

    /** @param rows for each of {@link #starts}, its last row or {@link #UNKNOWN} */
    public Token withLastRows(List<Long> rows) {
        return new Token(
                marks(),
                cuts(),
                rows.stream().allMatch(row -> row == UNKNOWN) ? List.of() : List.copyOf(rows),
                onlyCovers());
    }

    /** The same rows, with the given {@link #lastRows} in place of their start records. */
    public Token withoutStarts(Map<Mark, Long> lastRows) {
        ToLongFunction<Mark> lowered = mark -> lastRows.getOrDefault(mark, mark.position());
        return new Token(
                marks().stream()
                        .map(mark -> new Mark(mark.tableId(), mark.partition(), lowered.applyAsLong(mark)))
                        .toList(),
                cuts().stream()
                        .map(cut -> cut.withPositions(IntStream.range(0, cut.partitionCount())
                                .mapToObj(partition -> new Mark(cut.tableId(), partition, cut.position(partition)))
                                .mapToLong(lowered)
                                .toArray()))
                        .toList(),
                List.of(),
                onlyCovers());
    }

    /** Whether it may lie beyond the batch that it stands for. It then serves to wait and to read after, but names no cut. */
    public boolean onlyCovers() {
        return content().onlyCovers();
    }

    /** The same positions in a token that {@link #onlyCovers}. */
    public Token asCovering() {
        return new Token(marks(), cuts(), listedLastRows(), true);
    }

    List<Long> listedLastRows() {
        return content().lastRows();
    }

    /** The same, read and checked now. */
    public Token checked() {
        content();
        return this;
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
