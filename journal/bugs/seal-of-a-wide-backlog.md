# The seal of a wide backlog ended the leader and its successor

**Found by** an independent tester (a model), on the write path at its limits.

**How it showed.** During an outage, 260,000 rows of 1,000 small numbers arrived, with times in five days. When the store came back, two nodes of 1 GiB ran out of heap in turn, and left no quorum.

**Cause.** A seal kept a description of each column chunk on the heap until its files ended, and ended none early. On a small node, one row group of wide rows took all of a tile's room.
So tiles had about 2,000 rows, and each made a row group for every day: about a million chunks.

**Fix.** The open files of a seal may keep a quarter of a step of memory, which is added to each of its reservations. Beyond that, or at the limit of chunks that merges have, a file ends and the day goes on in another.
A row group also takes at most half of a tile's room, so tiles are larger and have fewer groups.

The ruling asked to halve a seal that does not fit its heap. Ending files is as strict and repeats no work, so a seal always fits, and only [the disk](full-disk-never-seals-a-packed-batch.md) needs halving.

**Cost.** More files on small nodes. The tester's backlog made 222 on nodes of 384 MiB, and drained in 45 s on a busy machine. Merges then rewrote them. Row groups shrink only where one would take over 3/256 of `node.memory`.

**Test.** `DaySealTest.aWideBacklogOnASmallNodeEndsItsFilesBeforeTheirFootersOutgrowTheirShare`, which fails if files do not end early.
