package io.tidewater.cli.load;

import org.jspecify.annotations.Nullable;

/**
 * Remembers how some of a column's fields are laid out. Fields that differ only in their digits fit the same patterns, so the
 * patterns, which cost more than all else in a row, need see only one of them.
 */
final class Shapes {
    private static final int MAX_CHARS = 40;
    private static final int SLOTS = 61;

    private final @Nullable String[] fields = new String[SLOTS];
    private final RecordReader.@Nullable Form[] forms = new RecordReader.Form[SLOTS];

    /** False only if an earlier field had this shape. A leading zero counts, and so do all the digits of what could be an address. */
    boolean add(String field, RecordReader.Form form) {
        if (field.length() > MAX_CHARS) {
            return true;
        }
        int slot = Math.floorMod(
                field.length() * 8
                        + field.indexOf('.') * 3
                        + (field.startsWith("-") ? 1 : field.startsWith("0") ? 2 : 0),
                SLOTS);
        String known = fields[slot];
        if (known != null && forms[slot] == form && areAlike(known, field)) {
            return false;
        }
        fields[slot] = field;
        forms[slot] = form;
        return true;
    }

    private static boolean areAlike(String first, String second) {
        if (first.length() != second.length()) {
            return false;
        }
        boolean isLeading = true;
        int points = 0;
        for (int index = 0; index < first.length(); index++) {
            char one = first.charAt(index);
            char other = second.charAt(index);
            if (one >= '0' && one <= '9' && other >= '0' && other <= '9') {
                if (isLeading && (one == '0') != (other == '0')) {
                    return false;
                }
                isLeading = false;
            } else if (one != other || (one == '.' && ++points > 2)) {
                return false;
            }
        }
        return true;
    }
}
