# Replica sets are windows on a stored ring

**Problem.** The log keeps a stream and pings for each replica peer, so peers must be few at any size. Replicas must
span zones, and one node's arrival or loss must not move the rest of the cluster.

**Options.** Only the last was built; the others were reasoned about.

| Option | Why not |
|---|---|
| The least loaded three nodes for each partition | With 2,000 partitions on 24 nodes, every node is a peer of every other |
| A ring by hash of the ID, skipping equal zones | Runs of one zone make the next node follow for all of them |
| A ring computed from the member list, zones interleaved | Removing one node shifts its whole zone against the others, which changes many windows |
| The same ring, stored and edited in place | Chosen |

One balancer moves partitions toward their windows, so re-replication, draining, growth and handing leaderships back are
the same code. It keeps no plan between rounds, and a new leader just carries on.

**Simulated**, with three zones and tables of 2,000, 256 and 16 partitions:

| | 10 nodes | 100 | 1,000 |
|---|---|---|---|
| Most replica peers of any node, when created | 5 | 5 | 5 |
| The same after one node is replaced | 7 | 6 | 6 |
| Changes for that replacement | 33 | 12 | 6 |

Growing from 12 to 24 nodes was even after about 10 s, with logs that catch up at once. Real logs will take longer.

**The price.** A dead node's leaderships fall on its two successors until it returns or is replaced.

**Uneven replicas.** After growing from 12 to 24, nodes held 20 to 40 replicas. Each new node went "as far as can be from
others of its zone", which breaks the strict turns of the zones, and a node that follows a run of other zones sits in many
windows. Rearranging the whole ring would mend that but move nearly everything, and was not tried. Two small rules were built
together instead: a new node fills a lap that lacks its zone, and windows pass seats on within a zone where turns are still
broken, as after a removal. In the simulation 24 nodes now hold exactly 30 each in any order of arrival, and 33 to 36 after
three leave. On real nodes, the eleven that were listed held 30 or 31.

**Measured load.** Shares by count leave a few very heavy producers wherever their hashes fall. Giving homes by weight
instead would have made every placement depend on noisy figures, and a new leader would have none. So counts stay the rule,
and load only *trades* two partitions between neighbouring windows, which the rule accepts as it stands. In the simulation,
six partitions of 100,000 rows a second on one node end with at most two on any node, at 3, 6 and 24 nodes, and then nothing
moves. It stops at a difference of one heavy partition between neighbours, so a long ring can keep a gentle slope.
