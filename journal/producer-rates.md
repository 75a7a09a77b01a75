# Who causes the load

**The problem.** With one producer writing 98% of the rows and the cores full, the console said "3 of 3 nodes up" and named nobody. An outage of the store showed only for the table that was chosen.

| Where to count | Verdict |
|---|---|
| From partitions' positions, as the balancer does | It costs a write nothing, but cannot tell the producers of one partition apart |
| In the log's states of producers | They are the log thread's own, are replicated and spilled, and a new field would be a new format |
| **Where the leader passes a write to the log** | Chosen. The counter is looked up on the caller's thread, and the log's thread only adds to it on the acknowledgment, so refusals and duplicates do not count. Its cost was not timed |

Counts live for two periods of 10 s and are then dropped whole, so nothing is ever evicted. A period names its first 10,000 producers. That alone would hide a heavy producer among 100,000 light ones, so as many again are named if their batch outweighs the mean.
All other rows still count for their table.

`/metrics` takes any key, so a label with a table's name would tell a key of tables that it may not read. Each answer is filtered by the caller's rights.

The console's "headroom" was the time until the log is full, which rises when full cores slow the writes. It is now called "room in the log", and CPU and refusals stand beside it.

**A wrong guess.** The share of the CPU that a node reports to the controller seemed fit to show. It leaves out the compiler and looks at the whole machine, so three nodes under a flood on four pinned cores showed 7 to 18%. The console now takes the cores on which the node may run.
