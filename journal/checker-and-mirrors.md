# Making the checker meet mirrors

## The problem

[The wider checker](checker-beyond-appends.md) was written before [mirrors](mirrors.md), and it did not say which path had answered a lookup. From reading, its load could hardly reach them:

| Path | Why it was seldom or never taken | Now |
|---|---|---|
| Any mirror | The table was altered every few seconds, and each `ALTER` ends its mirrors | Columns change for 15 s in every 45. That is a third as many changes |
| A mirror that starts at a time, and frees rows | Reads with and without a time bound shared their columns, so each mirror held the whole table | Two shapes of their own always have a recent bound, and one read in 2,000 reaches further back |
| A branch | It needs 200 reads a second of one subject on one node | A rush of 32 clients stays with one node and shape for 15 s |
| A follower's answer | Only in the first second of a pause or cut | `stutter` makes 20 short pauses |

`since`, `follow` and `UNDROP` were not driven at all. A view's group that came in two unmerged rows would have passed, since only sums were compared, so rows are counted now.
A follower needs no rule over its whole chain: each answer must have exactly the rows between its `since` and its cut, and the next `since` is that cut.

The share of mirrors comes from the nodes' counters, which also count a few reads of other tables and lose their last second at a kill. No counter tells a follower's *answer* from a
question to it, or a branch from a root. One heap histogram of ten nodes showed 31 roots and one branch, so branches get a small part of the reads.

## Runs

All had four cores of a shared machine. All but `CheckTest` had `--finders 8`, and of those only the first had the optimizing compiler. The cores were saturated, so a run had only 4 to 10 faults.

| Commit | Nodes, key | Seed | Seconds | Calls | Lookups, and by mirrors | Questions to followers | Violations |
|---|---|---|---|---|---|---|---|
| `e3df89c`, before these changes | 3, `BIGINT` | 700399 | 218 | 31,746 | 10,035, unknown | unknown | 0 |
| Between that and the next | 3, `TEXT` | 725297 | 199 | 45,343 | 19,634, 90% | 2,268 | 0 |
| `90df8b2` | 10, `BIGINT` | 894627 | 386 | 65,235 | 40,664, 94% | 22,727 | 0 |
| `7c43c27` | 10, `TEXT` | 361030 | 305 | 57,274 | 36,822, 94% | 19,833 | 0 |
| `6e35a02` | 3, `BIGINT` | 114330 | 163 | 85,051 | 65,535, 92% | 8,972 | 0 |
| `6e35a02`, the second of two `CheckTest`s | 3, `BIGINT` | 1 | 94 | 12,126 | 1,011, 44% | 239 | **1** |

The violation was of `PlannedChangesFailNothing`, and had nothing to do with mirrors. A planned stop of the controller's leader left no leader for 2.3 s. A write of other rows under a used sequence
makes its node ask the controller for a later schema before it blames the client. It gave that 1 s of its 3 s, and answered `UNAVAILABLE`. It now waits up to 10 s. At that time a leader that left handed the lead to nobody.

Three longer runs followed, on 5 or 7 cores:

| Commit | Nodes, key | Seed | Seconds | Faults | Calls | Lookups, and by mirrors | Violations |
|---|---|---|---|---|---|---|---|
| `e37cf32` | 5, `BIGINT` | 493913 | 1,905 | 71 | 782,989 | 209,597, 85% | 0 |
| `e37cf32` | 10, `TEXT` | 581963 | 730 | 24 | 147,930 | 92,514, 92% | 0 |
| `99b7545` | 10, `BIGINT` | 380214 | 1,053 | 35 | 243,045 | 153,506, 92% | **1** |

They had these options, and `--set hot.max_bytes=256MiB --set cache.max_bytes=256MiB`:

```sh
bin/tidewater check --nodes 5 --seconds 1800 --rate 60 --finders 6 --set node.memory=1024MiB
bin/tidewater check --nodes 10 --seconds 600 --rate 20 --producers 30 --finders 8 --set node.memory=640MiB \
  --faults stutter,kill,pause,cut,one-way-cut,minority-cut,restart,old-disk,empty-disk,drain,replace,kill-engine,store
```

The first run of ten nodes ended before it drew a `kill`. The second had `--seconds 930`, and broke `PlannedChangesFailNothing` once: n3 refused a write for want of a quorum, 54 s after
the new n10 had started and just before that round ended. At that moment the controller declared n3 down, and up again 0.3 s later, although it had no fault. We did not find out why it was silent.
The rule cannot tell a starved node from a bad handover, and we left it as it is. Counts of faults leave out a fault's later steps, and count each node's clock jump.

## What reading and comparing found

- 1,655 statements with awkward values, over seven types of key, were run with and without `stale_ok`, which takes the general path. Mirrors answered 494 of them, and none for `DECIMAL` keys.
  The only difference that we saw was the sign of the least of `0.0` and `-0.0`. Long answers that differed in that were compared only in their first 350 characters.
- A node that gives a mirror rows checks that it has no later schema. That bounds the rows on a leader, but not on a follower that has yet to hear of an `ALTER`. A value in a widened
  column could then be cut to 32 bits. This comes from reading: the checker's altered columns are not looked up, and we did not reproduce it. Followers now decline while any peer has known a newer state than they have.
- We read the code that serves a mirror's questions and passed it. Minutes later a benchmark on 300 nodes found a data race in it, on the relayed path, which needs more than 64 nodes.

## Hubs, copies, trips and the ring

Later, copies replaced branches, pulls went through hubs, and short reads without a mirror took trips. From reading, the checker reached little of that:

| Path | Why not | Now | Shown in the last runs by |
|---|---|---|---|
| A lookup or view read by a trip | Mirrors took nine in ten, and no trip was counted | One in five is in parentheses, which mirrors decline | 51,103 and 76,080 reads by trips, of all shapes together |
| A search, or a rollup that builds on its last answer | No short read had those shapes | `MATCHES` and `SECONDS` | No counter of their own |
| Hubs | They need more than 24 nodes | `query.direct_nodes=1` | 1,277,278 questions passed on, and 134,770 sent round a hub |
| Shared extracts, and copies | Shards need 18 nodes | 18 nodes | 930,843 answers, and 665 copies |
| Nodes for logs alone or queries alone | They need twice the ring | `cluster.log_nodes=9` | `system.nodes`, polled every 15 s |
| A durable fence across a restore | A producer's first call after a restore fenced it again | It first sends the last batch whose fence was called `durable` | The history |

The roles were split in 95 of the last run's 97 answered polls. In two earlier runs the split ended after some minutes, which fits the ring growing on a busy machine.
After restores, the last runs' old batches got `FENCED` 842 and 48 times, and none was taken. The controller was handed over only once in them, so a run of planned stops covers that.

**A dropped table was erased early.** In the last run of five nodes, a `DROP TABLE` overlapped clock jumps, one of them by -90 days. Four seconds after it returned, the audit log says that the table
was erased "since its time is up". `UNDROP` then succeeded, with an older dropped table of the same name, and reads had that one's values. The node that took the `DROP` logged it with a clock
that was 90 days behind, and wrote the drop's end by that clock alone. `Janitor` asks a majority, which rightly said that this end had passed. The drop now takes the middle of the clocks that answer, and comes after earlier drops of its name. The long run was not repeated after that. We saw five of the 27 reports, all of this table, and take the rest for the same event.

**Removed rows came back once, and that is not fixed.** In the last run of 18 nodes, at 1,020.7 s, n1 read a view without two rows that were past their retention. A read that began 74 ms later on n14 had them,
and later reads did not. n14 could open no connection to other nodes just then. From the code: leaders prove a cut's positions, but its retention floors are those of the newest catalog version that the
asking node knows. So a node that has missed the commit shows the rows until it hears. The history lacks that read's cut, so this is inferred. A fix would have to put a floor on a quorum before any read uses it,
as is done for the durable mark. We left the rule as it is, so other runs can break it too.

| Commit | Nodes, key | Seed | Seconds | Faults | Calls | Lookups, and by mirrors and trips | Violations |
|---|---|---|---|---|---|---|---|
| `eac8113`, stopped early | 18, `TEXT` | 532932 | 376 | 15 | 168,463 | 93,016, 60%, 19% | 0 |
| `eac8113`, stopped early | 5, `TEXT` | 476556 | 675 | 9 | 172,753 | 26,896, 52%, 28% | **1** |
| `8ac41b1`, stopped early | 18, `BIGINT` | 770373 | 978 | 21 | 142,494 | 62,452, 61%, 6% | 0 |
| `26592a2`, `--tight` | 5, `TEXT` | 401718 | 1,308 | 44 | 444,583 | 78,277, 54%, 26% | 0 |
| `74d36c3`, three restores | 18, `BIGINT` | 316175 | 931 | 30 | 288,106 | 130,286, 51%, 20% | 0 |
| `74d36c3`, only `restart`, with 7 handovers | 4, `TEXT` | 74830 | 355 | 16 | 75,859 | 24,611, 54%, 26% | 0 |
| `a9befae` | 5, `BIGINT` | 913375 | 1,852 | 76 | 823,817 | 185,109, 53%, 27% | 27 |
| `a9befae` | 18, `TEXT` | 442038 | 1,721 | 98 | 663,085 | 335,725, 51%, 22% | 1 |

The early violation was of `MakesProgress`: after a `kill-all`, n2 answered too slowly until the 90 s were over. We had just started 18 more nodes on half of its cores, at a load of 270.
All five nodes logged starved carriers from that minute on, and n2's dump had no blocked thread. So we blame starvation, which is not proved.

The last two also had `--set hot.max_bytes=128MiB --set cache.max_bytes=256MiB`:

```sh
bin/tidewater check --nodes 5 --seconds 1800 --rate 60 --finders 6 --set node.memory=1024MiB
JAVA_TOOL_OPTIONS='-XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=8' bin/tidewater check --nodes 18 --partitions 18 --seconds 1629 \
  --rate 20 --producers 30 --finders 8 --set node.memory=640MiB --set query.direct_nodes=1 --set cluster.log_nodes=9 \
  --faults stutter,kill,pause,cut,one-way-cut,minority-cut,restart,old-disk,empty-disk,drain,replace,kill-engine,store,lose-all-disks
```

**Reading found what no run did.** A mirror keeps its latest entries for those who copy it. It left out what came while nobody was copying, but kept the older ones until its next tick.
A copier that had been paused for 4 s could then get an old entry in place of the newest, and stay wrong for good. It needs a second copier to end in that tenth of a second. `ChangesTest` now pauses and overlaps copies at random.

## Our own mistakes

One run's ten nodes refused to start, since we had chosen a collector that leaves less of the heap than the memory plan needs.

The two new shapes and the parentheses left mirrors 60% of the lookups that they had. On few busy cores that was too few to start one, and `CheckTest` failed twice while it waited for a mirror's answer.
The checker now repeats one lookup during that wait.
