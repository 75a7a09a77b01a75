package io.tidewater.cli.output;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jline.utils.WCWidth;

/** Aligned columns. It prints a page at a time, so a result of any length takes little memory and is never cut. */
public final class TextTable {
    private static final int PAGE_ROWS = 1_000;
    /** A longer value is printed whole, and pushes only its own row out of line. */
    private static final int MAX_PADDED_WIDTH = 100;

    private static final Pattern NUMBER = Pattern.compile("-?\\d[\\d.,]*(E-?\\d+)?|NULL|");
    private static final Pattern CONTROL = Pattern.compile("\\p{Cc}");

    private final PrintWriter out;
    private final List<String> heading;
    private final int[] widths;
    private final boolean[] numeric;
    private final List<List<String>> page = new ArrayList<>();
    private boolean begun;

    public TextTable(PrintWriter out, List<String> heading) {
        this.out = out;
        this.heading = harmless(heading);
        this.widths = this.heading.stream().mapToInt(TextTable::widthOf).toArray();
        this.numeric = new boolean[widths.length];
        Arrays.fill(numeric, true);
    }

    public void add(List<String> cells) {
        List<String> row = harmless(cells);
        for (int column = 0; column < widths.length; column++) {
            widths[column] = Math.max(widths[column], Math.min(MAX_PADDED_WIDTH, widthOf(row.get(column))));
            numeric[column] = numeric[column] && NUMBER.matcher(row.get(column)).matches();
        }
        page.add(row);
        if (page.size() == PAGE_ROWS) {
            flush();
        }
    }

    /** Prints the rows added so far. */
    public void flush() {
        if (!begun) {
            begun = true;
            print(heading);
            print(Arrays.stream(widths).mapToObj("-"::repeat).toList());
        }
        page.forEach(this::print);
        page.clear();
        out.flush();
    }

    private void print(List<String> row) {
        StringBuilder line = new StringBuilder();
        for (int column = 0; column < widths.length; column++) {
            int padding = Math.max(0, widths[column] - widthOf(row.get(column)));
            line.repeat(' ', numeric[column] ? padding : 0)
                    .append(row.get(column))
                    .repeat(' ', (numeric[column] ? 0 : padding) + 2);
        }
        // Unlike println, this does not flush.
        out.write(line.toString().stripTrailing() + System.lineSeparator());
    }

    private static List<String> harmless(List<String> cells) {
        return cells.stream().map(TextTable::harmless).toList();
    }

    /** Stored text must not be able to send commands to the terminal. */
    public static String harmless(String text) {
        return isPlain(text)
                ? text
                : CONTROL.matcher(text).replaceAll(found -> switch (found.group()) {
                    case "\n" -> "\\\\n";
                    case "\t" -> "\\\\t";
                    default ->
                        String.format(
                                Locale.ROOT, "\\\\x%02X", (int) found.group().charAt(0));
                });
    }

    private static boolean isPlain(String text) {
        for (int index = 0; index < text.length(); index++) {
            if (text.charAt(index) < ' ' || text.charAt(index) > '~') {
                return false;
            }
        }
        return true;
    }

    private static int widthOf(String text) {
        return isPlain(text)
                ? text.length()
                : text.codePoints()
                        .map(point -> Math.max(0, WCWidth.wcwidth(point)))
                        .sum();
    }
}
