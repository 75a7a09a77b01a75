package io.tidewater.derived.search;

import io.tidewater.columns.vector.Bytes;
import io.tidewater.columns.vector.ColumnValues;
import io.tidewater.spi.table.Stemming;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.MSBRadixSorter;

/**
 * Collects the words of some texts, straight from their UTF-8, and then sorts them by term. Lucene's own writer keeps each
 * term's postings apart as they come, which costs several times more. One thread uses it.
 */
final class Inverter {

    /** By byte: its small form if it is an ASCII letter or digit, 0 for other ASCII, and -1 for the rest. */
    private static final byte[] FOLDED = foldedBytes();

    private final WordTokenizer words;
    private final boolean stems;

    private byte[] text = new byte[1024];

    /** The terms' bytes one after another, with room to read eight bytes from anywhere. */
    private byte[] termBytes = new byte[4096];

    private int[] termStarts = new int[513];

    /** By term, its first eight bytes, which are padded with zeros and order it. */
    private long[] heads = new long[512];

    /** A term's number plus one, or 0. At most a quarter are taken. */
    private int[] slots = new int[2048];

    private int termCount;

    /** The term of every word of every text, in order. */
    private int[] termOfWord = new int[4096];

    private int wordCount;
    private int[] textStarts = new int[64];
    private int textCount;

    Inverter(Stemming stemming) {
        words = new WordTokenizer(stemming);
        stems = stemming != Stemming.NONE;
    }

    private static byte[] foldedBytes() {
        byte[] folded = new byte[256];
        Arrays.fill(folded, 0x80, 256, (byte) -1);
        for (char character = 0; character < 0x80; character++) {
            List<String> word = WordTokenizer.of(String.valueOf(character), Stemming.NONE, 1);
            folded[character] = word.isEmpty() ? 0 : (byte) word.getFirst().charAt(0);
        }
        return folded;
    }

    /** About the most heap that it takes, also while it finishes. */
    long sizeBytes() {
        return 16L * wordCount + 28L * heads.length + 2L * termBytes.length + 12L * textCount;
    }

    boolean isEmpty() {
        return textCount == 0;
    }

    void add(MemorySegment utf8) {
        if (LongTexts.includes(utf8)) {
            addWord(LongTexts.TERM);
        } else {
            addRuns(utf8);
        }
        textStarts = ArrayUtil.grow(textStarts, textCount + 2);
        textStarts[++textCount] = wordCount;
    }

    /** No word reaches across an ASCII sign or space, so only the runs that go beyond ASCII, and stems, need {@link WordTokenizer}. */
    private void addRuns(MemorySegment utf8) {
        int length = Math.toIntExact(utf8.byteSize());
        text = ArrayUtil.growNoCopy(text, length + Long.BYTES);
        byte[] bytes = text;
        MemorySegment.copy(utf8, ValueLayout.JAVA_BYTE, 0, bytes, 0, length);
        bytes[length] = ' ';
        int start = 0;
        int seen = 0;
        for (int at = 0; at <= length; at++) {
            int folded = FOLDED[bytes[at] & 0xFF];
            if (folded > 0) {
                bytes[at] = (byte) folded;
            } else if (folded < 0) {
                seen = -1;
            } else {
                if (seen < 0 || stems) {
                    addWords(MemorySegment.ofArray(bytes).asSlice(start, at - start));
                } else if (at > start) {
                    addWord(bytes, start, Math.min(at - start, WordTokenizer.MAX_LENGTH));
                }
                start = at + 1;
                seen = 0;
            }
        }
    }

    private void addWords(MemorySegment run) {
        for (words.reset(run); words.next(); ) {
            addWord(words.word());
        }
    }

    private void addWord(String word) {
        byte[] bytes = word.getBytes(StandardCharsets.UTF_8);
        addWord(Arrays.copyOf(bytes, bytes.length + Long.BYTES), 0, bytes.length);
    }

    private void addWord(byte[] bytes, int start, int length) {
        long head = (long) Bytes.BIG_LONG.get(bytes, start) & (length < Long.BYTES ? ~(-1L >>> (8 * length)) : -1);
        int slot = slotOf(head, bytes, start, length);
        int term = slots[slot] - 1;
        // No word has a zero byte, so a short one is told apart by its head alone.
        while (term >= 0 && !(heads[term] == head && (length < Long.BYTES || isTerm(term, bytes, start, length)))) {
            slot = (slot + 1) & (slots.length - 1);
            term = slots[slot] - 1;
        }
        if (wordCount == termOfWord.length) {
            termOfWord = Arrays.copyOf(termOfWord, 2 * wordCount);
        }
        termOfWord[wordCount++] = term >= 0 ? term : addTerm(slot, head, bytes, start, length);
    }

    private int slotOf(long head, byte[] bytes, int start, int length) {
        long hash = length <= Long.BYTES ? head ^ head >>> 32 : ColumnValues.hashOf(bytes, start, length);
        return (int) ((hash * ColumnValues.GOLDEN_RATIO) >>> (Long.numberOfLeadingZeros(slots.length) + 1));
    }

    private boolean isTerm(int term, byte[] bytes, int start, int length) {
        return Arrays.equals(termBytes, termStarts[term], termStarts[term + 1], bytes, start, start + length);
    }

    private int addTerm(int slot, long head, byte[] bytes, int start, int length) {
        int term = termCount++;
        termBytes = ArrayUtil.grow(termBytes, termStarts[term] + length + Long.BYTES);
        System.arraycopy(bytes, start, termBytes, termStarts[term], length);
        termStarts[termCount] = termStarts[term] + length;
        heads[term] = head;
        slots[slot] = termCount;
        if (termCount == heads.length) {
            growTerms();
        }
        return term;
    }

    private void growTerms() {
        heads = Arrays.copyOf(heads, 4 * termCount);
        termStarts = Arrays.copyOf(termStarts, heads.length + 1);
        slots = new int[4 * heads.length];
        for (int term = 0; term < termCount; term++) {
            int slot = slotOf(heads[term], termBytes, termStarts[term], termStarts[term + 1] - termStarts[term]);
            while (slots[slot] != 0) {
                slot = (slot + 1) & (slots.length - 1);
            }
            slots[slot] = term + 1;
        }
    }

    /** The inverter is of no further use after this. */
    HeapIndex finish() {
        int[] next = new int[termCount];
        for (int word = 0; word < wordCount; word++) {
            next[termOfWord[word]]++;
        }
        byte[] sortedBytes = new byte[termStarts[termCount]];
        int[] sortedStarts = new int[termCount + 1];
        int[] firstUses = new int[termCount + 1];
        int[] order = termsInOrder();
        for (int rank = 0; rank < termCount; rank++) {
            int term = order[rank];
            int length = termStarts[term + 1] - termStarts[term];
            System.arraycopy(termBytes, termStarts[term], sortedBytes, sortedStarts[rank], length);
            sortedStarts[rank + 1] = sortedStarts[rank] + length;
            firstUses[rank + 1] = firstUses[rank] + next[term];
            next[term] = firstUses[rank];
        }
        long[] uses = new long[wordCount];
        for (int document = 0, word = 0; document < textCount; document++) {
            for (long use = (long) document << 32; word < textStarts[document + 1]; word++) {
                uses[next[termOfWord[word]]++] = use++;
            }
        }
        int[] lengths = new int[textCount];
        Arrays.setAll(lengths, document -> textStarts[document + 1] - textStarts[document]);
        int withWords =
                (int) Arrays.stream(lengths).filter(length -> length > 0).count();
        return new HeapIndex(new InvertedTerms(sortedBytes, sortedStarts, firstUses, uses, withWords), lengths);
    }

    private int[] termsInOrder() {
        int[] order = new int[termCount];
        Arrays.setAll(order, term -> term);
        new MSBRadixSorter(Integer.MAX_VALUE) {
            @Override
            protected int byteAt(int index, int offset) {
                int at = termStarts[order[index]] + offset;
                return at < termStarts[order[index] + 1] ? termBytes[at] & 0xFF : -1;
            }

            @Override
            protected void swap(int left, int right) {
                int term = order[left];
                order[left] = order[right];
                order[right] = term;
            }
        }.sort(0, termCount);
        return order;
    }
}
