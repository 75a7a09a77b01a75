package io.tidewater.cli.load;

import java.util.BitSet;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a field says of its row being a total. */
enum TotalWords {
    NONE,
    /** Just a word such as {@code Mean}. Such a row is neither a total nor one of its parts. */
    STATISTIC,
    /** A word for total among others, as in {@code North total} or {@code Total protein}. */
    MENTION,
    /** No word but one for total. */
    LABEL;

    private static final Set<String> TOTALS = Set.of(
            "total totals totale totalt totaal subtotal subtotals subtotale subtotalt subtotaal sum summe suma soma somme gesamt gesamtsumme razem итого всего 合计 合計 总计 总計 總计 總計 zwischensumme 小计 小計"
                    .split(" "));
    private static final Set<String> STATISTICS =
            Set.of("average avg mean median count mittel mittelwert moyenne promedio".split(" "));
    private static final Pattern ONLY_TOTAL = Pattern.compile(
            "(?iU)\\P{L}*((grand|sub|sous)[- ])?(" + String.join("|", TOTALS) + ")(\\P{L}*| ?\\(.*\\):?)");
    private static final Pattern ONLY_STATISTIC = Pattern.compile("(?i)\\W*(" + String.join("|", STATISTICS) + ")\\W*");
    private static final BitSet INITIALS = Stream.concat(TOTALS.stream(), STATISTICS.stream())
            .mapToInt(word -> word.charAt(0))
            .collect(BitSet::new, BitSet::set, BitSet::or);
    private static final int MAX_CHARS = 60;

    /** It goes word by word, since the patterns would cost more than the rest of the row. */
    static TotalWords in(@Nullable String field) {
        if (field == null || field.length() > MAX_CHARS) {
            return NONE;
        }
        int start = 0;
        for (int end = 0; end <= field.length(); end++) {
            if (end < field.length() && (Character.isLetterOrDigit(field.charAt(end)) || field.charAt(end) == '_')) {
                continue;
            }
            if (end - start > 1 && INITIALS.get(Character.toLowerCase(field.charAt(start)))) {
                String word = field.substring(start, end).toLowerCase(Locale.ROOT);
                if (TOTALS.contains(word)) {
                    return ONLY_TOTAL.matcher(field).matches() ? LABEL : MENTION;
                }
                if (STATISTICS.contains(word) && ONLY_STATISTIC.matcher(field).matches()) {
                    return STATISTIC;
                }
            }
            start = end + 1;
        }
        return NONE;
    }
}
