# One full disk got reads of views refused on every node

**Found by** independent testers (models), on full disks and on overload.

**How it showed.** While one node's disk was full, the sound nodes answered reads of views and searches with `OVERLOADED`.

**Cause.** A piece is read on the node that wrote it. Its cache had no room and said `OVERLOADED`, which a coordinator takes for a busy node, and so asks no other.

**Fix.** That node fails its share as `UNAVAILABLE`, and the read is planned again without it.

**Cost.** Each such read first waits for that node's refusal.

**Test.** `DerivedLifecycleTest.othersReadThePiecesThatTheirWritersFullDiskCannotTake`.
