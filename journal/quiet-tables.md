# A trickle is sealed on all nodes at once

**Problem.** One table with 10 rows a second on three nodes made 2.1 PUTs a second, or $28 a month. The aim was a fifth of that, with durable lag under 30 s.

**The floor.** A commit writes a manifest, a delta, a root, a manifest list, Iceberg's metadata and the pointer: 6 PUTs. Three nodes add 3 files.
One such round in 30 s is 0.30 a second, so the aim of 0.42 leaves room for little else.

The steps were worked out from those counts. Only the first and last lines were measured.

| Step | PUTs a second |
|---|---|
| Before: each node's seal every 15 s has its own commit, and so has the tidying merge after it | 2.1, measured |
| Only a longer interval, 25 s | About 1.3 |
| Nodes seal at the same moment, and the committer gathers their files. Two tidying merges follow, each with a commit | 0.84 |
| No tidying during a trickle, so one merge in three rounds | 0.44 |
| That merge waits to share the next commit | 0.39 |
| All of it, over twelve rounds (300 s) on a shared machine | **0.40, measured**: 120 PUTs, 15 listings and 204 GETs. The largest sampled durable lag was 25.6 s |

The run wrote single rows over HTTP through each node in turn, to 16 partitions, and counted requests in a relay before the store.

**Why the wall clock.** Nodes need a common moment, and asking for one would cost messages for every table. The clock decides nothing but timing:
the wait is bounded on the monotonic clock, and a node whose clock is more than 750 ms off only pays for a commit of its own. In the five rounds looked at, the three files
of a round came within 0.3 s.

**Why the committer tells a trickle.** Putting off the tidying of all tiny files would also have done, but then every small load would stay untidy for
half a minute. Only seals that waited for the common moment count, so a writer that waits for `durable` sees none of this, except that a
file which is already being gathered can take 750 ms more.
