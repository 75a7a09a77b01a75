package io.tidewater.sql.plan;

import java.util.Collection;
import java.util.Comparator;
import java.util.Locale;
import java.util.stream.IntStream;

/** Suggests the name that was probably meant, for the error about an unknown one. */
public final class NameSuggester {
    private static final int MAX_EDITS = 2;

    private NameSuggester() {}

    /** The end of a message, which is empty if no name is close. */
    public static String suggestion(String given, Collection<String> known) {
        String wanted = given.toLowerCase(Locale.ROOT);
        return known.stream()
                .filter(name -> Math.abs(name.length() - wanted.length()) <= MAX_EDITS)
                .filter(name -> edits(wanted, name) <= Math.min(MAX_EDITS, wanted.length() / 2))
                .min(Comparator.<String>comparingInt(name -> edits(wanted, name))
                        .thenComparing(Comparator.naturalOrder()))
                .map(". Did you mean \"%s\"?"::formatted)
                .orElse("");
    }

    private static int edits(String wanted, String candidate) {
        String name = candidate.toLowerCase(Locale.ROOT);
        int[] row = IntStream.rangeClosed(0, name.length()).toArray();
        for (int done = 0; done < wanted.length(); done++) {
            int diagonal = row[0]++;
            for (int index = 1; index < row.length; index++) {
                int replace = diagonal + (wanted.charAt(done) == name.charAt(index - 1) ? 0 : 1);
                diagonal = row[index];
                row[index] = Math.min(replace, Math.min(row[index], row[index - 1]) + 1);
            }
        }
        return row[name.length()];
    }
}
