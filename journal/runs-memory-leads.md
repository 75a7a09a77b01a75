# Leads on memory and reads that did not show

Each was tried on three nodes of 1.5 GiB, as separate processes on one machine.

| Lead | What was tried | Outcome |
|---|---|---|
| A node that freezes after its first page holds the query | One node, and then two, so without a quorum, were paused during `SELECT *` of 240 MB | The query ended well after 2.9 and 6.4 s. A mirror thread that stalls alone was not tried: no signal does that |
| The memory plan relies on shares seldom being full together | 160 clients wrote 5 MB batches, scanned and grouped through one node for 25 s; 32 at once read rows of 1 and 10 MB | No node ended. Some queries were refused, broken off or timed out, and 32 sorts or window functions of such rows at once all failed for the SQL process's memory. The plan still leaves out the JVM's own memory and unread answers |
| Leases fill the file cache | 18 scans at once of 200 MB, on cold caches of 64 MiB | All answered. A search got `OVERLOADED` once while index pieces of 230 MB were being saved into a cache of 256 MiB |
| One huge `LIKE` cannot be interrupted | A pattern of 200 KB on a text of 5 MB, with a timeout of 3 s | `TIMEOUT` after 3 s; the SQL process was restarted once, and the next query ran |
| An index's bounds are stale after a widening | 1,200 searches with filters, sums and top rows were compared with plain scans, at cuts before and after INTEGER, REAL and DECIMAL were widened, and after a restart | No difference. Bounds are kept in 64 bits whatever the type |
| A relay's heap is outside any budget | With the link between two nodes cut, 64 clients wrote 10 MB batches at `durable` through both for 30 s | No node ended. A relay holds only what the senders' budgets have let through, which many senders could still add up |
