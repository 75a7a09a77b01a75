package io.tidewater.scan.coordinator;

import io.tidewater.scan.task.ScanProtocol.StoredFile;
import io.tidewater.spi.lake.DataFile;
import io.tidewater.spi.lake.KeyPlaces;
import java.util.BitSet;
import java.util.stream.Stream;

/** The row groups of a file that start in a range of its bytes. There may be none. */
record FilePart(DataFile file, long fromByte, long toByte) {
    static FilePart whole(DataFile file) {
        return new FilePart(file, 0, file.sizeBytes());
    }

    /** Those that may have the keys. */
    static Stream<FilePart> of(DataFile file, KeyPlaces places) {
        BitSet parts = places.parts().get(file.key());
        return parts == null
                ? Stream.of(whole(file))
                : parts.stream()
                        .mapToObj(part -> new FilePart(
                                file,
                                KeyPlaces.startOf(part, file.sizeBytes()),
                                KeyPlaces.startOf(part + 1, file.sizeBytes())));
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
