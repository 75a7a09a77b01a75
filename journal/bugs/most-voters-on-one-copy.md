# Most voters on one copy of the store outvote the sound nodes

**Found by** an independent tester (a model), on [the poll of the voters](one-node-commits-to-a-current-copy.md). **It is open.**

**How it showed.** Two of three voters shared a gateway that failed over to an up-to-date copy. 8 rows that were acknowledged as `durable` in 30 s were only there, and the sound voter handed over its work.

**Cause.** The store that most voters reach counts as the cluster's. Nothing in an up-to-date copy tells it from the original.

**Fix.** None was built. Asking all nodes would only move the line, and requiring all to agree would let one misled node stop every commit.

**Test.** `CurrentCopyTest.expectedFailureOfMostVotersOnOneCopy`.
