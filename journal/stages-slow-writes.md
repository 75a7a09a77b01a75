# A view or index that is behind slows writes

**Problem.** In a flood of long texts the log took rows faster than the index. Searches then did its work, each for itself, and starved it. They still failed 30 s after the flood.

**The scene.** Three nodes with a core each take batches of 100 kB over HTTP. The *peak* is what 24 writers get that wait for the index: about 200 batches a second.
Then they are offered three times that for 45 s, and 0.3 times for 30 s. The writers ignore hints. Twenty searches a second run throughout, each with a token, and each answer is checked.
Four such clusters ran side by side. Every row is a single run, and no answer was wrong.

| Build | Text | Taken, of the peak | Searches that failed, of 2,400 | Slowest search | Normal again after |
|---|---|---|---|---|---|
| 0.6.0 | 4 kB | 241% | **1,428** | Most never | **Not within 30 s** |
| Refusals from 2 s of work, and searches wait for steps | 4 kB | 122% | 0 | 14.7 s | 5 s |
| The same | 50 kB | 158% | 0 | 11.0 s | 5 s |
| The same, with a node killed after 15 s | 0.5 kB | 88% | **829** | 28 s | 15 s, but 14 failed later |
| Refusals from 1.2 s, and searches and the flood wait for gaps | 4 kB | 170% | 0 | 7.6 s | 5 s |
| The same, with a node killed | 0.5, 4 and 50 kB | 86, 85 and 87% | 112, 122 and 47, with hints | 29 s | 10, 5 and 5 s |
| Hot gaps first, and the wait judged by CPU | 4 and 50 kB | 147 and 132% | 0 and **98** | 17 s | 5 s |
| The same, with a node killed | 0.5 and 4 kB | **78** and 81% | **244** and 53 | 27 s | 5 s |
| A search also waits for nine tenths of its batch's time | 0.5, 4, 50 and 50 kB | 134, 129, 135 and 136% | 4, 2, 2 and 0 | 12 s | 5 s |

The failures leave out the 16 to 36 searches that were open on the killed node. Refusals and the wait for steps were not measured apart. Other changes of the same day came in between the builds, and the last was not run with a kill.

## What counts

| Measure of being behind | Verdict |
|---|---|
| The age of the oldest rows that wait | Not built. It lags: under a tenfold flood, 10 s of work have come in when it reaches one second |
| Rows or bytes that wait | Not built. A row may cost a microsecond or ten milliseconds, and a node may have a tenth of its core |
| **Rows that wait, times what the last steps took for a row by the clock** | Chosen. Steps of a few rows are dear for each, so the oldest mark must also be a second old |
| Gaps too | Only once new rows have filled the stage. Otherwise every failover would refuse everyday writes |
| Pieces that are not saved | No. They grow in an outage of the store, in which writes must go on |

**Sharing.** A cache of tested rows was not built. The index's own step is that shared work already, so a search waits for it whenever its own part would take over 10 ms of CPU.
The runs above had 25 ms of the clock. At the peak that raised the median search from 30 to 80 ms, and at 0.3 of it nothing changed. But in a surge of short notes on full nodes, 8 to 12 reads a second waited, for steps that mostly waited for a core.

## What went wrong

- **Refusals made another slowness visible.** In a surge on nine full nodes, acks took 13 s while views were 16 s behind, though steps had little to do. I had expected a lack of CPU. [They waited in DuckDB](bugs/view-steps-fell-to-duckdb.md).
- **Refusals cannot help a stage whose steps are slow whatever their rows.** With 100 ms for each, it falls behind on a trickle. So overdue steps are now joined while they are small. This was reasoned from a run on three cold nodes that shared a core, and not measured again.

## What stands in the way

**A few searches still fail without a kill.** They ran by themselves, kept a short query's place while they waited for the index, and were ended for that. Why they had left their batches was not traced; a handoff would do it.
A search should give up its place while it waits, as a lookup does for the store. That was not built.

After a kill, the survivors index again what the dead leader had not saved. That was about 25 s of the flood, since only durable rows are saved and seals come every 15 s.
It took two cores 20 s, while they also parsed and refused 57 MB a second. Searches wait for it, and those that cannot start within half their timeout are refused.
Sealing sooner for an index that is dear would shorten that, and was not tried.
