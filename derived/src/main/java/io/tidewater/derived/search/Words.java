package io.tidewater.derived.search;

import io.tidewater.spi.table.Stemming;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.apache.lucene.analysis.miscellaneous.ASCIIFoldingFilter;
import org.jspecify.annotations.Nullable;
import org.tartarus.snowball.SnowballStemmer;
import org.tartarus.snowball.ext.EnglishStemmer;

/**
 * Steps through the words of a text, with case and accents folded away. A word is a run of letters and digits. In scripts
 * that are written without spaces each character is a word, so a search for several of them is a phrase.
 *
 * <p>Stored indexes hold these words, so a change to the rules must raise {@link #RULES_VERSION}. One thread uses an instance.
 */
final class Words {
    /** Part of an index's storage ID, so that pieces with words under other rules are made again. It was 0 before 0.3.0. */
    static final long RULES_VERSION = 1;

    /** A longer word is compared by its start alone. */
    static final int MAX_LENGTH = 255;

    /** Accents, Hebrew and Arabic vowel points, and variation selectors. Other marks spell the word, as in Devanagari. */
    private static final Pattern ACCENTS = Pattern.compile(
            "[\\p{M}&&[\\u0300-\\u036F\\u0483-\\u06ED\\u1AB0-\\u1AFF\\u1DC0-\\u1DFF\\u20D0-\\u20FF\\uFE00-\\uFE2F\\x{E0100}-\\x{E01EF}]]");

    private record Folding(String word, String folded) {}

    /** By hash, a word that was folded lately, which takes a microsecond or two. A race between threads only repeats that. */
    private static final @Nullable Folding[] RECENT = new Folding[1 << 14];

    private final char[] folded = new char[MAX_LENGTH];
    private final @Nullable SnowballStemmer stemmer;
    private SpacelessScripts.Respelled source = SpacelessScripts.respell("");
    private String text = "";
    private int length;
    private int start;
    private int end;

    Words(Stemming stemming) {
        stemmer = switch (stemming) {
            case NONE -> null;
            case ENGLISH -> new EnglishStemmer();
        };
    }

    static List<String> of(String text, Stemming stemming) {
        List<String> all = new ArrayList<>();
        for (Words words = new Words(stemming).reset(text); words.next(); ) {
            all.add(words.word());
        }
        return all;
    }

    Words reset(String newText) {
        source = SpacelessScripts.respell(newText);
        text = source.text();
        end = 0;
        return this;
    }

    /** Moves to the next word, or returns false. */
    boolean next() {
        while (end < text.length()) {
            start = end;
            length = 0;
            for (; end < text.length() && isAsciiLetterOrDigit(text.charAt(end)); end++) {
                if (length < MAX_LENGTH) {
                    // This bit makes a letter small, and digits have it already.
                    folded[length++] = (char) (text.charAt(end) | 0x20);
                }
            }
            if (end < text.length() && text.charAt(end) >= 0x80) {
                readBeyondAscii();
            }
            if (length > 0) {
                return true;
            }
            if (end == start) {
                end += Character.charCount(text.codePointAt(end));
            }
        }
        return false;
    }

    private void readBeyondAscii() {
        boolean alone = false;
        while (end < text.length()) {
            int character = text.codePointAt(end);
            boolean standsAlone = SpacelessScripts.standsAlone(character);
            if (standsAlone || Character.isLetterOrDigit(character)) {
                if (end > start && (alone || standsAlone)) {
                    break;
                }
                alone = standsAlone;
            } else if (end == start || !isMark(character)) {
                break;
            }
            end += Character.charCount(character);
        }
        String word = fold(text.substring(start, end));
        length = Math.min(word.length(), MAX_LENGTH);
        if (length < word.length() && Character.isHighSurrogate(word.charAt(length - 1))) {
            length--;
        }
        word.getChars(0, length, folded, 0);
    }

    private static String fold(String word) {
        int slot = (word.hashCode() * 0x9E3779B9) >>> Integer.numberOfLeadingZeros(RECENT.length - 1);
        Folding known = RECENT[slot];
        if (known == null || !known.word.equals(word)) {
            known = new Folding(word, foldAfresh(word));
            RECENT[slot] = word.length() <= MAX_LENGTH ? known : null;
        }
        return known.folded;
    }

    private static String foldAfresh(String word) {
        String bare = ACCENTS.matcher(Normalizer.normalize(word, Normalizer.Form.NFKD))
                .replaceAll("");
        // Lucene's table covers the letters that have no accent to take off, such as ø, ł and ß.
        char[] latin = new char[4 * bare.length()];
        int latinLength = ASCIIFoldingFilter.foldToASCII(bare.toCharArray(), 0, latin, 0, bare.length());
        StringBuilder small = new StringBuilder();
        // By way of capitals and one character at a time, so that both forms of a Greek sigma become one.
        new String(latin, 0, latinLength)
                .toUpperCase(Locale.ROOT)
                .codePoints()
                .forEach(character -> small.appendCodePoint(Character.toLowerCase(character)));
        return Normalizer.normalize(small, Normalizer.Form.NFC);
    }

    private static boolean isAsciiLetterOrDigit(char character) {
        return (char) ((character | 0x20) - 'a') < 26 || (char) (character - '0') < 10;
    }

    private static boolean isMark(int character) {
        int type = Character.getType(character);
        return type == Character.NON_SPACING_MARK || type == Character.COMBINING_SPACING_MARK;
    }

    String word() {
        String word = new String(folded, 0, length);
        if (stemmer == null) {
            return word;
        }
        stemmer.setCurrent(word);
        stemmer.stem();
        return stemmer.getCurrent();
    }

    /** Where the word starts in the text. */
    int start() {
        return source.origin(start);
    }

    int end() {
        return source.origin(end);
    }
}
