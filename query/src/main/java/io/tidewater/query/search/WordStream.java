package io.tidewater.query.search;

import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;

/** Gives Lucene the {@link Words} of one text after another. */
final class WordStream extends TokenStream {
    private final Words words = new Words();
    private final CharTermAttribute term = addAttribute(CharTermAttribute.class);

    void read(String text) {
        words.reset(text);
    }

    @Override
    public boolean incrementToken() {
        clearAttributes();
        if (!words.next()) {
            return false;
        }
        term.copyBuffer(words.buffer(), 0, words.length());
        return true;
    }
}
