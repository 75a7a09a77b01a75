# The scenes on cores of their own

**Problem.** The targets of [`bench/scenes`](../docs/internals/benchmark.md) had only been tried on an overloaded machine. Here each scene had eight cores to itself.
On the *shared* machine other work used the disk and the other 24 cores, nodes had 2 GiB, and the host took up to 16% of the CPU in some seconds. On the *idle* 32-core machine four scenes ran at once, on one disk.
"Before" is 5a5a387d, and "after" has all the changes below that were kept. Each row is one run, so **no target is shown to hold in three runs of three**. No checked answer was wrong in any.

## Where a restart's slow reads spent their time

Each second, we noted every node's counters and its threads' CPU beside the lookups' p99.

| Cause | How we knew | Change |
|---|---|---|
| A returning node gains one leadership a second, and each move made two seals on two nodes | Three files a second for 23 s, against 0.2. File reads took 2.7 cores in place of 1.8 | One seal 1.5 s after a move, and at most three in an interval. File reads then took 1.6, also with the next row |
| Lookups decoded each page of keys whole, and passed over deltas one by one | 40% of the samples of the threads that read | Miniblocks are summed by counting bits, and only those around the key are decoded. Those frames fell to 20%. With two nodes at 13,786 a second, those threads took about 0.63 of a core each, against 0.85 |
| **All lookups waited for each attempt at a mirror that did not fit** | The cores were idle for up to 1 s, and that ended as the log said "Its rows do not fit". Attempts come after 16 s, 32 s and so on, and each new owner begins anew | On fewer than eight nodes, lookups that batches can take go on meanwhile. On more, that wait is what lets a cold cluster recover, so it stays |
| Compiled code is thrown away at the first trouble | The compiler takes half a core on each survivor for up to 10 s | None |

Nobody had guessed the third. I first blamed the file cache's locks, and then the generator. The flight recorder showed no thread that waited.

[Earlier](cold-nodes.md#the-return-was-slow-because-of-its-seals), pacing the seals was passed over because views' pieces stay on loan for longer. That is now up to 5 s in place of 1.5, and its cost was not measured apart.

| Scene | Build | Machine | Lookups a second | Failed | p99 in ms: first 5 s | Worst later 5 s while it is away | As its duties return |
|---|---|---|---|---|---|---|---|
| `restart` | Before | Shared | 13,786, half the peak | 0 | 713 | 659 | 131, 224, 532, 498, 117 |
| `kill` | Before | Shared | 13,786 | 0 | 2,490 | 268 | 105, 786, 179, 108, 93 |
| `kill` | First two changes and stepwise copies, under two profilers | Shared | 13,786 | **13,485** | 3,654 | 844, as a profiler was attached | 1,090, 140, 82, 428, 62 |
| `restart` | All three, and stepwise copies | Shared | 13,786 | 0 | 358 | 175 | 35, 137, 122, 32, 28 |
| `restart` | After | Idle | 4,827, half the peak | 0 | 60 | 75 | 17, 115, 31, 22, 14 |
| `kill` | After | Idle | 4,827, half the peak | 0 | 102 | 319 | 44, 104, 17, 155, 11 |
| `restart` | After | Shared | 17,922, half the peak | **43,670** | 4,588 | **7,766** | 182, 137, 132, 70, 322 |

**Every run misses 100 ms, and the last is the worst of all.** It found a peak one step higher, so its load was 30% heavier, and the two nodes fell behind from 25 s on. It was not traced.
The likely cause is that the peak is found on a table that is two minutes old, while a lookup's cost grows until the table fills its five minutes. Cheaper lookups do not help with a target that is a share of the peak.
Why the idle machine's peak was only 9,654 is not known. Three other clusters were starting beside it.

**What lost.** Copying a hot file in steps of 1 MiB ("Copy a hot file a step at a time") was to remove a p99 of 120 to 190 ms after each large merge. Spells of 80 to 130 remained.
And from the store the steps made 15 MB a second, while all lookups stood still for 3 s. In that stall the file's writer had just been found slow, and no node borrows from one that is off duty.

## Floods

| Three times the peak | Build | Prompt, of the peak | Write p99, ms | Notes |
|---|---|---|---|---|
| `overload`, two-core nodes, shared | Before | 68% of 27,572 | 52 | The generator had two cores, and fell 20 s behind. The scene now gives it five times a node's |
| `overload`, one-core nodes, shared | Before | 120% of 9,654 | **153** | 86% in the first 5 s. Refusal p99 946 ms |
| The same, idle | After | 237% of 5,712, so that peak was too low | **209** | 173% in the first 5 s. Refusal p99 **2,114 ms** |
| Two clients of 0.4.0 for 20 s, one-core nodes, shared. Their answers were not checked | Before | None from 6 s on, nor 10 s after its end | Not noted | |
| The same | Hints that grow with the overload's age | About 90% for 9 s, and then none | 13,500 | |
| The same | Those, and `FloodGate` | 93% of 9,654 | **150 to 1,760** by the second | One node was found slow |

So the slow first 5 s were mostly the generator's. A client without a retry budget sends a refused read five times, so a shedding queue's hint now grows until it is past any timeout.
That alone only put the collapse off. A read passes two more threads before its queue refuses it, and the batches' own work waited behind those. Retries with under 1 s left also ran by themselves.
The gate is the Java client's throttle, run on the thread that receives the read. Starting it at any refusal was only reasoned about: it would refuse reads after a failover.

That thread also takes writes and probes, and is still the limit. About 40% of its samples were a regular expression on each time parameter. Plain ISO times now skip it, which was not measured.
Floods over HTTP and PostgreSQL, and of view reads, aggregates and searches, were not run.

**The client's throttle could last for ever.** It ended only after a second without refusals. Bursts of over 384 reads, under a second apart, kept it going and lost most of each burst while the nodes were idle.
It now also ends once it has had nothing open for a third of the time. It still goes by a statement's text, so only the nodes throttle a flood that has its values in the text.

## The other scenes

| Scene | Build, machine | Outcome |
|---|---|---|
| `scans` | Before, shared | Held. Lookup p99 15 and 13 ms, with under 2% of the cores idle |
| `slow`, one-core nodes | After, idle | Lookup p99 11 ms, of at most 52. Write p99 **29 ms**, of at most 21 |
| `backlog`, 1 GB, 600,000 rows a second, store down | Before, shared | Held. Writes after 6.3 s, and reads normal from 20 s |
| `backlog`, 2 GB, 600,000 rows a second, store up | After, idle | Writes after 7.7 s, and nothing failed from 30 s on. Lookups were normal only from **35 s** |
| One restart under `halyard --scale 0.2` | Before, shared | Write-to-answer p99 **631 ms**. In its worst seconds the nodes answered writes in 5 ms on average, so the generator may have stood still |
| `rolling` | After, idle | Write-to-answer **missed**. It was over 100 ms in 16 of 65 spells, and at most 881 |
| `grow --scale 0.05`, one-core nodes | After, idle | **Five limits missed.** Write-to-answer p99 was 1 to 10 s for 30 s |

The last was not traced. From the code: a new node gets replicas while it still warms up, so two cold nodes can be a partition's only followers. Moves for balance could wait until it is on duty.

## Peak lookups

`bench-reads native --warmup 14 --seconds 6` ran in turn on three fresh nodes, which shared eight cores of the shared machine with it. The runs are short and vary widely, so **a loss is not ruled out**.

| | Mirrored lookups a second |
|---|---|
| 0.4.0 | 79,610; 95,508; 67,012 |
| After | 79,587; 61,560; 64,917 |
