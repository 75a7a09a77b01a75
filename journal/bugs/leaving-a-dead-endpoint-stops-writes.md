# Moving the voters off a dead endpoint stops writes

**Found by** an independent tester (a model), on the fix for rehearsals on copies.

**How it showed.** The store's endpoint died, and the voters were restarted one by one with another. Ingest nodes that kept the dead one lost their leases, and took no write until they were restarted. 0.3.0 serves throughout.

**Cause.** Since [that fix](a-rehearsal-on-a-copy-leaked-into-the-cluster.md), nodes talk only if they share an address of the store. The voters drop the old one, and the others cannot prove the new one.

**Still open.** One fix was built, and undone. No store can tell such a move from a rehearsal, so it asked the voters' folders: `membership` kept the folder's device and inode,
and a running node whose store was down followed voters that had changed the address in their own folders. It committed nothing meanwhile, which guards the store but not the nodes' logs and state.
A tester then showed that [a rehearsal's node followed the real voters](a-rehearsals-node-followed-the-real-voters.md), and [real nodes a rehearsal's](real-nodes-followed-a-rehearsal.md).
Both are worse than this bug, which loses nothing and ends when the nodes are restarted with the new endpoint.

Letting the voters keep their old address was rejected: a rehearsal's would keep it too.

**Test.** `StoreProofTest.expectedFailureOfANodeThatKeepsADeadEndpointWhichTheVotersHaveLeft`.
