# Saved copies of a backlog were read beside an older log

**Found by** a tester (a model). It put older snapshots back on all three nodes during a store outage, but left the newer `backlog-copies` folders.

**How it showed.** Lookups and sums had rows of the lost future in place of the new ones.

**Cause.** The cluster used the same epochs and positions again, in the same history. A copy was compared with the log only in a later epoch, and only by position.

| Option | Verdict |
|---|---|
| Call it beyond the promised faults | It is, and I first left it at that. But an operator who puts back only some folders can meet it |
| A checksum of each partition's last batch in the copy's label | Changes a frozen format |
| Delete all copies at a start | Lookups after a restart in an outage would be slow again |
| **Keep a copy only if the log that this run found on the disk reaches its last rows** | Chosen. It needs nothing stored |

**What is left.** Copies of one lost future beside the log of another, which has grown as long, still pass.

**Test.** `LookupScanTest.copiesAreNotReadIfTheLogCameBackWithoutTheirRowsAndHasUsedTheirPositionsAgain`. The tester's scene on real nodes now holds, and copies still outlast a plain restart there.
