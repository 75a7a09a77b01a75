# News goes direct within a budget, and through other nodes beyond it

**Problem.** Every node learns every member and every assignment, so the state grows with the cluster, and the leader's
bytes grew with its square. In the simulation it sent 90 MB to form 1,000 nodes, and 170 MB for three tables.

**Options.**

| Option | Tried | Result |
|---|---|---|
| Send each node only its own partitions | Reasoned about | Any node answers routes and coordinates queries, so it needs every leader and address anyway |
| Deflate the changes | Built | A member costs 19 bytes instead of 90, and tables half. Still a square |
| A fixed tree for all syncs | Reasoned about | The sync is also the probe. A dead relay would silence its subtree just when news matters most, and a lost zone takes a third of the relays |
| Gossip | Reasoned about | The leader would not know when a new table has reached everyone, and each failover would take several rounds |
| Keep the direct sync, and let it name a source for large news | Built | Below |

The leader knows each node's version from its answers, so it needs no tree of its own making: whoever got a version first
serves the next four. Small news and the first 2 MiB stay direct, because a relay costs a new connection and an ordinary
failover should not wait for that.

A second square hid in the flag that says whether a node is caught up. It flickers under load, and each flicker was a change
for every node, so the controller's work grew with traffic. The planner now reads it from the reports, and it is published
rarely. A first period of 10 s at 1,000 nodes failed the test that an idle cluster makes no changes, and is now capped at 3 s.

A third was in the clients. Each route listed every node, and the client compared each address with all that it knew, 25
times a second during a failover. Routes now have versions, and "no news" is a few bytes. That one was found by reading,
and is not measured.

**Measured.** The tables are in [the controller's runs](runs-controller.md). At 1,000 simulated nodes the
leader's bytes fell from 90 to 2.8 MB for forming and from 170 to 4.8 MB for the tables, reports included, and no other node
served more than 0.4 MB. Real clusters of up to 201 may never have passed the budget, so these
figures are simulated only.

**What is left.** Each change still costs one message for each node, and changes are spaced so that this stays below 8,000
a second. Voters that also hold data are best avoided at these sizes.
