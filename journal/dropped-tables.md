# A dropped table only loses its name

**Problem.** `DROP TABLE` destroyed five million rows within 64 s and logged nothing. Bringing a table back must include the rows that
were acknowledged but not yet durable, and the views, indexes, producers and tokens.

The options were reasoned about, not measured.

| Option | Why not |
|---|---|
| Keep the objects and delete the logs | It loses every row that is not durable at the drop |
| Stop writes, wait for durable, and then delete the logs | A drop would need every partition to be healthy, and a broken table is one that people want to drop. Coming back would be a restore of one table, with its own epochs and fences |
| **Keep it running, and hide it from clients** | Chosen. It is one more change to the definition, so the lease, the cluster's record and a restore needed nothing new |

**The price.** For a week the table's partitions count toward the cluster's capacity, and the refusal says so. Idle partitions do no work.
Freeing them once they are durable could be added later without changing the statements.

**Erasing** needs a majority of clocks, as retention does, and names the revision that it saw. Without that, an `UNDROP` in the last
moment could succeed and then be erased. The end of the week comes from the dropping node's clock alone, so a clock that is days behind shortens it.

`PURGE TABLE` is a statement of its own. If `DROP TABLE t PURGE` also meant a dropped `t`, someone clearing out an old table could erase its live namesake.

**Plain views** are kept in the definition of the first table that they read, for the same reason: they are leased, stored, restored and
brought back with it. They run with the reader's rights. A PostgreSQL block finds its tables by the names in a statement, so it follows a view's
stored list of sources; otherwise those tables would be missing from its cut.
