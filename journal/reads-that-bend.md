# Reads that bend under three times the burst

**Problem.** On 300 two-core machines at 12M rows a second and three times the reads, nearly all reads failed from the 17th second on, and never came back.
Leaders took 97,000 cut, 168,000 vouch and 78,000 find calls a second. The target is that the system slows down and recovers.

**Result.** At one leader's share of that load, mirrored reads no longer collapse, and all rows are taken. The limits of latency are still missed.
**300 machines were not run again.** Every figure here is from a single run.

## The question for many machines

On one machine, small nodes show the calls that reads multiply into, but not what fills a leader that has two cores and a tunnel of its own.
Twelve log nodes at 2.4M rows and 600 reads a second each carry what one of 60 does at 12M. What fills them, and do they come back?

With six spare log nodes, does the ring's growth bring every read back, and what does a flood of searches and aggregates do to writes?

Do aggregates come back sooner once their windows share a batch? Four busy cores could not tell.

## Five loops

Each of these made more work out of being late.

| Loop | What breaks it now |
|---|---|
| The sensors' mirror needed 15 GB by reckoning, and 64 shards hold 13.4 GB. Without it, every lookup called the leaders | `RowPacker` packs the rows of busy keys: 5.3 bytes a row, from 14. By the same reckoning, 64 shards hold seven times the sensors' rate |
| A mirror that had fallen behind the log was dropped and made again, by a scan of all its rows | `GapLoader` reads only the gap |
| A late read left for the general path, which calls every leader. A parked one probed once for each shard | Late reads leave at a bounded rate, and the rest wait, or are refused with a hint. There is one probe for each subject in 100 ms |
| When all leaders were slow, a round hedged against every one, and hubs asked followers | A round hedges at most an eighth of its nodes, or three. `LeaderPace` judges a leader against the others |
| **A hub's partial answer after 250 ms lost the question's place in the queue for a proof.** Once a proof took longer than that, no round ever ended | A question names its round, and keeps its place |

## Measured

**One machine**, with 14 tiny nodes on four cores, at 80,000 rows and about 285 reads a second.

| | Before | With the first fixes, but without named rounds |
|---|---|---|
| Cut calls a second, at most | 884 | 182 |
| Vouch calls | 476 | 68 |
| Mirrors serve after | Not in 60 s | 40 s |
| Rows taken a second | Fell to 15,000 | All |
| Acknowledgements | 37 s | 5.8 s at p99 |

This did not show the last loop. **Virtual machines** did: 12 log nodes and 12 readers of two cores, from a cold start.
The host took about 0.3 of each leader's cores, and the network 0.55. The build from before these changes was not run there.

| Build | Mirrored reads | Searches | Aggregates |
|---|---|---|---|
| Packing, gaps, probes and fewer hedges | None from the 40th second, with no rounds ended, and 300 to 445 questions a second to followers | | |
| Also named rounds and `LeaderPace`. The ring is fixed, so leaders stay saturated | All 510 a second, with a p99 of 0.5 to 8 s. They take 0.06 of a leader's cores, from 0.2 | 6 to 27 s | Failed |
| Also the next section, but for its last item. The ring grows from 12 to 18 at 21 s | None failed. p99 up to 8.5 s while it grows, and 0.2 to 0.7 s from 50 s | Up to 30 s, with failures. Back from 70 s, with spikes to 5 s | 20 to 30 s, with failures. From 105 s, 0.3 to 2.4 s |
| Also shared windows, and other work of that hour | None failed. In one generator, p99 up to 4.4 s, and 0.1 to 0.3 s from 60 s | The same, back from 70 s | The same. From 100 s, 0.2 to 0.6 s |

The three later runs took all rows. The durable lag grew to 108 s with the fixed ring. With growth it peaked at about 46 s, and fell to 19 s.

**Each change by itself**, in the simulation of 120 mirrors whose replicas take 200 to 800 ms, for 5 s:

| | Rounds ended | Longest | Questions to followers |
|---|---|---|---|
| All changes | 456 | 1.7 s | 0 |
| Without named rounds | 14 | 7.7 s | |
| Without `LeaderPace` | 589 | 1.8 s | 80 |
| With a round that reopens after whole batches, as before | 515 | 1.4 s | |
| None | 10 | 8.5 s | |

Only named rounds matter for progress. `LeaderPace` gives up rounds to spare the followers. Not reopening shows no gain with four leaders.
It was kept by reasoning alone: among 60, one always has more to send.

## Searches and aggregates

At the plain burst's load for each leader, aggregates had a p99 of 0.82 s and searches of 3.3 s. These changes were not measured one by one.

- Batches of searches never learned that a former leader held pieces, and scanned those rows. Such a search now goes alone, and asks the holder.
  Only the profile shows this. `MovedSearchTest` passes without the change too.
- One partition's seal or move voided a kept rollup, so it read the whole backlog again, in batches of a few rows. That was 990 of a leader's 8,813 samples.
  `RecentColumns` copies such batches once, for all rollups of those columns.
- Seals, views' steps and batched scans run ahead of other reads on a small machine. Reads no longer leave a slow batch to scan alone.
- In a backlog, each second's aggregates have another start, and each start had a batch of its own. Rollups that differ only in their start now share one.

## Floods

On the virtual machines at 1.2M rows a second, 35 s of 18,000 view reads and 600 aggregates a second left acknowledgements at a p99 of 336 ms.
All views (467 ms), lookups and searches were answered, though the generator sent only 64 searches a second. Half of the aggregates were refused,
and 15 to 25 s after the flood they still took 9.8 s. That led to the last item above.

With it, 2,418 of 20,785 aggregates failed in the flood, from 10,311. **The recovery was no faster**: 11.8 s at the same point.
In that run writes and views also stalled for up to 7 s as the flood began, and views had a p99 of 6.3 s during it. We did not find why.
A log node was marked slow meanwhile, and the build had other changes. Up to 200 reads a second were still declined by their batches, and scanned alone.

An HTTP request's time in its socket now counts against its deadline, by the kernel's `TCP_INFO`. Watermarks wait while most leaders are busy.

`bench/floods` on three nodes with a whole core and 256 MB each, with a flood of 60 s and a peak of 5,190 reads a second. None of 1,352,072 answers was wrong.

| Scene | Result |
|---|---|
| `flood` | No call ended late or without a hint. It answered 148% of the peak's reads and 133% of its writes. **It missed the recovery**: 4,468 reads were unanswered, and 15 s later 11% were not prompt. The mirror had outgrown its 16 MB and was dropped |
| `lopsided` | Held, but the generator limited the load |
| `restart` | **Missed**: 6,133 reads were unanswered, most of them never sent. It ran without a mirror |

`bench/stalls slow-store`, shortened to 330 s, held every limit with a budget of 64 MiB. A first try with 110 MiB filled only 58% of it, which counts as a miss.

## Wrong guesses

- That vouching was the leaders' main cost. Reads took a fifth of a core even in the collapse.
- That reopened rounds were the livelock. Ending them changed nothing in the simulation.
- That scans had become eight times slower. Part of the fall from 43M to 5.5M rows a second is batches that bounds now skip.

## What is left

- **Leaders give no credits for the general path.** Its work is bounded by the readers' limits and by thread priorities, so it still grows with the number of readers.
- The three classes of admission remain, since the one rule sees none of what they guard: `FallbackLimiter` a mirror's build, `FallbackBudget` a worker's CPU,
  and `EventLoopCongestion` the writes' thread before a request is parsed.
- **A mirror is not sized right the first time when load ramps.** The guess from its first rows is within 0.8 to 1.25, but it was still made whole, and divided 3 to 6 s later.
  One that outgrows its budget and cannot be divided is dropped whole.
- Aggregates that their batch declines scan alone, which is the likely reason that they take a minute longer than lookups to come back.
- Searches run without priority, and starve on a full leader. When seals lack CPU, the backlog is copied as well, which takes more.
- `RowsByKey.append` is 60% of a reader's mirror thread.
- Time in the socket is not counted on the native and PostgreSQL ports.
