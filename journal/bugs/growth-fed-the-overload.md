# Growth fed the overload

**Found by** the release's runs on 300 nodes, and an independent tester (a model), who showed it on 15.

**How it showed.** A ring that grew under a surge took about half the rows of one that stood still, with acks of 50 s. On 300 nodes it grew three times in a minute.

**Cause.** A growth moved every partition whose window had changed, most of them without rows. Those moves and the newcomers' cold code filled the ring, which was the reason for the next growth.
Full nodes that answered late were also taken for slow, and their failovers filled the next. A node that was pinned to some cores reported the load of all.

**Fix.** All moves but repairs share [one budget](../a-budget-for-moves.md), which also has the wrong guesses and the numbers. A role grows again only once the last growth's cost has passed. A full ring finds nobody slow for its load.

**Cost.** Light partitions are evened over minutes while there is a load. No format or message changed.

**Test.** `MovesUnderLoadTest`, two tests of readers and shards beside a full ring in `RolesByLoadTest`, and `MachineLoadTest`.
