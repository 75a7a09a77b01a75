# Retention brought back a replaced row

**Found by** an independent tester (a model), on primary keys. It needs no fault.

**How it showed.** A true value was durable and another key deleted. Version 1 of both was sent again, and stayed hidden. Retention then removed the true value, and both rows were live.

**Cause.** A floor reached only to the durable boundary of the version that proposed it. Rows beyond that survived, and had nothing left to lose to.

The floor must reach every row of its times that any read without it has seen. Reads go on until it is in force, so something has to stand still.

| Option | Verdict |
|---|---|
| Wait for a fresh cut to be durable, then propose | Only narrows the window |
| A floor without an end, closed later | Reads would hide rows that the closed floor then spares |
| Floors by epoch, with new epochs at each | A failover of every partition each day, and floors over rows that are not durable |
| Reads wait while the floor is extended | An outage that began then would stop all reads of the table |
| **Leaders refuse rows of the floor's times while it is due** | Chosen. Only rows that are past their retention wait |

**Fix.** For a table with a primary key, the committer announces the floor, and then counts a blank one. The controller holds that back until every node with a lease knows, so no message had to change.
The committer then makes all accepted rows durable, extends the floor to that version, reads the clocks again, and enforces it.
A first draft took the leaders' figures at once. But a write can be checked and then sit in two queues, so a leader now gives no figures while such writes are under way (`ExpiringRows`).

**Cost.** Such a floor takes two more seals, a commit and an edit, and reads take no mirror for most of that time. A batch with an expired row gets `UNAVAILABLE` with a hint meanwhile, or throughout an outage that begins then.
Retention of such a table waits for every partition, and while it is dropped. Each write to it changes a counter twice. Nodes of earlier builds hold nothing back, so the fix is whole once all are upgraded.

**Tests.** `RetentionCutsTest.aRowThatWasDeadGoesWithItsKeyThoughItIsNotYetDurable`, and `ExpiringRowsTest`.
