# Files are merged once lookups have paid for it

**Problem.** `bench/scenes kill` ran for the first time, on three one-core nodes. At half the peak, the lookups' p99 was 2.5 to 15 s from the kill to the end, also once all three nodes were back, and 216,741 reads failed.
I had expected cold code. But file reads took 55 to 68% of each core and the compiler 5 to 15%. A merge took a tenth of one core for 5 s, about once a minute.

A lookup decodes one page of each column in every file of its time range, which takes about 21 µs a file. With a fan-in of 8, up to seven files wait in each tier. So its cost swung with the
merges, and grew with the table's age: half of the peak of one minute was more than the whole peak of the next.

| Option | Verdict |
|---|---|
| A lower `compaction.fan_in` | Reasoned. The burst would pay for rewrites that its 100 lookups a second do not need |
| Cache each key's rows by file | Reasoned. The generator asks for only one key in 512, so it would flatter the benchmark |
| Cache decoded pages | Reasoned. Five minutes of this table's keys alone are 240 MB |
| Decode pages faster | Reasoned. It raises the peak, and leaves the swing |
| Count lookups on the committer | Reasoned. It may coordinate none |
| **Coordinators send the committer one lookup in 512, and a merge is due once its inputs' lookups have cost twice what it will** | Built. It is LevelDB's seek compaction, with the threshold of ski rental |

The smallest file of a lookup earns nothing, since one would be read anyway. So lookups that touch one file each cause no merge. At 100 lookups a second, a file of a million rows needs over three minutes to pay for itself,
and the usual rule merges it long before. The price of 48 rows for a lookup comes from the threads' CPU, and was not tuned.

Single runs, on four cores of a busy machine. No answer was wrong.

| `bench/scenes kill` | Peak a second | Failed reads | p99 in ms, in each 5 s until the node is back on duty |
|---|---|---|---|
| Before | 12,550 | 216,741 | 2,490 to 9,568 |
| After | 9,654 | 3,792 | 1,221, 709, 162, 81, 2,130, and then seventeen of 33 to 121 |

**The second run found a peak one step lower, so its load was 23% lighter,** and part of its gain is that. Why the peak was lower is not known: a later run also found 9,654. The search ends while the compiler still takes up to a quarter of a core,
and merges now fall into its steps more often. The second run also shared its checks of old tokens. Its table had three to eight files when we looked.

In `halyard-burst` on an idle 32-core machine, rows for each CPU-second were 338, 353 and 398 thousand before, and 369, 378 and 383 after, together with [the fix for billing's totals](bugs/billing-totals-were-split.md).

Lookups that run by themselves are not sampled, and settled files are never merged.
