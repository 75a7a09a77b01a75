# After a restore, a cut whose rows all survived got `POSITION_LOST`

**Found by** a new independent tester (a model), on the core.

**How it showed.** Every row was durable. A partition got a new epoch while the store was down, or its table was a few seconds old, and a query returned a cut. After the loss of all disks every row was back,
but `at`, `after` and `since` with that cut got `POSITION_LOST`.

**Cause.** The cut named an epoch's start record, which has no rows and becomes durable only with the next seal. That position does not say which rows lie before it, and the log that knew was gone.

**Fix.** Beside each start record, a token has the position of the last row before it. Every log that has the record agrees on that, so a node asks the replicas once and remembers it (`StartRecords`).
It is added where cuts leave for clients: results, short reads and watermarks. Tokens are first checked as before. Only after `POSITION_LOST` are they checked again with the last rows in place of the start records, and then read there.

**What was weighed, and not built.** Cuts could name the last row alone. But mirrors and kept rollups notice a loss by the epoch of a fresh position, and cuts would fall below watermarks.
Lowering every token of an earlier incarnation would need no second check, but would change cuts that were good as they stood.

**Cost.** Two to ten bytes in a token for each partition that has had no row in its epoch. Earlier clients pass over them. A node's first answer with a new start record waits for one more round trip, for 1 s if no replica can be reached, and for up to 5 s if all are that busy.

**What is left.** Tokens of earlier releases, those that a Java client of one has passed on, and those given out while none of the partition's replicas answered do not have the last row. For them nothing can tell.

**Tests.** `RestoredCutTest`, which had asserted the refusal, and `TokenTest`. `RestoredCutTest.expectedFailureOfTheSameCutWithoutItsLastRows` shows what is left.

## The last row comes with the position

A token that left while no replica answered had no last row, though a replica had proved its position a moment before. Now the answers for a cut, from a leader or a follower, and for watermarks
have the last row of each start record. The prover asks its own log once and remembers it. That costs 8 bytes in an answer for each partition without a row in its epoch, and saves those paths the second round.

Trips and mirrors still get last rows by the round, from the same memory. Three ways were weighed, and the last was built:

| For short reads | Against |
|---|---|
| Carry last rows in their own protocols | Two more codecs and a mirror's state, on the hottest path, to save one round trip for each node and epoch |
| Take the general path for any start record that the node does not know | After a failover hundreds of partitions start within a second, so most short reads would take it just when the cluster has a node less |
| Ask as before, and take the general path only if nobody answers | The round stays |

Two more sources of start records have no prover. A read `at` a cut returns the caller's own positions, so it now takes their last rows from the caller's tokens. A `stale_ok` read of a partition
without replicas stands at the catalog's boundary, so the catalog is asked, which has every epoch's end.

**What no fix reaches.** A token from before 0.4.0 has no last rows. Nor has a `stale_ok` cut that was given while neither the partition's replicas nor the store answered; its start record is durable, so only
an older backup can lose it. The expected failure became `expectedFailureOfASurvivingCutWithoutItsLastRows`.

**Tests.** `CutChooserTest.theLastRowComesWithThePosition`, `StartRecordsTest` and `DurablePositionsTest`. `RestoredCutTest` no longer waits for a token that has its last rows.

## The boundary names its last rows

A `stale_ok` read stands at the catalog's boundary, which a node has in memory, but the epochs' ends were only in the store's state files. Now the root has the last row of each partition whose
durable end is a start record. The committer takes it from the delta that it commits, at a byte for each other partition. Reading the state files ahead of an outage was the other way, and costs
each node all of a table's producers after every failover.

A root that 0.4.0 stored lacks the row until the partition gets another. If its replicas and the store are then both out of reach, the read gets `UNAVAILABLE`.

**Why a token from before 0.4.0 cannot be judged.** Take two runs. In both, rows 1 to 5 of epoch 1 are durable, and the store goes down. In the second alone, row 6 is then replicated. In both, epoch 2
starts, a read returns the cut `2:0`, and all disks are lost. The tokens have the same bytes, and so have the stores, since nothing reached them after row 5. The first cut has all its rows, and the second
has lost one. Any rule gives both the same answer, so it either refuses a good cut or reads fewer rows than a cut had. It refuses.

**Tests.** `DurablePositionsTest.theLastRowBeforeAStartRecordAtTheBoundaryIsKnownWithoutTheStore`.
