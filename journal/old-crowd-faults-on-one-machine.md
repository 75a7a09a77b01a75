# Old faults of large clusters, tried again on one machine

Earlier runs on hundreds of machines left some failures open or unexplained. A developer (a model) tried them once more before 0.4.0, without such machines: 15 nodes with heaps of 448 MB and
two processors each, in three zones, with six log nodes, 36 partitions, a view and an index. Twenty producers and thirty readers ran from the first second, with timeouts of 30 s,
and `cluster.replace_after` was 10 s. The machine's 32 cores were shared, at a load average of 100 to 200. It was one run, of about 6,500 reads and 5,000 writes.

| Seen earlier | Tried | Result |
|---|---|---|
| The first query on cold nodes timed out, and a cold cluster did not recover from its reads | The load from the first second | Nothing failed. The slowest read took 2.2 s |
| A dead node was not replaced, and a zone's loss then stopped partitions | A log node killed, and then two zones in turn | It was replaced after 11 s, and nothing failed |
| A zone that returned at once failed reads | Two zones, each back at once after 20 s | Nothing failed on the other nodes. The slowest read took 4.2 s |
| A planned replacement failed a write | Drain, stop, remove and an empty start | Nothing failed |
| After all nodes were killed one stayed too slow, and a node froze after its start | All killed under load; over 40 starts in all | All were caught up after 21 s, and the table had exactly the acknowledged rows |

This load is a few hundred times smaller than the one that showed those faults. So it shows no fault of logic, and does not clear a cold cluster of 300 nodes under the burst.
The ring's growth under pressure, and a node that fills up in an outage meanwhile, were not tried: this load presses no node.

A second scene did find a fault: [a zone that had returned looked safe too early](bugs/a-returned-zone-looked-safe.md).
