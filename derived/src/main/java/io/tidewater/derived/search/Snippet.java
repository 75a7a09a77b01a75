package io.tidewater.derived.search;

import io.tidewater.spi.table.Stemming;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Cuts out the passage of a text with the most sought words, as HTML in which only the marks are markup. */
final class Snippet {
    private static final int WORDS = 24;
    private static final int WORDS_BEFORE_HIT = 4;

    private record Span(int start, int end) {}

    private Snippet() {}

    static String of(String text, Stemming stemming, List<Clause.Leaf> sought) {
        List<String> words = new ArrayList<>();
        List<Span> spans = new ArrayList<>();
        BitSet hits = new BitSet();
        for (WordTokenizer cursor = new WordTokenizer(stemming).reset(text); cursor.next(); ) {
            words.add(cursor.word());
            spans.add(new Span(cursor.start(), cursor.end()));
            for (Clause.Leaf leaf : sought) {
                if (leaf.ends(words)) {
                    hits.set(words.size() - leaf.wordCount(), words.size());
                }
            }
        }
        int first = bestStart(hits, words.size());
        int end = Math.min(words.size(), first + WORDS);
        StringBuilder html = new StringBuilder(first > 0 ? "…" : "");
        int copied = first > 0 ? spans.get(first).start : 0;
        for (int from = hits.nextSetBit(first); from >= 0 && from < end; ) {
            int to = Math.min(end, hits.nextClearBit(from));
            escape(text.substring(copied, spans.get(from).start), html).append("<mark>");
            copied = spans.get(to - 1).end;
            escape(text.substring(spans.get(from).start, copied), html).append("</mark>");
            from = hits.nextSetBit(to);
        }
        boolean cutShort = end < words.size();
        escape(text.substring(copied, cutShort ? spans.get(end - 1).end : text.length()), html);
        return html.append(cutShort ? "…" : "").toString();
    }

    private static int bestStart(BitSet hits, int wordCount) {
        int best = 0;
        int mostHits = 0;
        for (int hit = hits.nextSetBit(0); hit >= 0; hit = hits.nextSetBit(hit + 1)) {
            int start = Math.max(0, Math.min(hit - WORDS_BEFORE_HIT, wordCount - WORDS));
            int count = hits.get(start, start + WORDS).cardinality();
            if (count > mostHits) {
                best = start;
                mostHits = count;
            }
        }
        return best;
    }

    private static StringBuilder escape(String text, StringBuilder html) {
        for (int index = 0; index < text.length(); index++) {
            char character = text.charAt(index);
            switch (character) {
                case '&' -> html.append("&amp;");
                case '<' -> html.append("&lt;");
                case '>' -> html.append("&gt;");
                case '"' -> html.append("&quot;");
                case '\'' -> html.append("&#39;");
                default -> html.append(character);
            }
        }
        return html;
    }
}
