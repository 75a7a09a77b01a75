# Ordinary concurrent `SELECT *` ended nodes

**Found by** an independent tester (a model), on guards and limits.

**How it showed.** 32 clients that read a table of 150 MB ended their node with `OutOfMemoryError`. With rows of 1 MB, 16 clients ended all three.

**Cause.** Scans were admitted by count. Nothing counted what a task decodes and packs, nor the pages and queue of each scan on its coordinator.

**Fix.** A task that reads more than a few rows first waits for a reservation in the node's pool. Tasks are held to a part of that pool, since waiters would otherwise fill it and have writes refused.
On the coordinator a task's rows wait in spare heap or the spill folder, and the reader fetches them in small batches. The first fix had each scan wait for room of its own there,
which [kept others waiting](stopped-readers-keep-their-room.md).

**Cost.** A node of 4 GiB runs nine such tasks at once, and one of 1.5 GiB three. Held-back rows and spools have half the heap that they had, and go to disk sooner. Speed was not measured.

**What is left.** The reservations are estimates. One huge value among small rows of a file is counted only after it has been decoded. Answers that clients are slow to read have a budget of their own outside the plan,
since counting it would refuse settings that earlier releases took.

**Tests.** `ScanMemoryTest` and `DeliveryTest`. They show the waits, and not a heap that would have run out; `LeastNodeTest` and the tester's script do that.
