package io.tidewater.scan.coordinator;

import io.tidewater.scan.task.ScanProtocol.StoredFile;
import io.tidewater.spi.lake.DataFile;

/** The row groups of a file that start in a range of its bytes. There may be none. */
record FilePart(DataFile file, long fromByte, long toByte) {
    static FilePart whole(DataFile file) {
        return new FilePart(file, 0, file.sizeBytes());
    }

    long bytes() {
        return toByte - fromByte;
    }

    FilePart first(long bytes) {
        return new FilePart(file, fromByte, fromByte + bytes);
    }

    FilePart after(long bytes) {
        return new FilePart(file, fromByte + bytes, toByte);
    }

    boolean isFollowedBy(FilePart next) {
        return toByte == next.fromByte && file.key().equals(next.file.key());
    }

    StoredFile toStored() {
        return new StoredFile(file.key(), file.sizeBytes(), file.rowCount(), fromByte, toByte);
    }
}
