# The log took the disk that seals need

**Found by** an independent tester (a model), on disks.

**How it showed.** Other files left 60 MB free. The log grew until 3 MB were left, every seal failed for want of space, and so nothing was ever trimmed.

**Cause.** Only a seal frees the log, and it writes its file to the same disk. No room was kept for that, and no smaller seal was tried.

**Fix.** A seal that fails is followed by one of half the size, down to one record, and the size doubles again with each success. That also drains
a disk that is full already. A record cannot be cut, so the log adds a file only if as much as its largest file stays free. On a small
disk the cache now leaves 40 MiB free, where a fiftieth was less than one write.

**Cost.** A node refuses writes about one segment earlier, which is at most 64 MiB.

**Tests.** `FailingDiskTest.aBacklogDrainsThroughADiskWithRoomForLittleOfIt` and `FileDiskTest.theLogLeavesRoomToSealItsLargestRecord`.
The cache's new default has no test.
