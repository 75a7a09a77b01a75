# Ordinary concurrent `SELECT *` ended nodes

**Found by** an independent tester (a model), on guards and limits.

**How it showed.** 32 clients that read a table of 150 MB ended their node with `OutOfMemoryError`. With rows of 1 MB, 16 clients ended all three.

**Cause.** Scans were admitted by count. Nothing counted what a task decodes and packs, nor the pages and queue of each scan on its coordinator.

**Fix.** A task that reads more than a few rows first waits for a reservation in the node's pool. Tasks are held to a part of that pool, since waiters would otherwise fill it and have writes refused.
On the coordinator a task's rows already wait in the spill folder. They are now read back for one task at a time, and only once the scan has room of its own.
That room is apart from the tasks', because a scan that holds it may be waiting for a task on the same node. A scan takes none before its reader asks, or the scans that a join starts early could shut out the one that it reads.

**Cost.** A node of 4 GiB runs nine such tasks at once, and one of 1.5 GiB three. Held-back rows and spools have half the heap that they had, and go to disk sooner. Speed was not measured.

**What is left.** The reservations are estimates. One huge value among small rows of a file is counted only after it has been decoded. The coordinator's budgets are not part of the node's pool,
though the same shares pay for both. Readers that stall keep their room until their deadline, and other large results then get `OVERLOADED`.

**Tests.** `ScanMemoryTest` and `DeliveryTest`. They show the waits, and not a heap that would have run out; the tester's script does that.
