# Leaderships go where there is CPU to spare

**Problem.** In the burst on 300 nodes, a restarted node had all its leaderships back within about ten seconds, and never recovered. Its two cores, in percent of one:

| | Idle | Optimizing compiler | Log, sockets and pulls |
|---|---|---|---|
| Warm, before the kill | 73 | 0 to 4 | 35 |
| Cold, mostly following | 43 | 27 | 35 |
| Cold, leading its share | 0 | 4 to 14 | 55 to 77 |

Cold code costs about twice as much, so the node saturated, and then its compiler got too little to mend that. Its views fell behind, and the reads that stood in for them took the rest. Another node
lost half of its cores to its host throughout. Every read waits for every leader, so either kind slows all of them.

The ramp of a half more each second was meant for this. But it was blind, and the check for a strained node went by late heartbeats, which real-time priority had probably made punctual.

| Option | Tried | Result |
|---|---|---|
| A fixed, slower ramp | Reasoned about | The right pace is a minute on these machines and nothing on an idle one. It does not help a starved machine |
| Go by the process's CPU | Ruled out by those runs | It was about half of what the machine spent. The rest was the tunnel, and stolen time |
| Give the compiler priority while it starves | Not built | It takes from the writes when they are shortest of CPU, and could not be measured on a shared machine |
| **Nodes report their machine's load, and the balancer goes by it** | Built | Below |

A node gains only below 80%, and gives up only above 95%. A warm one shows about 72 in the burst, with stolen time counted twice.

Both rules compare two machines. A fixed limit would have kept a restarted node empty for ever in a cluster that is saturated throughout, such as any test on a busy machine.
For the same reason the follower must have had room for 3 s, as long as the leader had none: nodes on one machine read its load at different moments, and would see a difference whenever it fell.

In the simulation, a node to which a leadership costs five times the usual holds 7 to 10 of its 24 and then nothing moves, and it gets the rest once they cost less.

**What it does not mend.** A cluster that is cold throughout has no follower with room. And only leaderships move, so a machine that is too slow even to follow keeps its replicas.
