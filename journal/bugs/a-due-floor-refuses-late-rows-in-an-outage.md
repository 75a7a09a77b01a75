# A due floor refuses late rows throughout a store outage

**Found by** an independent tester (a model), on cuts. It is a regression, and is not fixed.

**How it showed.** The store went down for 40 s while a retention floor was due on a table with a primary key. All 16 batches of nine current rows and one expired row got `UNAVAILABLE`.
Batches without that row passed, but an ordered producer waits behind the refused one. An earlier build took all such batches.

**Cause.** Since [retention brought back a replaced row](retention-brought-back-a-replaced-row.md), leaders refuse rows under a due floor (`ExpiringRows`). Enforcing the floor and withdrawing it both need the store.

**Why it stays.** Three short fixes were considered, and none was built:

| Idea | Fault |
|---|---|
| A leader lets the rows in while its store is down | The committer may have extended the floor already, or still reach the store. The floor then takes the winner and spares the row that it had replaced |
| The committer withdraws the floor | That changes the definition, which needs the store. An enforcement that failed may also still take effect |
| A leader drops the expired rows | A batch is written whole and unchanged |

A refusal loses nothing, which is better than a wrong answer.

**What a fix needs.** A withdrawal that the controller's quorum commits without the store, and that bars any enforcement under way, even one that the store applies late or a restore finds there.
Leaders may let rows in only after that, and the floor must then be announced, confirmed and extended afresh. That is a new command, so it needs a feature level.

**Test.** `ExpiringRowsTest.expectedFailureOfABatchWithOneExpiredRowWhileAFloorIsDueAndTheStoreIsDown`. It shows only the leader's refusal, against a stand-in catalog. A fix in the controller would not turn it, and must replace it with a test of a cluster.
