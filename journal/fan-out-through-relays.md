# Every query asks every node, through relays

**Problem.** A batch goes to its producer's partition, so any leader may have any key, and a cut needs every leader. Each of
`halyard`'s 200 reads a second called all nodes twice. 80 one-core machines failed four reads in five.

**What costs.** A profile on five such machines showed where the core went: a packet costs about 100 µs there, kernel and tunnel
included, and a Smile record about as much again while the code is cold. Finding the key costs less than the messages that ask for it.

| Option | Outcome |
|---|---|
| Direct calls | Kept up to 24 nodes. Beyond, a coordinator sends 2N messages for each query, and all pairs of nodes are connected |
| √N groups with four relays each, chosen by the asker; a bundle every 5 ms | Built (db49a6a, replaced in 90f6162), and collapsed on 80 machines. Each relay saw a quarter of the calls, so a bundle rarely held two |
| **One relay for each node, a bundle every 10 ms** | Chosen. A node gets at most 100 bundles a second, whatever the rate of queries |
| The same, on nodes without a log | Chosen where there are such nodes. A relay has 3,000 packets a second, which an ingest node has no room for |
| A third level, or a few large coordinators | Reasoned only. Both batch the first hop too, at the price of a further wait or of special machines |
| One-way messages in both directions | Reasoned only. Each draws a bare TCP acknowledgment, so twice the packets |
| Sharing whole rounds for a cut on the coordinator | Reasoned only. With 300 coordinators no two queries meet there, and a frozen leader would hold up the next round. They do meet at a relay |
| Bloom filters of each node's keys, to skip it | Reasoned only. A filter must be as new as the cut, so fetching it is the call that it would save |
| The cut and the lookup in one trip | Not built. It would save one wait of about 25 ms, but the tail comes from the slowest of all leaders, which either design must hear |

The counts for direct and relayed calls are in [the runs](runs-separate-machines.md#what-reads-cost-a-node).

**A relay that fails** is left after 400 ms. A quicker hedge gains nothing: the tail is in the leaders, and only a leader can give its
part of a cut. The repeat can run a task twice, and two runs may order their rows differently, so pages are asked of a run and not of a task.

**Going direct as a last resort was wrong.** It was meant for dead relays. In the burst on 300 machines the relays were only slow, and the
median machine's sockets rose from 600 to 2,000 within a minute. A slow relay is now used again if no other is quicker.

**Probes fed the overload.** The first version probed each slow link every 50 ms. When all links were slow that was as many messages as
the queries made. A probe now waits for half of the call's patience.

**Calls that I had overlooked.** The load generator asks for the nodes' CPU time each second, and that fetched every metric of every node
directly. With eight generators it connected all 300 nodes to one another, and some machines' tunnels stopped answering. Through the relays,
the median machine's sockets fell from 1,100 to 440, the tunnel's own included.
