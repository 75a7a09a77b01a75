package io.tidewater.cli.load;

import io.tidewater.core.Level;
import io.tidewater.core.schema.ColumnType;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.charset.Charset;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What the user says of the files. Whatever is null is found from each file.
 *
 * @param headerLine 0 to find it
 * @param footerRows how many of a CSV file's last rows to leave out
 * @param quotesEnclose whether quotes may stand around a CSV field, or are text like any other
 * @param keepsEmptyRows whether a CSV line without values is a row
 * @param given how numbers and dates are spelled, where the user says so
 * @param nullTexts fields that mean null, besides the usual ones
 * @param skippedColumns the files' columns to leave out
 * @param keepsTotals whether rows of totals are loaded like any other
 */
public record LoadOptions(
        boolean create,
        Level level,
        @Nullable Character delimiter,
        @Nullable Charset encoding,
        long headerLine,
        @Nullable Integer footerRows,
        @Nullable Boolean quotesEnclose,
        @Nullable Boolean keepsEmptyRows,
        Set<Convention> given,
        List<String> nullTexts,
        List<String> skippedColumns,
        boolean keepsTotals) {
    private static final Pattern NUMBER = Pattern.compile("-?(\\d+|\\d*\\.\\d+)([eE][-+]?\\d{1,4})?");

    /** For a typed value in its standard spelling. A number goes by its value, so {@code -999} is also {@code -999.0}. */
    boolean meansNull(String literal, RecordReader.Form form) {
        for (String text : nullTexts) {
            if (text.equals(literal)
                    || (NUMBER.matcher(text).matches()
                            && NUMBER.matcher(literal).matches()
                            && isValueOf(new BigDecimal(text), literal, form))) {
                return true;
            }
        }
        return false;
    }

    /** A float's literal is its shortest spelling. Other programs print more of its digits, or all. */
    private static boolean isValueOf(BigDecimal number, String literal, RecordReader.Form form) {
        BigDecimal shortest = new BigDecimal(literal);
        if (number.compareTo(shortest) == 0) {
            return true;
        }
        return switch (form) {
            case REAL -> number.floatValue() == shortest.floatValue() && hasDigitsOf(number, shortest.floatValue());
            case DOUBLE ->
                number.doubleValue() == shortest.doubleValue() && hasDigitsOf(number, shortest.doubleValue());
            default -> false;
        };
    }

    private static boolean hasDigitsOf(BigDecimal number, double value) {
        return new BigDecimal(value).round(new MathContext(number.precision())).compareTo(number) == 0;
    }

    /** Whether a value that a file declares to be of this type could mean null. */
    boolean hasNullOf(ColumnType type) {
        Convention usual = Convention.of(type).getFirst();
        return nullTexts.stream().anyMatch(text -> Spellings.standard(text, type, usual) != null);
    }

    boolean skips(String column) {
        return skippedColumns.stream().anyMatch(column::equalsIgnoreCase);
    }

    /** The same, but without skipping these columns of a table. */
    LoadOptions keeping(List<String> columns) {
        List<String> skipped = skippedColumns.stream()
                .filter(name -> columns.stream()
                        .noneMatch(column -> column.equalsIgnoreCase(name) || ColumnNames.areAlike(column, name)))
                .toList();
        return new LoadOptions(
                create,
                level,
                delimiter,
                encoding,
                headerLine,
                footerRows,
                quotesEnclose,
                keepsEmptyRows,
                given,
                nullTexts,
                skipped,
                keepsTotals);
    }
}
