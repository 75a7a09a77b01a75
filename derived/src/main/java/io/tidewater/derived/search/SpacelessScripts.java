package io.tidewater.derived.search;

import java.lang.Character.UnicodeScript;
import java.text.Normalizer;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The scripts in which each character is a word. Folding a word afterwards is too late for these, because the same text can be
 * spelled with another number of characters: ｶﾞ is two and ガ one, while ㌔ is one and キロ two.
 */
final class SpacelessScripts {
    private static final Set<UnicodeScript> SCRIPTS = EnumSet.of(
            UnicodeScript.HAN,
            UnicodeScript.HIRAGANA,
            UnicodeScript.KATAKANA,
            UnicodeScript.BOPOMOFO,
            UnicodeScript.THAI,
            UnicodeScript.LAO,
            UnicodeScript.KHMER,
            UnicodeScript.MYANMAR);

    private static final int FIRST = 0x0E00;
    private static final char IDEOGRAPHIC_ZERO = '〇';

    /** The compatibility forms of Thai and Lao, of the CJK blocks from radicals to squares, and of half width. */
    private static final Map<Integer, String> PLAIN_FORMS = Arrays.stream(
                    new int[][] {{FIRST, 0x0EFF}, {0x2E80, 0x33FF}, {0xFF66, 0xFF9F}, {0x1F200, 0x1F2FF}})
            .flatMap(range -> IntStream.rangeClosed(range[0], range[1]).boxed())
            .filter(character -> !Normalizer.isNormalized(Character.toString(character), Normalizer.Form.NFKC))
            .filter(character ->
                    plainForm(character).codePoints().anyMatch(part -> standsAlone(part) || isKanaBlock(part)))
            .collect(Collectors.toUnmodifiableMap(character -> character, SpacelessScripts::plainForm));

    private SpacelessScripts() {}

    /** Unicode gives no one script to the long-vowel mark ー and its like, since both kinds of kana use them. */
    static boolean standsAlone(int character) {
        return character >= FIRST
                && (character == IDEOGRAPHIC_ZERO
                        || (Character.isLetterOrDigit(character)
                                && (isKanaBlock(character) || SCRIPTS.contains(UnicodeScript.of(character)))));
    }

    /** The plain characters for a compatibility form, or null for any other character. */
    static @Nullable String respell(int character) {
        return character < FIRST ? null : PLAIN_FORMS.get(character);
    }

    /** The free-standing voicing marks decompose into a space and a mark, and the mark belongs to the kana before them. */
    private static String plainForm(int character) {
        return Normalizer.normalize(Character.toString(character), Normalizer.Form.NFKD)
                .strip();
    }

    private static boolean isKanaBlock(int character) {
        return character > 0x3000 && character <= 0x30FF;
    }
}
