# A `LIMIT` on a view ended its node

**Found by** an independent tester (a model), on budgets.

**How it showed.** `SELECT n FROM by_note LIMIT 99999`, on a view grouped by texts of 2,000 characters, ran the node out of heap. So did 32 readers at once with ordinary keys. `LIMIT 100000` worked.

**Cause.** For a `LIMIT` without an order, the coordinator keeps the first keys and sends them to every node. They were bounded by count, and not in bytes.

**Fix.** Once the keys take 4 MiB of heap, it gives them up and reads the whole view, as for a larger `LIMIT`.

**Cost.** A `LIMIT` of some tens of thousands, or of 1,000 such texts, reads the whole view. A second tester measured that: on 8 million groups `LIMIT 30000` took 25 s in place of 0.8 s.

**Test.** `FirstGroupsTest` fails without the fix.
