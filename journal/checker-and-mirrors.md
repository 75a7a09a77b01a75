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
makes its node ask the controller for a later schema before it blames the client. It gave that 1 s of its 3 s, and answered `UNAVAILABLE`. It now waits up to 10 s. A leader that leaves still hands the lead to nobody.

The runs in [the manual](../docs/guarantees.md#results) had these options, and `--set hot.max_bytes=256MiB --set cache.max_bytes=256MiB`:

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

## Our own mistake

One run's ten nodes refused to start, since we had chosen a collector that leaves less of the heap than the memory plan needs.
