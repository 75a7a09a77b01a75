package io.tidewater.derived.search;

import io.tidewater.core.batch.ColumnBatch;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import org.apache.lucene.store.IndexInput;

/** Reads one section for Lucene, whose own reader of mapped files cannot be given part of one. One thread uses each clone. */
final class SectionInput extends IndexInput {
    private final MemorySegment bytes;
    private long position;

    SectionInput(String name, MemorySegment bytes) {
        super(name);
        this.bytes = bytes;
    }

    private long advance(long count) {
        position += count;
        return position - count;
    }

    @Override
    public byte readByte() {
        return bytes.get(ValueLayout.JAVA_BYTE, position++);
    }

    @Override
    public short readShort() {
        return bytes.get(ColumnBatch.SHORT, advance(Short.BYTES));
    }

    @Override
    public int readInt() {
        return bytes.get(ColumnBatch.INT, advance(Integer.BYTES));
    }

    @Override
    public long readLong() {
        return bytes.get(ColumnBatch.LONG, advance(Long.BYTES));
    }

    @Override
    public void readBytes(byte[] into, int offset, int count) {
        MemorySegment.copy(bytes, ValueLayout.JAVA_BYTE, advance(count), into, offset, count);
    }

    @Override
    public void readInts(int[] into, int offset, int count) {
        MemorySegment.copy(bytes, ColumnBatch.INT, advance((long) Integer.BYTES * count), into, offset, count);
    }

    @Override
    public void readLongs(long[] into, int offset, int count) {
        MemorySegment.copy(bytes, ColumnBatch.LONG, advance((long) Long.BYTES * count), into, offset, count);
    }

    @Override
    public long getFilePointer() {
        return position;
    }

    @Override
    public void seek(long to) {
        position = to;
    }

    @Override
    public long length() {
        return bytes.byteSize();
    }

    @Override
    public IndexInput slice(String name, long offset, long length) {
        return new SectionInput(name, bytes.asSlice(offset, length));
    }

    @Override
    public void close() {}
}
