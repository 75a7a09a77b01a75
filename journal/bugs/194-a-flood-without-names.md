# A flood without producers' names shut out quiet producers

**Found by** the developers' outage runs, as two leaks that were left open. An independent tester (a model), on crowds and overload, showed that it needs no move.

**How it showed.** Writers without a name were refused at 81% on one node, tried the others, and filled every node to 97%.

**Cause.** Their share is kept for each partition, and a table's for each leader, so elsewhere they looked light in both ways. A new leader also
recalled their share only if the partition had no named producer.

**Fix.** Pings say which table is the heaviest, and it counts as that on every leader that hears them. Writers without a name get two thirds of a producer's room, so on
the flooded table they stop at 90%, below the 95% of quiet producers. A new leader estimates their share from [a sample](193-a-new-leader-forgot-the-flood.md).

Counting all of a table's unnamed writers as one would have stopped them at 80%. But it would refuse a quiet `INSERT` into another partition as early, which an existing test rightly forbids.

**Cost.** A quiet writer without a name is refused from 90% on the heaviest table, and from 97% on others. It cannot be told from a flood without a name in the same partition.

**Tests.** `FairSharesTest.aFloodWithoutNamesDoesNotTakeTheReserveThroughOtherLeaders` reached 99% without the fix, and `aFloodWithoutNamesIsRecalledBesideNamedProducers` 90% in place of 80%.
