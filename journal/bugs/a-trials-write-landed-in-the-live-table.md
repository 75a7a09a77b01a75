# A write to a trial's node landed in the live table

**Found by** an independent tester (a model), on nodes' identities.

**How it showed.** A trial ran with empty folders on a plain copy of the store. Its voters were stopped and the real ones started. Its fourth node forwarded 4 of 24 writes into the live table.

**Cause.** The copy has the cluster's ID, so the greeting passed, and a forwarded write names no incarnation.

**Fix and cost.** Those of [the voters that took a rehearsal's state](a-rehearsal-on-a-copy-leaked-into-the-cluster.md). The check covers every request between nodes.

**Test.** `StrangersTest.onlyProofsPassBetweenNodesUntilTheyShareANameForTheStore`.
