# Voters gave up their logs for another cluster's

**Found by** an independent tester (a model), on restores.

**How it showed.** A cluster was stopped, and a backup was tried on the same addresses, with other folders and another `store.prefix`. The machines were then switched back
10 s apart. All three voters moved their logs to `control-unused-*` and took the trial's state. None served, and the way out that they named would have lost replicated rows.

**Cause.** A node believed whoever answered at an address. Two returned voters were a majority for the store's proof, and then heard of a later incarnation from the trial's third.
Only registration and hearsay named a cluster. Raft, syncs, operators' commands, the log and reads did not, and no message named its receiver. So a node at a dead member's address
also answered in that member's name: its log took the leaders' pings for the other, and one voter could answer for two.

**Fix.** The greeting of each connection names the receiver and the sender's cluster, and one check covers every request. Only the store's proof and registration cross clusters.

An ID alone was not enough. A trial on a plain copy of the store has the same one, and empty voters on an empty store have none, so they took the old cluster's state.
A voter therefore goes by a later incarnation only once its own store's record has it, and the controller takes no command from a node of a later one. Refusing all nodes that know no ID was rejected: they learn it from the controller, at a first start and after an upgrade from 0.2.0.

**Cost.** The nodes' protocol has a new version. A voter whose disk is from before a restore waits for the store before it puts that aside, and after their restart the other voters wait for it.

**Test.** `StrangersTest`, `OperatorsWordTest`, and in `IdentityTest` the two `votersThatComeBackOneByOne...` and `emptyVotersOnAnEmptyStore...`.
