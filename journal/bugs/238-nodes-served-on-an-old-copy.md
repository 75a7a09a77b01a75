# Nodes served on an old copy of their bucket, and nothing became durable

**Found by** an independent tester (a model), on the operator's tools and the lake's upkeep. An earlier one had it as a lead.

**How it showed.** A bucket was copied, the cluster ran on for a while, and was then started on the copy. It acknowledged rows that never became durable, and `system.failures` was empty.

**Cause.** A copy has the cluster's ID, which is all that a joining node compared. The logs' durable ends were past the catalog's, so every seal was refused, and a refused seal is normally just a lost race.

**Fix.** There are two guards. A node whose store settings have changed compares the table versions that it has saved with the store's pointers, and does not join if one has gone back.
That misses a store that goes back under the same name. So the sealer also tells a lost race from a seal that starts beyond the catalog's end,
names that in `system.failures`, and tries only once a second. From then on the node refuses writes to that table, which the first fix went on acknowledging.

The first guard is not used at every start. It would cost each node a GET for each table, and one old pointer would keep the whole cluster from starting.

At first it compared only saved versions, which are up to 10 s old, and another independent tester (a model) got killed nodes past it. Each version's number is now written as soon as a node
has it. That is not synced, so after a loss of power the second guard may still have to act.

**Cost.** One GET for each table on each node, after a change of store settings. Each node writes 24 bytes for each version.

**What no fix reaches.** A store can go back at any moment, and a `replicated` write does not ask it. So writes are acknowledged until the next seal. They stay in the logs, and become
durable once the store is put right.

**Tests.** `SavedVersionTest`, `HandoffTest.aStoreThatHasGoneBackIsNoticedByTheFolderAndByTheLog` and `OldStoreTest.writesAreRefusedWhileTheStoreHasGoneBack`.
