# A node that its peers find slow loses its duties

**Problem.** One node of five that ran for 10 ms in every 100 took the p99 of writes and lookups from tens of milliseconds to seconds. Killing it was better. It answered heartbeats within the timeout, and the
balancer went by the machine's CPU, which shows neither a quota nor a pausing process.

| Signal | Tried | Verdict |
|---|---|---|
| The node's own measure of its pauses | Reasoned | It misses a bad network |
| The times of the controller's syncs | Reasoned | One observer cannot tell its own trouble from a node's, and cannot judge itself. Syncs also have a thread with priority |
| The times of real reads, by peer | Reasoned | A node with a hot partition would look slow, and the partition would be chased round the cluster. A relieved node has no reads by which to recover |
| **Probes from three neighbours, answered by the thread of clients' sockets** | Built | Below |

Healthy nodes answered in 0.4 to 0.9 ms on a busy machine, and the starved one in 33 to 128, so the limit of 16 ms has room on both sides. The figure is the upper third's, since a node that is frozen half of the time has a good median.

`bench/scenes slow`, on eight cores that five nodes, the load and other work shared. These are single runs, and every answer was right.

| p99 in ms, from 15 s to 45 s | Writes | Lookups |
|---|---|---|
| Nobody is found slow, two runs | 7,012; 1,303 | 5,833; 1,163 |
| Found slow after about 5 s | 12 | 16 |
| Healthy, in that run | 11 | 15 |

**A wrong guess.** The first row was meant to be the fix. I blamed the probes' timeout of 1 s, and raised it. In fact no node served the probe: the simulation feeds the controller its figures, so it passed. A test on whole nodes now waits for a real measurement.

**Flapping.** A node under a quota may be prompt as soon as it has no work. So it must be prompt for 15 s, and twice as long after each relapse. In the simulation such a node is tried five times in eight minutes.

At first it also had to stay below half of the limit. A node that is 10 ms from the others then never came back from one slow spell. The doubling alone bounds the flapping, so both ways now have one limit.

## Left

- A node whose socket thread is prompt while its workers starve is not found. Real-time priority beside busy loops may do that; it was not run.
- A node that stays over 16 ms further from the others than they are from each other counts as slow, unless over a fifth of the nodes are that far.
- A slow node keeps the controller's lead, and its replicas.
