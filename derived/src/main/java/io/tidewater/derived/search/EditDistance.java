package io.tidewater.derived.search;

import java.util.Arrays;

/**
 * Which words lie within some edits of one: a character added, removed or changed, or two neighbours swapped. An automaton
 * would answer sooner, but takes megabytes for a long word beyond ASCII. Any thread may call.
 */
final class EditDistance {
    static final int NEAR = -1;
    static final int NOT_NEAR = 0;

    private final int[] wanted;
    private final int edits;

    EditDistance(String word, int edits) {
        this.wanted = word.codePoints().toArray();
        this.edits = edits;
    }

    boolean includes(String word) {
        return Math.abs(word.codePointCount(0, word.length()) - wanted.length) <= edits && judge(word) == NEAR;
    }

    /** {@link #NEAR}, or the length of the word's shortest start that no near word has, or else {@link #NOT_NEAR}. */
    int judge(String word) {
        // Each row has the distances from a start of the word to every start of the wanted one.
        int[] older = new int[wanted.length + 1];
        int[] last = new int[wanted.length + 1];
        int[] row = new int[wanted.length + 1];
        Arrays.setAll(row, length -> length);
        for (int at = 0, before = -1; at < word.length(); ) {
            int character = word.codePointAt(at);
            at += Character.charCount(character);
            int[] spare = older;
            older = last;
            last = row;
            row = spare;
            row[0] = last[0] + 1;
            int least = row[0];
            for (int length = 1; length <= wanted.length; length++) {
                int changed = last[length - 1] + (character == wanted[length - 1] ? 0 : 1);
                row[length] = Math.min(changed, Math.min(last[length], row[length - 1]) + 1);
                if (length > 1 && character == wanted[length - 2] && before == wanted[length - 1]) {
                    row[length] = Math.min(row[length], older[length - 2] + 1);
                }
                least = Math.min(least, row[length]);
            }
            if (least > edits) {
                return at;
            }
            before = character;
        }
        return row[wanted.length] <= edits ? NEAR : NOT_NEAR;
    }
}
