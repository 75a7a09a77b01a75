package io.tidewater.cli.load;

import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.Schema;
import java.text.Normalizer;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/** When a file's name for a column means the table's. */
final class ColumnNames {
    /** A dash is a minus unless it joins two words, or stands between spaces. */
    private static final Pattern MINUS =
            Pattern.compile("(?<![\\p{L}\\p{M}\\p{N} ])\\p{Pd}|(?<! )\\p{Pd}(?![\\p{L}\\p{N}])|(?<= )\\p{Pd}(?! )");

    private static final Pattern SIGN = Pattern.compile("[+\u2212±<>≤≥]");
    private static final Pattern GAP = Pattern.compile("[^\\p{L}\\p{M}\\p{N}+\u2212±<>≤≥]+");
    private static final Pattern NO_UNIT = Pattern.compile("[^\\p{S}%‰#]");

    private ColumnNames() {}

    /** The table's column of this name, or else those whose names are alike. */
    static List<Column> meantBy(String name, Schema table) {
        return table.find(name)
                .map(List::of)
                .orElseGet(() -> table.columns().stream()
                        .filter(column -> areAlike(column.name(), name))
                        .toList());
    }

    /** A name's words and signs, without regard to case, spaces or other punctuation. So {@code A+} is not {@code A-}. */
    static String comparable(String name) {
        String signed =
                MINUS.matcher(Normalizer.normalize(name, Normalizer.Form.NFC)).replaceAll("\u2212");
        return GAP.matcher(SIGN.matcher(signed).replaceAll(" $0 "))
                .replaceAll(" ")
                .strip()
                .toLowerCase(Locale.ROOT);
    }

    /** One may leave out the other's unit, as {@code load} does that of {@code Load (%)}, but may not have another. */
    static boolean areAlike(String one, String other) {
        String unit = unitOf(one);
        String otherUnit = unitOf(other);
        return comparable(one).equals(comparable(other))
                && !comparable(one).isEmpty()
                && (unit.isEmpty() || otherUnit.isEmpty() || unit.equals(otherUnit));
    }

    private static String unitOf(String name) {
        return NO_UNIT.matcher(SIGN.matcher(name).replaceAll("")).replaceAll("");
    }
}
