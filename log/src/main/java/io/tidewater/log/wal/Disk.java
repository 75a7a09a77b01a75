package io.tidewater.log.wal;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The storage under the log. A failure other than lack of space is thrown, and stops the log for good. */
public interface Disk {
    /** The files that earlier runs left, in any order. */
    List<SegmentFile> existing();

    /** A new file whose blocks are reserved, so that no write to it can run out of space. Null if the disk is full. */
    @Nullable
    SegmentFile allocate(int sizeBytes);

    /**
     * A file for a disk that {@link #allocate} has found full, and that still counts as full afterwards.
     *
     * @param makesRoom whether it may take from the room that is left for sealing
     */
    @Nullable
    SegmentFile allocateRemnant(int sizeBytes, boolean makesRoom);

    /** An empty file for the log's thread, in place of any that this gave before. */
    ScratchFile scratch();

    /** About how much {@link #allocate} could still give. It does not block. */
    long roomBytes();

    /** Whether others have lately taken the room that {@link #allocate} leaves for sealing. It does not block. */
    default boolean lacksRoomToSeal() {
        return false;
    }

    /** Runs an fsync away from the log's thread, and then {@code done} on it. */
    void sync(Runnable work, Runnable done);

    /** Like {@link #sync} for slow upkeep, which runs in order and never delays a sync. */
    void runSlowWork(Runnable work, Runnable done);
}
