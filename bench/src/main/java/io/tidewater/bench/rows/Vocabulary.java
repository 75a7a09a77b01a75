package io.tidewater.bench.rows;

import java.util.stream.IntStream;

/** Made-up words, the commonest first. Searches ask for a sample of them, from common to rare. */
public final class Vocabulary {
    static final int SIZE = 20_000;
    static final double SKEW = 0.95;

    private static final int SAMPLE_STRIDE = 64;
    private static final int FIRST_SAMPLED = 37;
    private static final String CONSONANTS = "bdfghjklmnprstvz";
    private static final String VOWELS = "aeiou";
    private static final int SYLLABLES = CONSONANTS.length() * VOWELS.length();
    private static final String[] WORDS =
            IntStream.range(0, SIZE).mapToObj(Vocabulary::spell).toArray(String[]::new);

    private Vocabulary() {}

    public static String word(int rank) {
        return WORDS[rank];
    }

    /** The ranks of the words whose uses are counted. */
    public static IntStream sampled() {
        return IntStream.range(0, SIZE).filter(Vocabulary::isSampled);
    }

    static boolean isSampled(int rank) {
        return rank % SAMPLE_STRIDE == FIRST_SAMPLED;
    }

    private static String spell(int rank) {
        StringBuilder word = new StringBuilder();
        for (int rest = rank + SYLLABLES; rest > 0; rest /= SYLLABLES) {
            int syllable = rest % SYLLABLES;
            word.append(CONSONANTS.charAt(syllable / VOWELS.length()))
                    .append(VOWELS.charAt(syllable % VOWELS.length()));
        }
        return word.toString();
    }
}
