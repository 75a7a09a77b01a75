package io.tidewater.derived.read;

import io.tidewater.spi.node.SpareMemory;

/** What one read has borrowed of the heap that all of a coordinator's reads share. Any thread may call. */
final class HeldHeap implements AutoCloseable {
    private final SpareMemory spare;
    private long bytes;
    private boolean closed;

    HeldHeap(SpareMemory spare) {
        this.spare = spare;
    }

    synchronized boolean tryGrow(long moreBytes) {
        boolean fits = !closed && spare.tryTake(moreBytes);
        bytes += fits ? moreBytes : 0;
        return fits;
    }

    synchronized void shrinkTo(long leftBytes) {
        if (leftBytes < bytes) {
            spare.giveBack(bytes - leftBytes);
            bytes = leftBytes;
        }
    }

    @Override
    public synchronized void close() {
        closed = true;
        shrinkTo(0);
    }
}
