# Moving the voters off a dead endpoint stopped writes

**Found by** an independent tester (a model), on the fix for rehearsals on copies.

**How it showed.** The store's endpoint died, and the voters were restarted one by one with another. Ingest nodes that kept the dead one lost their leases, and took no write until they were restarted. 0.3.0 serves throughout.

**Cause.** Since [that fix](a-rehearsal-on-a-copy-leaked-into-the-cluster.md), nodes talk only if they share an address of the store. The voters drop the old one, and the others cannot prove the new one.

**Fix.** No store can tell such a move from a rehearsal, but the voters' folders can. `membership` keeps the folder's device and inode, and a voter that starts in that very folder with another address says which one it has left.
A running node whose store is down then greets with the new address too. It commits nothing until it has a proof, and starts afresh if its store returns and is another.

Letting the voters keep their old address was rejected: a rehearsal's would keep it too. The inode alone would not do either, since a rolled-back snapshot has the rehearsal's.

A rehearsal in the voters' own folders, or in clones of their whole disks, passes for a move, if real nodes run on beside it while their store is down. A node follows no voter whose device has a new number, or that has restarted again before the node asked.
It then waits for its own restart, as before.

**Cost.** One more field in `membership` and in a voter's answer. Such a node asks the voters up to four times a second.

**Test.** In `StoreProofTest`, `aNodeThatKeepsADeadEndpointFollowsTheVotersButCommitsOnlyOnceItIsBack`, and the two of nodes that follow no voters.
