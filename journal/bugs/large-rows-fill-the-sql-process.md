# Queries over large rows ran out of memory, and ended a small node

**Found by** an independent tester (a model), as a lead. A developer (a model) repeated it on real nodes.

**How it showed.** Over six rows of 19 MB on nodes of 1.5 GiB, 7 of 20 plain queries got `TOO_LARGE`, `SELECT id, length(s)` among them. So did 4 of 20 over rows of 33 MB at 4 GiB.
At 512 MiB a sort ended its node with `OutOfMemoryError`.

**Cause.** The SQL process was killed for garbage: its JVM grew its heap rather than collect large arrays, and both native allocators kept what had been freed.
On a node, a task held four copies of a row, spilling and sending each made another, and all workers could send the coordinator one at the same time.

**Fix.** The child collects after large rows, and its allocators give large blocks back. Buffers are dropped before a large row is passed on, and the needless copies are gone.
A worker announces a row of over 8 MiB, and the coordinator asks for such rows in turn. Light statements that have moved 8 MiB between them now count as heavy company,
so that one beside them gets `OVERLOADED` and not `TOO_LARGE`; that lead, seen under 160 clients, was not run again.

**What failed.** Changing the allocators alone did nothing, and collecting alone left up to 446 MiB in an idle process. With both it keeps about 60.

**Cost, and what is left.** In one run on a busy machine, statements over rows of 19 MB took about a third longer with the allocators' settings than without. Their cost to other queries was not measured.
DuckDB cannot sort rows that are near a tenth of `query.memory_bytes` each, and says `TOO_LARGE`.

**Tests.** `EngineProcessTest.largeRowsLeaveNothingBehindInTheProcess` fails without the fix. `manyLightStatementsWithLargeRowsAreRivalsToo`, `DeliveryTest.tasksAskForHugeRowsInTurn` and `withoutRoomAHugeRowIsNotLeftUncounted` cover new rules. No test bounds the copies on a node's heap.
