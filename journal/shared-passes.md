# Mirrors that keep up in a surge

**Problem.** [A surge stopped the mirrors](bugs/a-surge-stopped-the-mirrors.md), on 15 nodes of one core with 400,000 rows a second and then 2.4M.
The thread that serves pulls ran for a tenth of the time and waited for its core for the rest. In a profile, 80% of it was reading the log. So what a leader could afford was about three passes over its new rows, and it was asked for more.

**Result.** A leader reads its log about once for each subject, and no mirrored read fails in that surge. Each row of the first table is a single run, and other changes of that day lie between them.

| Build | Ring | Lookups and views that failed | Other reads | p99 of views in the surge | Rounds a second |
|---|---|---|---|---|---|
| Before | Still | 196 | 0 | 28 s, and still 26 s at the end | Under 1 |
| Shared passes, probes, followers with spare time, entries by column. Other commits gave one-core nodes priorities | Still | 0 | 0 | 4.6 s | 53 to 107 |
| And second tries, without rests | Grows | 0 | 16 | 4.4 s | 23 to 41 |
| And rests, `LeaderPace` with a memory, hedges of hubs, and others' work on moves and writes | Grows | 0 | 0 | 1.7 s, and 13 ms 5 s after it | 70 to 143 |

Priorities alone, on the old mirrors, left 233 failures. The aim of a second for views throughout is missed.

## Each change by itself

`HubSimulation` now has a thread for each replica, which works for callers that have gone, and hubs and mirrors that wait up to 1.5 s for theirs. One pass over the new rows takes 30% of that thread.
The old code collapsed in three seeds of three: no round ended in 30 s, nor in the 6 s after. The table takes one change out of the finished code, for five seeds.

| | Longest round | Passes over each row | Normal 5 s after |
|---|---|---|---|
| All changes | 4.7 to 6.5 s | 1.05 to 1.25 | 5 |
| Without kept passes | None ends | 4.9 to 7.4 | 0 |
| Followers stand in although they are busy | None ends | 3.7 to 5.1 | 0 |
| A second's silence counts as a dead node | 5 s to never | 1.05 to 5.0 | 2 |
| Entries are kept for 4 s only | 4.7 to 24 s | 1.1 to 2.7 | 3 |
| Pulls time out after 3 s | The same as all | | 5 |

**Wrong guesses.** The timeout looked like the cause, and changes nothing once passes are kept. I expected kept passes to be enough, and the simulation collapsed all the same: followers' reads filled the threads.
A deadline for the leader was not built. With one call at a time and a long wait, few calls outlive their caller, and the passes of those serve the next.

**Far behind.** At twice that cost, two of five seeds leave the mirrors tens of seconds behind. Serving the nearest first took 17 and 21 s to recover. With the furthest picking up the others, it takes 8 and 10.
At four times the cost, which no leader can serve, recovery takes 9 to 14 s. **With a quarter of the buffers it still collapses**, and takes 20 s or more to recover. The mirrors then catch up in several groups, since they are not all in one call.

## Late reads

A read that left its mirror lost its place there, and might end up asking every leader by itself. A second try does neither. Its budget counts tries under way and not a rate, so it shrinks as the leaders slow down.

The first version did harm. The mirrors were late by a second but alive, so the tries seldom won. They kept three threads for batches waiting on each full leader, and aggregates and searches failed.
A node now rests after a try that was in vain. In the next run those threads waited a tenth as much, though other changes came with it.

## At 12M rows a second

A run on 126 two-core machines had shared passes and the first second tries. Pulls took only 0.05 of a leader's cores, and rounds half a second. **It still collapsed**, and the mirrors' part was their making.

| Seen | Change |
|---|---|
| Mirrors of the last run's tables, which nobody read, held half of the readers' memory | One that has not been read for 15 s gives way |
| A new table's eight shards were refused for the size that they would have in five minutes. Its lookups took the general path throughout | A shard's first try goes on up to four times its room |
| Tables were divided into 64 shards by scans of full leaders. Mirrors ended 245 times since one owner had "left the scan" | New shards copy their keys from the former owners. A scan waits 40 s for a call, not 10. That timeouts were the cause is a guess |
| Up to 380 reads a second left their mirrors, since each node had a burst of 128 | The cluster shares one burst |

These four were not measured under load when this was written. Copies could have used the old message and dropped other shards' keys on arrival, but each donor would then have sent its rows eight times.
The donor filters instead, and one of an earlier release answers that it has no such mirror.

## What is left

- Hubs still asked followers in a quarter of their calls at 12M, and leaders made about twice the entries that were needed.
- Lookups whose mirror did not fit have no budget for the whole cluster on the general path.
- Shards that are merged are still loaded by a scan.
