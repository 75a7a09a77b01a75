# A node serves clients only under a lease on its definitions

**Problem.** DDL returned once every *running* node had heard of it, and a node that the controller took for down went on
serving. With two of five nodes cut off, rows went to the wrong table and column, and to a dropped table. One cut link was
enough for a query to pass over its token, and for a revoked key to work without end. Each earlier repair had covered one
path: a detector of pauses, names in forwarded writes, a question to the controller before blaming a row.

**Options.**

| Option | Tried | Result |
|---|---|---|
| Ask the controller on every request | Reasoned about | A Raft commit for each read, and no service without a quorum |
| Check names at the partition's leader | In 0.2.0 | The leader can be cut off too, and keys and views never reach it |
| Each node renews by a request of its own | Reasoned about | 500 more calls a second at 1,000 nodes, and in a small cluster a commit for each |
| Ask in the heartbeat's answer, and grant in the next heartbeat | Built | No new message, and one empty commit every 2 s at any size |
| Renew only through the controller | Reasoned about | Losing its quorum would stop healthy partitions after 10 s. So the store's record renews too |

In the simulation, ten idle seconds at 1,000 nodes still take 20,000 messages. The bytes that `CostTest` counts, which include
reports but not grants, went from 104 to 134 kB a second.

**What the store costs.** The controller cannot see the leases that the store grants. So a change waits 11 s whenever a member
is silent, however long it has been. Only `CREATE TABLE` is spared, since a node asks the controller about a name that it does
not know. New keys, columns and views wait too: otherwise a node with a good lease would deny them with an error that blames the client.

**The wait starts at the commit, not at the write to the store.** Between the two the controller still renews leases on the old definitions.

**The asking node waits, not the leader.** The leader recognizes a repeated request only among the last 128 edits, and in
11 s there can be more. So the state carries the oldest unsettled version, and the node watches that.

**A lease alone does not protect tokens.** While a rename is still waiting, or after it has timed out, another statement could
give the name to a second table. A node with a good lease would then read the first table, with a token of the second. So an
edit that can give a name starts only when all earlier changes have settled. Drops and revocations never queue. With a member
down, `ALTER`s therefore run one in 11 s.

**What the simulation found.** Nothing in the product, and two faults in itself. Its first rule compared versions, and blamed a node
that had the right definitions at an old version, as after a key is made and revoked; it now compares definitions. And it could depose the
first leader before the cluster was founded. Of eight planted bugs it missed one, a lease that counts before the node has the grant's
state, because news always came with the grant. Nodes now sometimes get heartbeats but no news, as when a relay fails.
