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

## The room was taken after all

**Found by** the tester's case, which broke once in a later run, and a developer (a model), measuring the nodes' folders.

**How it showed.** With the store back, one node had no byte free. Its seals failed however small, and one partition never became durable.

**Cause.** Two things took the room that the log leaves for seals.

- The log's thread and its chore thread could each add a file at once, on the strength of the same free bytes. That left 4 MiB where 8 were meant.
- On a full disk the cache keeps a quarter of `cache.min_free_bytes` for queries, and takes the last byte to reach that. Sealed files, second copies
  and a merge's inputs filled it. Nothing used them, and only another read could evict them.

The moving of a stuck partition's records was suspected, but it gets its files in the same way as any write.

**Fix.** Log files are added one at a time. When a seal fails, the cache gives up all that it keeps beyond its usual limit, but for files in use, and the seal
is tried again at once. It does not in an outage, when the file could not be uploaded and queries need the copies. Also, a chore's late answer no
longer hides that the log's thread was refused a file meanwhile, which could leave the node counted as impaired.

**Cost.** On a disk with less than `cache.min_free_bytes` free, a failed seal empties the cache. The log's thread may wait for the file that a chore is making.

**Tests.** `FileDiskTest.twoThreadsDoNotCountOnTheSameRoom` and `aRefusalThatOvertakesAChoresAnswerStillClearsByItself`,
`DiskCacheTest.onAFullDiskAllButFilesInUseGiveWayToASeal`, and `FailingDiskTest.aSealGetsTheRoomThatTheCacheHasTaken`.
