# A node that answers late earns time

**Problem.** On 80 overloaded one-core nodes, healthy ones were declared down hundreds of times, and each failover added load.
Ten minutes at full CPU also gave a needless election. But a pause or a cut must still be found in about a second.

**Causes**, found by reading, and fixed together, so their shares are not known:

- Syncs, Raft and the log's pings waited on the same network threads as clients and queries.
- When the log found a peer silent it dropped all connections to it, the controller's too. A new one that the busy node had
  not accepted yet then failed as if it had been refused, and two of those count as death.
- A log that stood still for 1.25 s was suspected by both its peers, which the controller took for a cut.
- Ratis gave up the lead after any pause of 500 ms, and its followers stood after 350 ms without a message.

**Options.**

| Option | Tried | Result |
|---|---|---|
| A longer timeout | Reasoned about | Pauses already stalled writes for 1.3 to 1.7 s of the 2 s allowed |
| Stop failing over when many nodes are silent | Reasoned about | That is also what a lost zone looks like |
| Let nodes report their CPU load | Reasoned about | It misses delay in the network, and the report is late just when it is needed |
| A thread and a connection for heartbeats alone | Built | A thread that sleeps is run promptly at any load. It does not help in a collector's pause |
| Wait in proportion to recent late answers | Built | Below |

A starved node gets later before it goes silent, and a paused one does not, so lateness is evidence that a pause cannot fake.
Followers use the same rule on the controller's leader, which let Ratis's own timeouts grow to 1.5 s.

**The first version was too slow to learn.** It needed two late answers from a node. With 99 node processes on 24 cores, the
first table made all of them load code at once, and about five were found down. With 198 it was over 50, and the table was never
created in time. Now one late answer from each of a few nodes counts for all, and both sizes had none. The second runs also
waited longer after start-up before the table, so they were somewhat easier.

**Measured** on virtual machines, one run each:

| Setting | Wrong verdicts | Elections |
|---|---|---|
| Three nodes of 2 cores, 8 busy loops beside each, `small` at 100,000 rows/s from a cold start, 626 s | 0 | 0 |
| 12 nodes of 2 cores that could not carry `halyard`'s writes, with acknowledgments taking up to 26 s, and five real faults | 0 | Only the two that were due |

**The price.** An overloaded cluster finds a real pause later, by up to 7 s. In the second run, the pause of the controller's
leader took 3.6 s to be recorded, and its kill 3.5 s; a kill earns no time, and that delay was not explained. A node that
stops for seconds with no warning, as in a full collection, is still failed over, since nothing tells it from a pause. A log
that hangs while its process answers loses its partitions after 4 s instead of 1.3 s.
