# Reads of unsaved pieces ended their node

**Found by** an independent tester (a model), on budgets.

**How it showed.** While the store was down, several clients ran a search with many hits at once, and their node ran out of heap.

**Cause.** A coordinator holds back the rows of an unsaved piece until it ends, so that the read can go on if the piece's node fails. Each read could hold 64 MiB, which no budget counted. In an outage such pieces grow large.

**Fix.** All of a node's reads borrow that heap from its pool, up to a 64th of `node.memory` together. Without room the rows are passed on.

**Cost.** If the piece's node fails just then, the query fails with a retryable error. That used to take a piece with over 64 MiB of wanted rows.

**Test.** `DerivedLifecycleTest.theRowsThatAReadHoldsBackCountInItsNodesMemory` fails without the fix.
