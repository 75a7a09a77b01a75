# A table with many columns or partitions took far fewer than 200 DELETEs

**Found by** an independent tester (a model), on keys. It is what [the first fix](deletes-left-an-erase-no-room.md) left.

**How it showed.** With 300 columns the 61st DELETE of one row got `TOO_LARGE`. With 2,000 partitions it was alike.

**Cause.** Each DELETE stored a list of all columns, and 8 bytes for each partition. Iceberg's metadata repeated the list too, in every commit.

**Fix.** At level 6 a definition is [packed](../../docs/internals/definitions.md): equal lists are stored and held once, and boundaries are bit-packed and have room of their own. Iceberg's metadata lists a schema only if its columns changed or a snapshot has it.

| Option | Verdict |
|---|---|
| Leave a DELETE's version out of `schemas()`, as for an ERASE | Batches are stamped with those versions. A retry is recognized by trying each listed one, in released clients too, so it would be taken for other rows |
| Boundaries in the store | Choosing a cut needs them, and must not block |
| Each boundary as its difference from the last | A busy table still needs 3 bytes a partition, and every node would unpack 400,000 numbers for each commit |
| Pack each edit on its way to the controller | That knows a step of a retention floor by its changing nothing else |
| **Change only how the two lists are stored** | Chosen. No reader changed |

**A wrong guess.** Packed bytes first counted once toward the cluster's 8 million characters. But a restore puts all definitions into one Raft entry of 7 MB, which relies on their compressing. They count twice.

**Cost.** A format of level 6. With 200 DELETEs in 2,000 partitions a definition takes about 1.2 MB, in the record and in each commit, and a cluster holds about three such tables. More partitions can still mean fewer DELETEs.

**Tests.** `ClusterCapacityTest` has the limits together, with the worst boundaries. `ManyDeletesTest` fills a table at level 5 and raises the level. `PackedDefinitionTest` has the format.
