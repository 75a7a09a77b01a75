# A revoked key went on writing through a node that had been replaced

**Found by** an independent tester (a model), on the operator's tools and the lake's upkeep.

**How it showed.** A node hung, and another was started under its ID at another address. The old one woke and went on serving. A revocation returned at once, and the key then wrote rows through the old node.

**Cause.** The controller waits for its members to confirm a change, and the old run was no member any more. But it renewed its lease from the store without end.

**Fix.** Telling the old run to stop is not enough, since it may reach only the store. So the controller notes each run that one at another address displaces, the cluster's record
names it, and the record renews no lease of such a run. Until a lease's time after the store has that record, every change waits its full time.

At first a new run at the same address was taken for proof that the old one had ended. That is false if the address has moved to another machine. Each member now has its
[place](108-a-copy-replaced-a-live-cluster.md), and only a run at the same place ends another.

**Cost.** For about 11 s after a node has come back at another address, on another machine, in a new container or after a reboot, a change of definitions or keys takes 11 s.
The record and the controller's state have new fields. On systems other than Linux the address must still do.

**Tests.** `NodeIdTest.aRunThatAnotherHasDisplacedServesNoRevokedKeyAndGetsNoLeaseAgain` and `aRevocationWaitsForARunWhoseAddressHasMovedToAnotherMachine`.
