package io.tidewater.core;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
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
 *
 * <p>Two clusters that go on from one copy of the store can give one position to different rows. So each mark and cut has the
 * ID of its <em>history</em>, which every first start and every restore draws at random, like a timeline's in PostgreSQL.
 */
public final class Token {
    /** One position in one partition. */
    public record Mark(long tableId, int partition, long position) {}

    /** In place of a last row that nobody could name. */
    public static final long UNKNOWN = -1;

    /** In place of the history's ID in a token that a release before 0.5.0 has made, or that its Java client has passed on. */
    public static final long NO_HISTORY = 0;

    /**
     * @param lastRows one for each of {@link #starts}, or none at all
     * @param histories one for each mark and then for each cut, or none at all
     */
    record Content(List<Mark> marks, List<Cut> cuts, List<Long> lastRows, boolean onlyCovers, List<Long> histories) {}

    // Each form is made when it is first needed, since thousands of answers may share a token that nobody looks into.
    private volatile @Nullable Content content;
    private volatile byte @Nullable [] bytes;
    private volatile @Nullable String text;

    public Token(List<Mark> marks, List<Cut> cuts) {
        this(new Content(List.copyOf(marks), List.copyOf(cuts), List.of(), false, List.of()));
    }

    private Token(Content content) {
        this.content = content;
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
        List<Long> rows = content().lastRows;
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
        Content old = content();
        return new Token(new Content(old.marks, old.cuts, noneIfAll(UNKNOWN, rows), old.onlyCovers, old.histories));
    }

    /** Whether it names the last row of each of its start records. */
    public boolean hasAllLastRows() {
        List<Long> rows = content().lastRows;
        return rows.isEmpty() ? starts().isEmpty() : !rows.contains(UNKNOWN);
    }

    /** The same with those of these {@link #lastRows} that are of its own start records. */
    public Token withLastRows(Map<Mark, Long> rows) {
        return withLastRows(starts().stream()
                .map(start -> rows.getOrDefault(start, UNKNOWN))
                .toList());
    }

    /** The same rows, with the given {@link #lastRows} in place of their start records. */
    public Token withoutStarts(Map<Mark, Long> lastRows) {
        ToLongFunction<Mark> lowered = mark -> lastRows.getOrDefault(mark, mark.position());
        return withPositions(
                marks().stream()
                        .map(mark -> new Mark(mark.tableId(), mark.partition(), lowered.applyAsLong(mark)))
                        .toList(),
                cuts().stream()
                        .map(cut -> cut.withPositions(IntStream.range(0, cut.partitionCount())
                                .mapToObj(partition -> new Mark(cut.tableId(), partition, cut.position(partition)))
                                .mapToLong(lowered)
                                .toArray()))
                        .toList(),
                content().histories);
    }

    /** The same positions, as those of one history. */
    public Token inHistory(long historyId) {
        List<Long> all = Collections.nCopies(marks().size() + cuts().size(), historyId);
        return content().histories.equals(all) ? this : inHistories(all);
    }

    /** @param historyIds one for each mark and then for each cut */
    public Token inHistories(List<Long> historyIds) {
        Content old = content();
        return new Token(
                new Content(old.marks, old.cuts, old.lastRows, old.onlyCovers, noneIfAll(NO_HISTORY, historyIds)));
    }

    /** The same, with this history for the parts that name none. */
    public Token adoptedBy(long historyId) {
        List<Long> histories = content().histories;
        return histories.isEmpty()
                ? inHistory(historyId)
                : inHistories(histories.stream()
                        .map(named -> named == NO_HISTORY ? historyId : named)
                        .toList());
    }

    /** Refuses a client's token that could be of any cluster. Nodes make such tokens for their own use. */
    public void requireHistory() {
        List<Long> histories = content().histories;
        if (histories.isEmpty() ? !marks().isEmpty() || !cuts().isEmpty() : histories.contains(NO_HISTORY)) {
            throw new TidewaterException(
                    ErrorCode.INVALID_TOKEN,
                    "The token does not say which cluster it is from, since release 0.4.0 or earlier made it, or its Java client"
                            + " passed it on. Upgrade that client. If a saved token is from this cluster, 'tidewater token adopt TOKEN'"
                            + " prints one to use in its place");
        }
    }

    /** Whether it names no history but this one. */
    public boolean isOfHistory(long historyId) {
        for (long named : content().histories) {
            if (named != historyId && named != NO_HISTORY) {
                return false;
            }
        }
        return true;
    }

    /** Its parts by their history's ID. Only a token that was merged across a restore has several. */
    public Map<Long, Token> byHistory() {
        List<Long> histories = content().histories;
        Map<Long, Token> parts = new LinkedHashMap<>();
        if (histories.stream().distinct().count() <= 1) {
            return Map.of(histories.isEmpty() ? NO_HISTORY : histories.getFirst(), this);
        }
        histories.forEach(historyId -> parts.computeIfAbsent(historyId, this::partIn));
        return parts;
    }

    private Token partIn(long historyId) {
        Content whole = content();
        List<Mark> marks = new ArrayList<>();
        List<Cut> cuts = new ArrayList<>();
        List<Long> lastRows = new ArrayList<>();
        // Two histories can have one start record after different rows, so last rows go by their place in the list.
        int nextRow = 0;
        for (int entry = 0; entry < whole.histories.size(); entry++) {
            int cut = entry - whole.marks.size();
            Token one =
                    cut < 0 ? new Token(List.of(whole.marks.get(entry)), List.of()) : of(List.of(whole.cuts.get(cut)));
            int firstRow = nextRow;
            nextRow += whole.lastRows.isEmpty() ? 0 : one.starts().size();
            if (whole.histories.get(entry) == historyId) {
                marks.addAll(one.marks());
                cuts.addAll(one.cuts());
                lastRows.addAll(whole.lastRows.subList(firstRow, nextRow));
            }
        }
        return withPositions(marks, cuts, List.of()).withLastRows(lastRows).inHistory(historyId);
    }

    /** For the cut of one table that was made without regard to its edits. */
    public Token withEdits(int count) {
        return count == 0 ? this : mapCuts(cut -> cut.withEdits(count));
    }

    /** The same with a change to each cut, which must keep its positions. */
    public Token mapCuts(UnaryOperator<Cut> change) {
        Content old = content();
        return new Token(new Content(
                old.marks, old.cuts.stream().map(change).toList(), old.lastRows, old.onlyCovers, old.histories));
    }

    /** Whether it may lie beyond the batch that it stands for. It then serves to wait and to read after, but names no cut. */
    public boolean onlyCovers() {
        return content().onlyCovers();
    }

    /** The same positions in a token that {@link #onlyCovers}. */
    public Token asCovering() {
        Content old = content();
        return new Token(new Content(old.marks, old.cuts, old.lastRows, true, old.histories));
    }

    /** It has no last rows. */
    private Token withPositions(List<Mark> marks, List<Cut> cuts, List<Long> histories) {
        return new Token(new Content(List.copyOf(marks), List.copyOf(cuts), List.of(), onlyCovers(), histories));
    }

    private static List<Long> noneIfAll(long absent, List<Long> values) {
        for (long value : values) {
            if (value != absent) {
                return List.copyOf(values);
            }
        }
        return List.of();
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
        return other == this || (other instanceof Token token && content().equals(token.content()));
    }

    @Override
    public int hashCode() {
        return content().hashCode();
    }

    Content content() {
        Content known = content;
        if (known == null) {
            known = TokenText.fromBytes(bytes()).content();
            content = known;
        }
        return known;
    }
}
