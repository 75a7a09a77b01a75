package io.tidewater.derived.search;

import io.tidewater.spi.table.Stemming;
import java.lang.foreign.MemorySegment;
import java.nio.charset.StandardCharsets;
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
 * that are written without spaces each character is a word, so a search for several of them is a phrase. Its memory does not
 * grow with the text.
 *
 * <p>Stored indexes hold these words, so a change to the rules must raise {@link #RULES_VERSION}. One thread uses an instance.
 */
final class WordTokenizer {
    /** Part of an index's storage ID, so that pieces under other rules are made again. */
    static final long RULES_VERSION = 2;

    /** A longer word is compared by its start alone. */
    static final int MAX_LENGTH = 255;

    /** Only so much of a word is folded, which can make it 18 times longer. It leaves each letter room for several accents. */
    private static final int MAX_SPELLED_LENGTH = 8 * MAX_LENGTH;

    /** Accents, Hebrew and Arabic vowel points, and variation selectors. Other marks spell the word, as in Devanagari. */
    private static final Pattern ACCENTS = Pattern.compile(
            "[\\p{M}&&[\\u0300-\\u036F\\u0483-\\u06ED\\u1AB0-\\u1AFF\\u1DC0-\\u1DFF\\u20D0-\\u20FF\\uFE00-\\uFE2F\\x{E0100}-\\x{E01EF}]]");

    private record Folding(String word, String folded) {}

    /** By hash, a word that was folded lately, which takes a microsecond or two. A race between threads only repeats that. */
    private static final @Nullable Folding[] RECENT = new Folding[1 << 14];

    private static final int MAX_RECENT_LENGTH = 32;

    private final PlainCharacters characters = new PlainCharacters();
    private final StringBuilder spelled = new StringBuilder();
    private final @Nullable SnowballStemmer stemmer;
    private String folded = "";
    private int start;

    WordTokenizer(Stemming stemming) {
        stemmer = switch (stemming) {
            case NONE -> null;
            case ENGLISH -> new EnglishStemmer();
        };
    }

    /** The first words of a text. */
    static List<String> of(String text, Stemming stemming, int maxCount) {
        List<String> first = new ArrayList<>();
        for (WordTokenizer words = new WordTokenizer(stemming).reset(text); first.size() < maxCount && words.next(); ) {
            first.add(words.word());
        }
        return first;
    }

    static MemorySegment utf8(String text) {
        return MemorySegment.ofArray(text.getBytes(StandardCharsets.UTF_8));
    }

    WordTokenizer reset(String text) {
        return reset(utf8(text));
    }

    WordTokenizer reset(MemorySegment utf8) {
        characters.reset(utf8);
        return this;
    }

    /** Moves to the next word, or returns false. */
    boolean next() {
        while (characters.current() != PlainCharacters.END) {
            start = characters.offset();
            boolean isAscii = spell();
            if (spelled.isEmpty()) {
                characters.advance();
                continue;
            }
            folded = cut(isAscii ? spelled.toString().toLowerCase(Locale.ROOT) : fold(spelled.toString()));
            if (!folded.isEmpty()) {
                return true;
            }
        }
        return false;
    }

    /** Passes the word that starts here, if one does, and returns whether it is all ASCII. */
    private boolean spell() {
        spelled.setLength(0);
        boolean alone = false;
        int allBits = 0;
        for (int character; (character = characters.current()) != PlainCharacters.END; characters.advance()) {
            boolean standsAlone = SpacelessScripts.standsAlone(character);
            if (standsAlone || Character.isLetterOrDigit(character)) {
                if (!spelled.isEmpty() && (alone || standsAlone)) {
                    break;
                }
                alone = standsAlone;
            } else if (spelled.isEmpty() || !isMark(character)) {
                break;
            }
            if (spelled.length() < MAX_SPELLED_LENGTH) {
                spelled.appendCodePoint(character);
                allBits |= character;
            }
        }
        return allBits < 0x80;
    }

    private static String cut(String word) {
        return word.length() <= MAX_LENGTH
                ? word
                : word.substring(
                        0, Character.isHighSurrogate(word.charAt(MAX_LENGTH - 1)) ? MAX_LENGTH - 1 : MAX_LENGTH);
    }

    private static String fold(String word) {
        int slot = (word.hashCode() * 0x9E3779B9) >>> Integer.numberOfLeadingZeros(RECENT.length - 1);
        Folding known = RECENT[slot];
        if (known == null || !known.word.equals(word)) {
            known = new Folding(word, foldAfresh(word));
            RECENT[slot] = Math.max(word.length(), known.folded.length()) <= MAX_RECENT_LENGTH ? known : null;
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

    private static boolean isMark(int character) {
        int type = Character.getType(character);
        return type == Character.NON_SPACING_MARK || type == Character.COMBINING_SPACING_MARK;
    }

    String word() {
        if (stemmer == null) {
            return folded;
        }
        stemmer.setCurrent(folded);
        stemmer.stem();
        return stemmer.getCurrent();
    }

    /** Where the word starts in the text, as an index of a {@link String}. */
    int start() {
        return start;
    }

    int end() {
        return characters.offset();
    }
}
