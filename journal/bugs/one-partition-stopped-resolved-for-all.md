# One partition without a quorum stopped `resolved` in all

**Found by** an independent tester (a model), with a record of requests under faults.

**How it showed.** A row in a sound partition passed every stage but `resolved`, and the error named the sound partition.

**Cause.** Each of the resolver's steps began with a fresh cut of all partitions.

**Fix.** Once that has failed, it takes cuts as `stale_ok` does, until one is complete again. A silent partition stays where the chain has it. Only partitions that have changed their epoch must prove their old rows.

**Cost.** The first step still waits 5 s.

**Test.** `FrozenPartitionTest.theOthersRowsAreResolved`.
