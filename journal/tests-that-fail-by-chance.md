# Tests make their premises true, and are not run again until they pass

**Problem.** A release failed CI once, because a query that had to fail succeeded. Its test killed "the only node with the file", but since
[the second warm copy](second-warm-copy.md) another node has one two seconds after a merge. Another test had hung once, and 250 repeats had shown nothing.

| Option | Verdict |
|---|---|
| Let the build repeat a failed test | Not tried. The hang led to a real fault, which a repeat would have hidden |
| Repeat tests on a quiet machine | The 250 repeats |
| Run the suite at the lowest priority on a busy machine, at load averages of 100 to 270 | Found four tests that needed an answer within 0.6 to 30 s, and the checker's overload |
| Delay each fsync at random, through a preloaded library | Found [a voter that refused every new term](voters-and-old-disks.md), once a second voter was also kept behind. At up to 40 ms over the whole suite it found nothing more |
| Read each cluster test for what it assumes | Found the premises below. None of the last three had been seen to fail |
| Compare each class's time with an earlier run | One had gone from 3 to 93 s and still passed: a refusal was being retried until its deadline |

| Premise | Made true by |
|---|---|
| No other node has the file | Waiting for the copy, and deleting it |
| A minute of faults has a successful call of each kind | `check --until`. Some kinds had only one or two |
| Nodes that serve can also vote | Waiting until they say so |
| A stopped node gets its ports back | A range of ports for each test process |

## Few cores

The checker's own clients kept a cluster on two cores from ever answering in time. It stalled before the first fault. In a profile after five minutes, half of a node's
CPU still went to the compilers. On few cores the observers now rest longer, `CheckTest` writes less, and `bin/test` keeps the nodes to the first compiler.

| Two cores of a shared machine, one run each | First recovery | Outcome |
|---|---|---|
| As it was, beside other work | Never | Stalled |
| The first compiler only | 137 s | Passed |
| Longer rests only | 174 s | Stopped by hand |
| Both, and 14 batches a second for 50 | 65 s | Passed |

## Time

Most slow tests wait for leases and timeouts, so test classes run in one process for every ten cores. On a busy machine of 32 cores, the server's tests went from
6.5 minutes in CI to 4.0, and the command's from 6.2 to 4.0.

## The node that answered after it had stopped

`WrongStoreTest` hung again after the change to the voter's gate, so that was not its cause. This time the nodes' health was printed: the third could reach the leader, and had heard nothing from it, neither a
heartbeat nor a log entry. Both travel on one lane, whose thread a node starts when it is first needed.

A node that is refused by its store never needs that lane itself. If the leader first called just as the node was closing, the lane's thread began after the others had been stopped, and nobody stopped it. It kept the
connection, and said for ever that the node had stopped, so the leader never dialled the node's next run. Only nodes that share a process can do that. It was found by reading, and 20 more repeats did not show it.
A closed network now starts no lane.

## What became of the tests that were made lenient

Several tests had been eased for starved machines or for a change of design. Each was read for the mistake that it could now miss.

| Test | What it had lost | Now |
|---|---|---|
| `TripReadsTest` | 140 of 200 reads at once, and 6 of 8 reads by trips | Both figures are back |
| `FanoutTest` | It allows 8 s of silence, so nothing held the real limits of 1 s and 400 ms | `SilenceTest` holds them. It runs the timer's tasks itself, so slowness only adds to a silence. It fails with either limit raised |
| `OwnersTest` | Since a lost owner is replaced, it asked only that some old owner stay | Every owner that runs must stay, and the two be in different zones |
| `LogPartTest` | It repeated a status call on any `UNAVAILABLE` | Only on the refusal for want of a quorum, which a lapsed lease gives |
| The fence in `HttpApiTest` | It took `replicated` for `durable`, since one call waits only 2 s for the store | The fence must become `durable`, and every node then say exactly that |
| The fence in `test_examples.py` | It took any word | One of the two levels. It runs the manual's single call, so it cannot wait |
| `StoreCredentialsTest` | A repeat after a timeout could hide a wrongly signed first request | It judges the first request that arrives |
| `SpreadPlanningTest` | It failed when a starved node took over 5 s and was rightly stood in for | Its nodes wait a minute for each other, so it is always exact: no stand-in, and one read of each manifest |
| `Waiting`, `ScanFixture`, `DerivedLifecycleTest` | Nothing that they assert. The longer times bound waits for a condition, and a fixture's own calls | Unchanged. Something that has become slow can hide in them |
| `OutageReadsTest` | Nothing. Its premise had a race, and was replaced | Unchanged |
| `WrongStoreTest` | The cause of its hangs came from reading | `NetworkTest` holds that cause. The hang itself was never reproduced, and has not come back |
| `CheckTest` | It writes less on under eight cores, and repeats a lookup to get a mirror | Unchanged in that. It now also waits for widened values and second holders, and one rule is stricter |

The changed Java tests, `FanoutTest`, `SpreadPlanningTest` and `WrongStoreTest` then each ran four times on 32 cores at load averages of about 160, `OutageReadsTest` twice
and `CheckTest` three times. None failed.

| Gap in the checker or the simulations | Now |
|---|---|
| No long run of the released code, and none without violations | [Two](checker-and-widening.md#runs-of-040), on five nodes. None on 18 |
| Few `durable` writes, and few `ALTER`s | One in six of a witness's rows is durable, and must outlive each restore. A widener alters its own table throughout |
| It misses "a new leader does not wait for old leases" | Still so. The log's simulation catches it, at seed 25 |
| No hung disk; a write of unknown outcome is excused in any column; a table is given up after a failed statement; calls at an era's end are not compared | Still so |
| The planted vouching bug that was never found changed no outcome, and the bound on a trimmed log is what the trimmer allows | Unchanged, as is what the simulations leave out |
| Python, PostgreSQL blocks, `load` and upgrades are not driven under faults, and the benchmark reads a fixed sample of keys | Still so |

## A hedge that finished too early

`ScanRecoveryTest` once hung, waiting for a node to reach its file so that it could be killed there. The scan had already ended. If that node takes over half a second, a hedge finishes first and cancels it:
a delay of 2 s on the node shows that every time. The hedge now stops at the file too, until the node is dead, and the wait has an end.

## Three tests on a starved machine

`LeastNodeTest`, `BrokenConversationsTest` and `RestoredCutTest` were held to one or two cores of a machine at load averages of about 100, and passed. The last two were then also stopped for
seconds at a time. That showed the first race below. The others come from reading, and were not seen.

| Race | Now |
|---|---|
| DDL is refused if the controller takes 2 s to answer | The three repeat the statements that set their scenes |
| `RestoredCutTest` took a watermark that could be from before the last failover, and tokens whose last rows no replica had named in time | It waits for tokens that stand at their start records. `StartRecordsTest` holds, without a race, that the first token waits for its replicas |
| `LeastNodeTest` waited for stages through a client that gives a node's health 2 s | It asks the node itself |

A process that is stopped for over half of the time, in pauses longer than an election, may still not start or restore its cluster within two minutes. Three such runs failed so, and nothing was changed for that.

## A question asked before the answer was due

CI refused a commit because `SurvivorsTest` got `UNAVAILABLE` for its first query after `discard-logs`. That command answers once the operator's word is taken, and a node gets its lease a moment later. In one restore of eight the
lease came 0.1 s after the answer, and in none did it lapse in the next 12 s. The product claimed nothing, so the fixture now waits until the voters serve.

| Option | Verdict |
|---|---|
| The fixture repeats every refusal that has a retry hint | No. Several tests are there to show that a stopping node or a frozen partition refuses nobody |
| It repeats a request that a node without a lease refused | No. A lease that lapses in a healthy cluster is a bug, which any test should show |
| It repeats a request that had no effect because the controller was slow to confirm a name | Yes. The clients now [do so too](bugs/a-definition-that-was-never-proposed-had-no-outcome.md) |

Two tests of held uploads could fail in two ways: a lone file is rewritten after 3 s, and [a late answer condemned its seal](bugs/a-seal-was-condemned-when-its-node-answered-late.md).
Two of `OldCopyTest` still need a node to answer one question within the product's 2 s.

## A pause that had not begun

On an overloaded machine, `ProducerTest` once got an answer from a fake node that it had just paused. The pause was a task queued on the node's thread, which may serve its sockets first.
`FakeCluster.pause` now returns only once that task holds the thread. The cause is from reading, and the failure was not repeated.

## New tests of the controller

A review of new tests found these before CI did. Each still fails without its fix.

| Cause | Mended by |
|---|---|
| `IdentityTest` held the store down for a lease's time, on another cluster's record. A leader that is elected meanwhile has seen no record, and serves. A stop of 4 s showed it | The scene starts again if the voters' terms have changed |
| `VoterDiskTest` copied the disks of running voters one after another, so a file could be renamed, or an entry committed, in between. This is from reading | The sockets close first, and a copy that loses a file is made again |
| `WrongStoreTest` gave the leader a wrong store, which it finds within seconds. If an election comes first, it never looks. This is from reading | The next leader is then given it |
| `IdentityTest` sent a successor's registration once, and an election loses it. This is from reading | It is repeated, as a real node's is |
| `StoreProofTest` could take a copy's voters away before the third had its proof, which then never gave way. This is from reading | It waits until all three vote |
| `WrongStoreTest` allowed three such elections, and stops of 3.5 s every few seconds failed it | It tries for two minutes |
| That scene of `IdentityTest`, now in `ClusterRecordTest`, needed one term of 10 s. Those stops left none, so it judged a scene with an election after two minutes | The finding is now [in the controller's log](bugs/old-nodes-acknowledge-after-a-restore.md). The test waits for that, and then holds through any elections |

`NodeIdTest`'s two tests of a revoked key still fail under those stops. Each new leader starts the wait of 11 s again, and they allow 30 s.

## A failure that only looked like load

At load averages over 100, `ClusterRecordTest`'s leader on a slow store never served. The first guess was repeated elections. But seven runs of seven failed, and the one whose log was read had one election.
A thread dump showed the cause. The fixture delayed every call on the store by 5 s, and each read of the record had begun to call `locationOf` too, which sends nothing. So one read took a whole lease.
The fixture now delays only calls that have a deadline, and the test is unchanged. Without [the fix that it guards](bugs/leader-without-a-lease-waited-on-a-slow-store.md), its scene still never serves.

`UpkeepTest`'s held upload was no longer condemned. A seal is now [announced](store-path.md) as its upload starts, so the commit found the file and took it. The tests of held uploads now hold a second attempt, which is never announced.
Two more hold an announced upload: one that its commit finds, and one that it misses.

## A stall that only looked like a view's

`check --tight --producers 1500 --rate 1500 --set node.memory=2GiB` stalled on eight busy cores, waiting for a view's read. The logs were full of views that took rows from files, so the first guess was a view that never catches up.
But its gaps kept moving with the newest rows, which `--tight` pushes out of the hot tier at once. And every kind of read of that table missed the checker's 3 s. The cores had no idle time.

| One run each, with pauses, on a shared machine at load averages of 20 to 250 | Median read of the view | Of the table | Median lookup | First recovery |
|---|---|---|---|---|
| 0.4.0 with its own checker, 8 cores | 2.6 s | 2.5 s | 0.6 s | 65 s |
| 7ead77cc, 8 cores | Timed out | Timed out | 1.2 s | Stalled |
| With the new log rounds and seals, 8 cores | Timed out | Timed out | 3.1 s | Stalled |
| The same, 32 cores | 90 ms | 237 ms | 56 ms | 7 s, and no violation |

So that load is too much for those cores, and nothing was changed. The other work on the machine differed, so the first three rows do not rank the builds. [Later runs](reads-on-saturated-cores.md) do.

## A marker that was gone too soon

In one of two full runs, `ErasureTest` found no marker on the node that it had stopped, and the class's later tests then failed for want of that node. The test before it starts an ERASE and does not wait for it.
That scrubs each node's whole log, with the next test's durable rows, and only two of three nodes cache a new file. A trial confirmed it: after an ERASE of another table, no file of the third node had a durable row's marker.
The product was right. Each test now waits for its own ERASEs, and they run in any order, with the same assertions.

## An expelled voter with the longest log

`VoterDiskTest.aVoterThatTheLogHasAlreadyExpelledIsTakenBack` failed once on a busy machine, waiting for another voter's log to catch up. It stops all voters at once, and then rewrites their logs to expel one.
By reading, that one can have had an entry that the others lacked, which they then wait for. A voter that really was expelled gets no entries. The test now stops it first and commits a change, with the same assertions.

## Another test's upkeep took the controller's turn

CI refused a commit because an ERASE in `EraseHoldsTest` said `not_written`, where its scene needs one that the controller has begun when the store goes down.

The first guess was a node that still took the store for down after the test before. Classes that share a cluster now wait for that to end, with `healStore`. But the test failed again in the next run, and had taken 121 s:
the ERASE had started over, and waited for the store. So its change had never begun. The controller makes one at a time, and the log showed the table of the test before still making its own for an ERASE, which the scene's slow store prolongs.
Each test now drops its table. No assertion changed.

## A wait that only a passing moment could satisfy

`MovedSearchTest` waited for five searches with neither a scan nor a batch, and once gave up. Twelve traced runs showed why. Searches leave the batches for at most half a second after a move, and are then batched again for good, without a scan.
So the test passed only if it caught that moment. It now allows batches, and counts on all three nodes each way of going through notes without a piece. A second reader (a model) found that one of those, `HotTail`, had no metric, and so it got one. It still does not fail without the change that it came with.

Two more were wrong about their premises. `TableMaintenanceTest` waited for one file on a table whose day could be sorted first, and now uses a table without a key. Two tests of `CreateTableAsTest` used one table's name.

## A stand-in that no scan reached

A whole CI beside a load of over 100 failed two tests. One had found [a real bug](bugs/the-scrubber-took-a-renamed-segment-for-clean.md).

The other, in `StoredPositionsTest`, gives an ERASE an old version of its table by standing in for `Catalog.pin`. Since edits can add rows, scans call `pinFor`, which the stand-in passed on to the real catalog. So the test still passed, but only while its ERASE
came before retention's rewrite. It now stands in for both calls, and first waits for the rewrite, so that the row can come only from the stand-in. Its assertion is unchanged.
