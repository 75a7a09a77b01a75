package io.tidewater.columns.parquet;

import io.tidewater.columns.vector.Bytes;
import java.io.IOException;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageType;

/**
 * A page's header, as {@link ChunkEncoder} writes it in Thrift's compact form: whole numbers, and one nested structure of more.
 * Parquet's own reader takes as long for one as a lookup does for the page.
 *
 * @param encoding as Parquet numbers them
 */
record PageHead(boolean isDictionary, int plainBytes, int storedBytes, int checksum, int valueCount, int encoding) {
    private static final int STOP = 0x00;
    private static final int NEXT_NUMBER = 0x15;
    private static final int DATA_PAGE_HEADER = 0x1C;
    private static final int DICTIONARY_PAGE_HEADER = 0x3C;

    /** Leaves the cursor at the page's body. No checksum covers a header, so the caller checks what it says. */
    static PageHead read(Bytes in) throws IOException {
        boolean isDictionary = number(in) == PageType.DICTIONARY_PAGE.getValue();
        int plainBytes = number(in);
        int storedBytes = number(in);
        int checksum = number(in);
        expect(isDictionary ? DICTIONARY_PAGE_HEADER : DATA_PAGE_HEADER, in);
        PageHead head = new PageHead(isDictionary, plainBytes, storedBytes, checksum, number(in), number(in));
        if (!isDictionary) {
            int ofDefinitions = number(in);
            int ofRepetitions = number(in);
            PageDecoder.verify(ofDefinitions == Encoding.RLE.getValue() && ofRepetitions == Encoding.RLE.getValue());
        }
        expect(STOP, in);
        expect(STOP, in);
        return head;
    }

    private static int number(Bytes in) throws IOException {
        expect(NEXT_NUMBER, in);
        return (int) in.readSignedVarint();
    }

    private static void expect(int mark, Bytes in) throws IOException {
        PageDecoder.verify(in.array[in.at++] == mark);
    }
}
