# A probe that was copied with the store let a node join on the old one

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** The cluster was stopped to move its store. A node with an empty folder started with the old settings before the copy was made, and waited for the voters.
It then joined beside them for good, and the rows that it made `durable` were only in the old store.

**Cause.** A voter's sighting of the probe showed only that its store had once been given that object, as every later copy has. The node then kept the voters' new address as another name of its own store.

**Fix.** Once most voters see the probe, each writes a receipt under a new name, and counts only if the node finds that in its own store. A copy carries objects one way, so it cannot pass for both.
A new probe for each attempt was rejected: it only narrows the window, and a copy that runs continuously still passes. A node that is refused now writes a new probe, since one whose probe had been deleted waited until its restart.

Two stores that copy to each other, within the time of a request, still pass for one.

**Cost.** For each voter, a proof takes one more call, a PUT, two GETs and a DELETE. The call's message has changed. Waiting for voters costs what it did.

**Test.** `StoreProofTest`.
