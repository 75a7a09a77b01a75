# Checking the guarantees from outside

## The problem

The simulation shows that the protocol is right against models of its surroundings. It cannot show that real processes, with
their HTTP routes, SQL engine, caches, native library and start-up order, keep the promises. That needs a checker that shares
no code with them. Its rules were written from the promises and the HTTP interface, without reading the log, controller,
lake, query or server.

## Choices

**What reads are compared with.** These were reasoned about, and only the last was built.

| Option | Why not |
|---|---|
| A general linearizability search | Positions already give the order, so there is nothing to search for |
| Every query returns its rows | An hour's history would be hundreds of gigabytes |
| One listing at the end | After a restore, rows that were rightly read are rightly gone, so most reads could not be judged |
| A listing that follows the table as it grows, and three numbers a partition for each query | Chosen |

A batch's rows follow from its ID, so the history holds none. A query returns a count, the last position and a sum weighted by
position. The listing, called the ledger, is not trusted: it is held against what was sent and acknowledged. A loss of all disks
starts a new era with a new ledger, and no call spans one. About 0.6% of calls fall too near an era's end to be compared.

Judging is separate from running, and reads the file twice, an era apart. 48 minutes of history (1.2M calls, 109 MB gzipped)
were judged in a 512 MB heap. Since it accepts an unfinished file, a long run can be judged while it goes on.

**A batch that is given up is never sent again.** Its sequence goes to a batch with other rows. Otherwise a late attempt that got
past a fence would look just like the proper resend, and `not_written` could not be checked at all.

**Other interfaces.** They record the same events as HTTP, so the same rules judge them. The Java client hides its resends, so one of its calls stands for many
requests, and opening a producer again stands for a status call. An Iceberg snapshot is a read that must be a prefix of each partition, include all that was called
durable, and survive the next loss of all disks. Retention would have made the ledger depend on wall clocks, so it has a table of its own with one row for each number.

**Network cuts.** TCP proxies on loopback cannot tell which node is calling, and they acknowledge packets that a cut would lose.
A namespace for each node needs addresses beyond loopback, and so keys and TLS. Instead the whole run moves into one namespace,
each node gets a group ID, and nftables marks connections by it. Matching on cgroups was tried first, and failed on its path.
Clients are never cut, since a leader that is alone and still answers is the case that matters.

## Does it find anything?

Six of the simulation's planted bugs were compiled into the log and given 75 s of kills, pauses and cuts each, with one seed.

| Planted bug | Caught by |
|---|---|
| A status call does not fence | `StatusFinal` 119 times, `ErrorsProper` |
| A lost token passes | `TokensHonoured` 5 times, `ErrorsProper` |
| A watermark without a lease | `WatermarksRise` 1,221 times, `ReadsFresh` |
| A commit without a quorum | `LevelsKept` 6 times, and three more rules |
| A duplicate is acknowledged early | `LevelsKept` twice, and two more rules |
| A new leader does not wait for old leases | **Not caught.** The likely reason is that a real failover takes longer than a lease |

## What it found

No run of the checker lost, doubled or misread a row, moved a watermark back, or reversed a final answer. All that it found lay outside the
simulated core.

| Finding | State |
|---|---|
| One flipped bit in `node.id` made a node take its folder for another's. Restarted voters then waited for it | Fixed: a checksum |
| The unpacked DuckDB library was trusted by its size, so damage crashed the node at every start | Fixed: a checksum |
| A query that reached a node during its planned stop got `INTERNAL` | Fixed |
| A node that was cut off denied a table whose `CREATE` had returned, and let `DROP TABLE IF EXISTS` succeed without effect | Fixed. It showed in the planted-bug runs, where it had nothing to do with the plant |
| A request in the instant that a node finished starting got `NOT_FOUND`, once in a million calls | Fixed |
| A flipped bit turned the 15 in `log/incarnation` into 35. The node then waited for an operator, which ended the hour's run at 56 minutes | Fixed: a checksum |
| Seven seconds after all nodes restarted, one stopped answering on every port and logging, all at once, until it was killed 87 s later. The others failed over | Fixed: see below |
| With a 64 MiB file cache, nearly all queries timed out for two minutes after a disk was emptied | Fixed: see below |
| A query that began in a store outage fell back on an older version, which nothing pins. The store came back, a file of that version was gone, and the query failed with `NOT_FOUND` | Fixed: a missing file is a passing failure, and the scan goes on at a newer version. It took a grace of 1 s to show |
| A query that named no cut got `CUT_EXPIRED` when retention moved the floor while it ran. With a long retention that is any scan across midnight | Fixed: it gets `UNAVAILABLE`, which the clients retry |
| A cut from just after an `ALTER TABLE` got `INVALID_TOKEN` on a node that had not heard of the change | Fixed: the node asks the controller first |
| A node that had missed an `ALTER TABLE` read a dropped column, or denied an added one | Fixed: a cut takes the newest schema that any of its leaders knows |
| A refusal over PostgreSQL's protocol had no retry hint unless its cause gave one. HTTP had a default of its own | Fixed. It showed in the first run through that port |

### The frozen node

It happened once, with no thread dump, and about 80 more restarts of all nodes, most on an overloaded machine, did not bring it back. So we
had to guess. All ports fell silent in the same instant and the controller's lead was lost, so platform threads had stopped too, and not just
the virtual ones that answer HTTP. That was six seconds after the first requests, when a node loads most of its classes.

| Guess | Verdict |
|---|---|
| A native call that holds off a safepoint | No call into DuckDB is marked critical, so none can |
| Two classes whose initializers need each other | A search of the bytecode of all modules found one pair, which only the starting thread uses |
| All carriers of virtual threads stuck in class loading | Reproduced outside Tidewater, with the same signs |

A virtual thread that blocks while the JVM loads a class for it keeps its carrier. One that calls a class loader itself, as service loaders do, can hold
a loader's lock and give its carrier up. Once all carriers wait for that lock, its owner never runs again, and every platform thread that needs the class
joins them. That node had three carriers. A program with 35 virtual and 5 platform threads that loaded Lucene's classes in both ways, on three carriers and two cores,
froze completely in 6 runs of 6. With `SpareCarriers` it finished in 6 of 6. A first try, on twelve cores and with less contention, never froze, which fits how rare the stall was.

After the fix was written, an hour's run of the old code froze a node again, six seconds after its start, and this time there was a dump. All three carriers waited
in the class loader for one jar's lock. A platform thread held that and waited for the lock of the JDK's `Cleaner`, which no running thread owned: it can only have been
due to a virtual thread without a carrier. The thread for native connections was stuck behind them, by way of a view's lock. So the guess was right, but for the
lock: any that the class loader shares with ordinary code will do.

`SpareCarriers` starts a virtual thread ten times a second. If that does not run, and the carriers use next to no CPU, it doubles their number until it does. These were only reasoned about:

| Option | Why not |
|---|---|
| Always many carriers | It makes the freeze rarer and not impossible, and under load they would take CPU from the log |
| Load all classes at the start | It slows every start, and leaves initializers and native calls, which hold a carrier in the same way |
| Platform threads for requests | Thousands of waiting writes would each hold one |

### The small cache

We had blamed the overloaded machine, wrongly. Views and indexes keep their saved pieces open for five minutes after a read, up to `view.open_bytes`, which is 3 GiB. An open piece
is leased, and so cannot be evicted. Pieces that another node had merged away were never read again, but stayed open. In a cache below 3 GiB they took all
the room, and each fetch then waited two seconds and failed. The emptied disk had nothing to do with it. With a 32 MiB cache the old code stalled again after five minutes.
Idle pieces now hold at most half of the cache, and a cache that is out of room asks for them back. The same run then went its ten minutes without a stall, while sharing 8 cores with two other clusters.

### A disk that hangs

Nothing watched for an fsync that never returns. Such a leader answers pings and commits on its two followers, until its log runs out of files. It now reports itself
impaired after three seconds. To test it, each node's folder was a file system on a loop device whose image lay on another one. Freezing the outer one hangs fsync, and freezing the inner one
hangs writes. Each of three nodes was frozen in each way for 14 s under the checker's load.

| What hangs | Its partitions had moved within | If it also led the controller |
|---|---|---|
| fsync | 5 s, with writes going on meanwhile | 7 s |
| Every write | 4 s | 8 and 10 s, since the controller steps down only when a change has failed to commit |

The figures come from a poll every two seconds, on a machine of 8 cores. No rule about rows was broken. The checker has no such fault, since it would need mounts.

### The checker's own mistakes

It was wrong four times. It waited for one node's health without noticing that another had exited. It asked three
nodes for a drain, which needs four, and called the refusal a stall. When interrupted, it killed the nodes and then restarted them. At the end of one run it took its own interrupt of Iceberg's planner for a crash, and gave no verdict.

## Runs

All ran on one 32-core machine that was shared and overloaded throughout, so their timings mean nothing. "Tight" is a 4 MiB
hot tier, sealing every second, merges of three files and a one-second grace for collection.

| Seed | Faults | Nodes, settings | Seconds | Calls | Violations |
|---|---|---|---|---|---|
| 2 | all | 3 | 221 | 99,016 | 0 |
| 3 | all | 3, tight | 238 | 89,476 | `node.id`, and the 202 writes that its stall left unsettled |
| 3 | all, after that fix | 3, tight | 424 | 255,989 | 1: the library |
| 4 | 17 kills, 10,000 producers | 3 | 332 | 638,635 | 0 |
| 14 | 9 kills, 10,000 producers | 3 | 375 | 523,875 | 0 |
| 5 | all | 5, tight | 443 | 261,782 | 0 |
| 6 | restart, drain | 4 | 264 | 156,759 | 1: `INTERNAL`. After the fix, 0 |
| 7 | all | 3 | 264 | 87,368 | 1: the checker's drain |
| 8 | disks, store, pause, one-way cuts | 3, tight, small cache | 565 | 262,976 | 1: the slow queries |
| 9 | 24 kills of all nodes | 3 | 471 | 336,263 | 0 |
| 21 | kills, pauses, cuts, after the fix for names | 3 | 196 | 41,364 | 0 |
| 100 | all, stopped early | 3 | 1,065 | 463,009 | 3: the library. 2 more were the checker's own stop |
| 100 | all, 14 losses of all disks among them | 3 | 3,366 | 1,324,911 | 188: the frozen node, `NOT_FOUND`, 2 `INTERNAL`, and 2 stalls on the incarnation with the 182 writes that they left unsettled |
| 8 | as above, on later code and at about half the machine load | 3, tight, small cache | 562 | 228,179 | 0, which does not explain the first result |
| 30 | all | 4, tight | 377 | 147,164 | 0 |
| 31 | all | 3 | 234 | 101,632 | 0 |

The later runs each had a machine of 8 cores, unless they say otherwise. From the third on they use every interface.

| Seed | Faults | Nodes, settings | Seconds | Calls | Violations |
|---|---|---|---|---|---|
| 100 | all, on release 0.1.0 | 3 | 3,627 | 1,531,285 | 1: the frozen node |
| 8 | store, pause, empty disks, beside two other clusters | 3, tight, 32 MiB of cache | 639 | 252,848 | 1: `NOT_FOUND` |
| 1 | all | 4 | 325 | 153,552 | 35: the missing hint |
| 2 | all | 6 with 5 voters, tight | 533 | 147,496 | 2: `CUT_EXPIRED` |
| any | 16 kills, 10,000 producers | 3 | 279 | 338,214 | 1: `CUT_EXPIRED` |
| 3 | all | 4, tight | 505 | 228,310 | 6: `CUT_EXPIRED` |
| 11 | all | 3 | 624 | 283,233 | 3: `INVALID_TOKEN` |
| 12 | all | 4, tight | 570 | 258,115 | 1: `INVALID_TOKEN` |
| 5 | disks, kills, cuts | 3 | 939 | 285,098 | 0 |
| 6 | all | 3 | 1,106 | 504,794 | 1: a column that had been added was not known |
| 13 | all | 6 with 5 voters, tight | 706 | 215,578 | 0 |
| 7 | 12 kills, 10,000 producers | 3 | 242 | 287,525 | 0 |

These were the last four runs of 0.2.0:

| Options | Commit | Seed | Seconds | Faults | Calls | Violations |
|---|---|---|---|---|---|---|
| `--seconds 3600 --nodes 4` | `1c3cd91` | 788528 | 3,661 | 311 | 1,629,997 | 0 |
| `--seconds 720 --nodes 4` | `7cb52f6` | 163581 | 767 | 44 | 305,157 | 0 |
| `--seconds 600 --nodes 6 --voters 5 --tight` | `1c3cd91` | 981218 | 673 | 24 | 225,151 | 0 |
| `--seconds 480 --nodes 26 --partitions 32 --producers 100 --rate 60 --set node.memory=1536MiB` | `90d2439` | 182306 | 588 | 20 | 141,870 | 0 |

The hour ran before the last fixes, and the row below it after them. The six-node run's verdict comes from `--judge`, since the checker failed
while it closed its own clients. The 26 nodes had ten cores among them, so they ran without the optimizing compiler.

## The other clients

Throwaway Python scripts, which are not in the repository, drove what the checker leaves out. Each recorded what its clients sent and got, and held that against a
listing of the table. The faults were kills of one or all nodes, planned stops, pauses, empty disks and store faults, but no network cuts. All ran on the shared machine.

| Run | Load | Result |
|---|---|---|
| Two of about nine minutes with `--secure` and 28 faults in all. Each had a store outage of three minutes, with a kill and then a kill of all nodes in it. The second sent reads through relays, and made sorted copies of its backlog | 32,751 Python batches and 50 calls of `settle`; 5,786 PostgreSQL commits, 589 more with `40003`, and 1,437 rollbacks; 21 files, with `load` killed 38 times in mid-file; 38,127 events of the watermark stream; pyiceberg, `sql` and `wait`; keys made and revoked; columns altered under writes | No row lost, doubled or torn, and no watermark went back. 483 of 4,457 reads of tables, views and indexes were recomputed with pandas at their cuts, and all were right. Two findings, below |
| Two upgrades from 0.1.0, killed with the store down and a backlog. In the second the store stayed down while the new release started | The same, through the Java and Python clients of 0.1.0, which ran on across the change. Then all disks were emptied | All right, cuts from before the upgrade too |
| 12 kills or pauses while results of up to 1.6M rows were being read | Scans, views and searches, over HTTP, PostgreSQL cursors and `sql` | 20 were exact. The 4 whose own node died ended in an error |
| 6,026 random statements over the ends of each type's range, with writes and 8 kills | Each ran as written, and again behind a window function that leaves all the work to DuckDB | No difference |

### A node that has missed DDL

DDL does not wait for a node that is down. One write in those runs got `INVALID_ROW` for a column that had been widened, in the instant that a paused node woke. The checker had
missed it because its altered columns hold no values. To see how far it went, we paused a node, ran ten DDL statements, queued twelve requests in its sockets and woke it.
In each of four rounds, some were served from the old picture. Besides false errors, it acknowledged rows into a table that had been renamed away, and read that table and a dropped view.
A test then showed a value going to a dropped column whose name had been used again. Unlike the rest of this page's findings, these misplaced acknowledged data.

| Option | Verdict |
|---|---|
| Ask the controller for every request | Only reasoned about. Writes must not need it |
| Hold requests whenever the controller has been silent | Only reasoned about. It covers cuts too, but every failover of the controller would stall all writes |
| Hold requests after the process has stood still for 750 ms, until the controller answers or a second passes | Chosen. All 72 requests of six rounds were then right |
| A forwarded write names the table and schema version that it was read under, and the leader refuses it if a name has changed its meaning | Chosen too, since a node that is cut off notices no pause. It also refuses values rounded to a `REAL` that has become a `DOUBLE`, and lets any other change pass |

The other finding was the same window for keys: a key made during the pause got `UNAUTHENTICATED`, on which clients give up. It now gets `UNAVAILABLE`. A key revoked
during the pause still passed, in 24 tries of 24 that were queued there. Closing that would refuse every client after each long stall, and would not help on a node that is cut off.

### Are the tests strict?

Four bugs were planted in how a read of pieces goes on after a node's death. `DerivedLifecycleTest` missed one, which read the dead node's whole share again, because the node
always died inside its first piece. It now dies inside its second, and all four are caught. `DerivedFaultsTest` caught a planted search that ignored the cut.

## Independent checks of the feature level and the faster write path

An independent tester (a model) read the changes to the log, seals, commits and backlog copies, and ran these on a shared machine with a load of about 120 on 32 cores. No node warmed up.
The later build had [a real level 6](feature-level.md#trying-a-real-later-build). Under the Java load, 24 producers at all three levels each read back their count and sum after every batch.

| Run | Calls | Result |
|---|---|---|
| `check --tight`, 5 nodes, seed 7101, 300 s. Recoveries were slow, so it drew only 5 kinds of fault | 197,407 | No violation |
| 9 nodes to the later build and back as the manual says, under the Java load | 51,126 | None failed or was wrong. The slowest took 1.9 s |
| `check --faults rolling-upgrade`, 9 nodes, seed 7102 | 64,440 | It stalled before any fault. Views advanced at 70 to 80% of the write rate, and their steps were waiting for the engine, which has a low priority |
| The same at a fifth of the load, which took all 9 to the later build | 70,849 | 158 violations, all the checker's mistake: it did not recognise the restarting node, and blamed that node's own refusals. With the name corrected, the same history has none |
| A raise during a store outage, with the controller's leader killed, under the Java load. Then the earlier build on its own, an empty and an old folder, in a restore and on a backup | 63,934 | None failed or was wrong, and the earlier build was always refused |
| A restore by the later build, a return to the earlier one, and a raise whose leader dies | | The restore kept level 5, and the raise was finished |
| A raise during an outage, and then all nodes on the earlier build | | [Every voter set its log aside](feature-level.md#trying-a-real-later-build) |
| Backlog copies after all nodes were killed, with flipped bits, and left over in a restore | | Every answer right |
| Backlog copies put into older snapshots of all three disks, during an outage | | Wrong rows. The controller had gone back too, so positions were given again in the same history, and a copy is not compared with the log's bytes. That is beyond the faults that are promised, and is left |
| The raise during an outage and the return of all nodes, after the fix | | The earlier build did not start, and the later one finished the raise |
| 18 `durable` writers, with one node's uploads delayed or cut, and each node paused and killed. Then all disks were lost | 2,836 | Every row was there once |
| `check --faults rolling-upgrade` after its fix, at a fifth of the load: 9 nodes to the later build and back, twice | 139,233 | No violation |
| `check --tight`, 5 nodes, `cc6be558`, seed 7104, 337 s, 10 kinds of fault | 260,691 | No violation |
| An earlier tester's own recorder, 5 nodes, `cc6be558`, seed 19491, 10 minutes, 83 faults of 20 kinds | 270,522, and 91,262 by rival producers | Its verdict was "broken", for two reads whose cut lay before their `since`. Both gave their own `at`, with position 0 where `since` had the partition's first start record. No row lies between those, and their rows were right. No other rule was broken |
