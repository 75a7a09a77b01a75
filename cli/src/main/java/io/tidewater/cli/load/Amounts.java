package io.tidewater.cli.load;

import com.fasterxml.jackson.core.io.NumberInput;
import io.tidewater.core.schema.ColumnType;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads what a spreadsheet adds up: a number, also with a currency or unit, as in {@code $45} or {@code 45 kg}. */
final class Amounts {
    private static final int MAX_CHARS = 32;
    private static final int MAX_LONG_DIGITS = 18;
    private static final Pattern WITH_UNIT = Pattern.compile(
            "\\h*+([-(]?+)(?:[A-Z]{0,2}\\p{Sc}|[A-Z]{3}\\h)?+\\h*+([-(]?\\d[\\d.,'\\h]*+\\)?+)\\h*+(?:[\\p{Sc}%]|\\p{L}{1,5}+)?+\\h*+");

    private Amounts() {}

    /** NaN if the field is none under this convention. */
    static double of(String field, Convention convention) {
        if (field.length() <= MAX_LONG_DIGITS && Spellings.isDigits(field, 0, field.length())) {
            return (double) Long.parseLong(field);
        }
        if (field.length() > MAX_CHARS) {
            return Double.NaN;
        }
        String standard = Spellings.standard(field, ColumnType.DOUBLE, convention);
        if (standard == null) {
            Matcher parts = WITH_UNIT.matcher(field);
            standard = parts.matches()
                    ? Spellings.standard(
                            parts.group(1) + parts.group(2).replaceAll("\\h", " "), ColumnType.DOUBLE, convention)
                    : null;
        }
        try {
            double amount = standard == null ? Double.NaN : NumberInput.parseDouble(standard, true);
            return Double.isFinite(amount) ? amount : Double.NaN;
        } catch (NumberFormatException _) {
            return Double.NaN;
        }
    }
}
