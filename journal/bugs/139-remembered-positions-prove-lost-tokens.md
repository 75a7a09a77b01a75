# A node honoured lost tokens that it had once seen replicated

**Found by** an independent tester (a model), on histories of requests.

**How it showed.** A query node read a row that was not yet durable, and all of that partition's replicas then lost their disks. With the row's token as `after`, `at` or `since`,
that node answered without the row, where the others said `POSITION_LOST`.

**Cause.** Each node remembered the last cut that it had made, and took it as proof that a token had survived.

**Fix.** That memory is gone. Only the catalog's boundary, or a replica that serves now, proves a position. The review suggested trusting the memory within the partition's current epoch.
But a node can be late to hear of a new epoch too, and would then be wrong in the same way. So that a late leader does not hold up `at`, its followers may now answer for it, as they do for a fresh cut.

Mirrors, their shared extracts and kept rollups were read for the same mistake. Each already checks the epoch against a fresh answer.

**Cost.** A read `at` rows that are not yet durable takes one more round trip, and fails while their partition has no quorum. Before, it worked on a node that happened to remember them.

**Test.** `CutChooserTest.aRowThatThisNodeHasSeenReplicatedCanStillBeLost`.
