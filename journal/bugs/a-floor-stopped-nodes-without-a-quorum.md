# A retention floor stopped nodes that had lost the quorum

**Found by** a developer (a model), reading the controller. The fix that [put floors in the definition](144-removed-rows-come-back.md) caused it, and no release had it.

**How it showed.** If the quorum went while a floor's step was in the store's record, every node stopped serving after 10 s, although no user had changed a definition. A node that had lost only
its link to the controller stopped at the next floor. And a table whose floor was due could not be read without the quorum. With one node down, each floor is due for 11 s.

**Cause.** The store renewed a lease only for exactly the node's definitions, and only the controller could say whether a due floor was in force.

**Fix.** The record also renews a lease if it is ahead by floors' steps alone. Such a lease does not prove that no floor is due, so the node takes that table's for due. And a read that
the controller does not answer asks the record, which counts each floor before it comes in force.

**What is left.** If the record counts a floor that the node does not, the floor may or may not be in force, and either guess could bring back a removed row. That table's reads on that node get
`UNAVAILABLE`, as the guarantees say. Without a quorum, that takes its loss during the one edit that enforces a floor.

**Cost.** While a floor is due and the controller is silent, each read of that table makes one GET, and at first waits half a second.

**Test.** `FloorsWithoutQuorumTest`.
