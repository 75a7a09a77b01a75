package io.tidewater.reads.mirror;

import io.tidewater.core.TidewaterException;

/** Rows in memory that count against the mirrors' budget: a mirror, or a copy on its way to becoming one. */
interface MirrorMemory {
    long sizeBytes();

    void end(TidewaterException reason);
}
