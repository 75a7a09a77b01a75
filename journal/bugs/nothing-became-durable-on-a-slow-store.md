# Nothing became durable for minutes on a slow store

**Found by** an independent tester (a model), under a load with changes of the nodes.

**How it showed.** With a store that took 2 s (p99 12 s) and throttled 60% of requests, nothing became durable for 170 s. With one that took 1 s, throttled 30% and carried 600 KB/s, nothing did for 80 s. No row was lost.

**Causes.** The first showed again at once on four nodes. The store was never taken for down in that run.

1. One deadline of 30 s covered a whole commit. On that store the look for its files alone can take as long. So the commit was thrown away, and began again with more files and twice the time.
2. A throttled conditional PUT counted as an unknown outcome. Each cost a read and a new look for every file.
3. Throttling shrank the window to 8 requests, however long they took. That is about one success a second.
4. A step waits for its unluckiest request, and each attempt waited seconds for the last one's refusal.
5. When a partition moves, both leaders seal the same rows, and one loses. The new leader hurried all its partitions into that seal, so it lost them all, and the seals that followed.

**Fix.**

1. Each step of the committer has its own time, and only an outage ends it early. The timeout that doubled is gone. The conditional PUT also waits longer where looks are slow.
2. A conditional PUT is repeated while the store answers `SlowDown`. A bare 503 still costs a look, since it may be a gateway's during a failover to a copy.
3. The window's floor is a rate: 8 for each 250 ms that refusals take.
4. While refusals take over a second, tiny urgent requests have up to three copies out.
5. A partition from another leader is sealed in the hurried chain until the catalog has reached its epoch.

**Figures.** Four nodes and the stand-in shared four cores of a busy machine. Twelve partitions, ten of them with rows, took 8,000 rows a second. The store was as in the first case for about 210 s.
A leader was killed after 40 s and came back after 90 s, and one was restarted after 140 s. Each row is one run, and the faults are random, so small differences mean nothing.

| Build | Longest time with no new durable row | Longest for one partition | Rows durable near the slowdown's end |
|---|---|---|---|
| 0.6.0 | 98 s | 115 s | 0.38M of 1.65M |
| Fixes 1 to 3 | 80 s | 95 s | 0.92M of 1.67M |
| Fixes 1 to 4 | 57 s | over 126 s | 0.91M of 1.70M |
| All five. Only in this run was the killed node the committer | 51 s | 157 s | 1.11M of 1.68M |

The first guess was that fixes 1 to 3 would do. Commits then ended, but took 45 to 80 s. With fix 4 they took about 30 s.

The stall of 80 s on the narrow store did not show again on four nodes. There the worst partition waited about 55 s with 0.6.0, and about 60 s with all five fixes. Near the end 5.5M and 6.8M rows were durable.

**What stays open.** The table keeps moving, but not every partition does. One that changes its leader again and again can wait for minutes, as one did in the last run.
By reading, its new leader needs the store before it can seal, its upload is not overlapped, and it hears that its seal has lost only when a commit ends. That was not traced.

**Cost.** A store that throttles and takes over a second to say so gets more requests: up to three copies of small urgent ones, and up to 32 a second from each node where the floor allowed 8 at a time.
A store that is prompt sees only the repeated PUT. After a move, a node makes separate files for the partitions that it has gained, until one is committed.

**Tests.** `TableWriterTest.theCommitterGoesOnWhileTheStoreIsUp`, `StoreClientTest.aConditionalPutIsRepeatedOnlyIfTheStoreItselfAsksForFewerRequests`, `StorePolicyTest.aStoreThatThrottlesSlowlyKeepsTheRateOfTheFloor` and
`attemptsOverlapOnceTheStoreIsSlowToRefuse`, and `SealChainsTest.aPartitionFromAnotherLeaderIsSealedApartUntilTheCatalogHasItsEpoch`. The PUT's longer wait has no test of its own.
