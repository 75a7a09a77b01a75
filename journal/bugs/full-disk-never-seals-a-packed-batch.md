# On a full disk, a packed batch was never sealed

**Found by** an independent tester (a model), on the write path at its limits.

**How it showed.** The log filled its disks during an outage, with batches of floats that have two decimals. When the store came back, every seal failed for lack of space, and writes stayed refused.

**Cause.** The log keeps room for a seal as large as its largest file. A packed batch can make a Parquet file several times its size. A failed seal was halved, but never within a batch, so the last step repeated unchanged.

**Fix.** A seal that cannot shrink by taking fewer batches is made in parts (`SealParts`), which can end at any row. Each part goes to the store and leaves the disk before the next is written. All are committed together,
so the catalog's ends still lie between records and no format changes. A part that fails is halved, and `system.failures` shows that until the seal is stored. `Halving` does the sums for this and for the size of the next seal.

The ruling says down to one row. A part goes down to one row or a 1,024th of its seal, whichever is more. Without that, a disk with a few kilobytes free would put a file for each row into one commit.
The room that the log keeps holds at least one packed batch, so far fewer parts are enough.

Keeping eight times the room was the other choice. It would have taken most of a small disk, and would not help once something else has taken that room.

`SealQueue` also took a file to be no larger than its bytes in the log, when it cut seals for a narrow link. It now goes by the measured ratio, up to eight. That has no test of its own.

**Cost.** A seal in parts keeps its rows pinned, and its permit, while it uploads. Other seals are as they were.

**Test.** `FailingDiskTest.oneBatchWhoseFileIsLargerThanTheDiskIsSealedInParts` and `aSealIsHalvedDownToOneRow`. Both failed while a first version did not yet take their kind of error for a lack of room.
