# A deposed leader gave a stale `next_sequence`

**Found by** an independent tester (a model), once, in a record of requests: `FENCED` with sequence 375 after 382 had been acknowledged.

**Cause.** Of the conflicts only a gap needed the leader's lease. The others are true for good, but they all carry `next_sequence`, which the manual tells callers to go on from.

**Fix.** Every conflict needs the lease, and so does the status of a durable batch, which carries it too. A leader without one says `UNAVAILABLE`, and the write goes to its successor.

**Cost.** None beyond that retry.

**Test.** `HoldersTest.aDeposedLeaderNamesNoNextSequence`.
