# A reader finds frozen nodes itself

**Problem.** With two of three nodes stopped by `SIGSTOP`, a `stale_ok` query of a view on the survivor ran to its deadline,
although every row that it needed was in the store. Files and pieces go to the node that wrote them, and a reader gave
that node up only when the controller declared it down. Without a quorum that never happens. With one node stopped, a
query with a 500 ms timeout failed too, since the controller needs about a second.

**Options.** Only the last was built; the others were reasoned about.

| Option | Against it |
|---|---|
| A time limit on each task | A large scan on a healthy node takes as long as a frozen one. Giving it up repeats the work, and most under overload |
| Avoid the leaders of the partitions in `behind` | The survivor is among them, since it has no lease either. It does nothing for a query with `at`, or for a node that leads nothing |
| Use the log's suspicions | They cover only a node's few replica peers, and query nodes have none |
| Probe the node while waiting for it | One more message for each 50 ms of waiting |

**Choice.** After 50 ms without a first page, the reader sends a probe on the control connection, which the other node's
network thread answers however busy its scans are. It asks elsewhere once a probe has gone unanswered for a second, or
for a quarter of the query's remaining time if that is less. Queries share the probe that is under way, so later ones
leave after 50 ms. A wrong guess costs only work, because a task is given up this way only before its first rows.

A node that freezes after its first page still holds the query until the controller's word or the deadline.
`FrozenNodesTest` covers a table, a view and a search with two nodes frozen.
