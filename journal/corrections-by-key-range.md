# Late corrections are looked up by day and range of keys

**Problem.** The resolver took late rows 2 million at a time, in the order of their positions. A head-end sends corrections meter by meter, so each such slice spanned all days and keys, and cost a pass over all of them.

| Option | Verdict |
|---|---|
| Larger filters of keys | Reasoned. It only changes the constant, and each filter goes to every node |
| Equal spans of time, without a look at the rows | Reasoned. One correction far from the others leaves all the rest in one span |
| **Sample the new rows, and cut by day and then by key** | Built (`KeySlices`). The slices follow [sorted files](sorted-days.md), so together they make one pass. The sample costs one more pass over the new rows |
| **Let a burst gather** | Built (`LookupPace`). Without it, every round still makes its own pass. It delays the stage `resolved` for old times by up to 30 s while a burst lasts |

A table of 32 days, of which a quarter of the keys are corrected. Single runs on four busy cores, with both changes together; each was not measured alone. Every count of rows was right.

| Rows read for each | Correction, 8M keys | 32M keys | Row of the first load, 8M keys | 32M keys |
|---|---|---|---|---|
| Release 0.5.0 | 10.9 | 31.7 | 4.6 | 13.1 |
| Resting after every lookup | 6.4 | 15.9 | 2.7 | 8.6 |
| **Resting only after one that found 32,768 dead rows** | 13.1 | 21.6 | 1.1 | 4.8 |

The first rule counts live rows as a burst too, so on a busy table it would delay `resolved` for every few late rows. That was reasoned, and is why we kept the second.
How many rounds a burst gets depends on timing, so single runs differ widely, and at 8M keys the change shows no gain.

That missed the aim of under 12, and grew with the table. One pass alone reads five rows for each correction.

## One pass for a burst

| Cause | How we knew | Change |
|---|---|---|
| The first lookup of a burst began at once | Reading | Steps count the rows that were too old to read, so a burst is known before any lookup, and live rows are not taken for one |
| A lookup took saved pieces or unsaved ones, and a burst has both | Reading | It takes both |
| Each slice read all the new rows that were still in the logs | Reading | They are sealed first, and read from files |
| A round was limited to as many rows as its list may have bytes | Reading | A list takes at most a bit for each row of the table, so smaller tables have no limit |
| The sample read the old rows too, once they were merged with the new | 13.6 in one run and 9.4 in the next | The days are read off the files. The sample remains for days that need dividing by key |
| A pause of a second ended the burst | 20.6 at 80M keys, about twice the usual | The pause may be a second for each 20M rows of the table, up to 8 s |
| One small seal that spanned days brought the sample back | 12.9, with the files listed each second | Its rows are spread over its days |

The first four were not measured apart. The slices now run on all query nodes, which then used about equal CPU. Single runs on four busy cores, with every count of rows right. Only that of 80M has the last two changes:

| Keys | Order of the corrections | Rows read for each |
|---|---|---|
| 4M | By meter | 5.9 and 11.5 |
| 8M | By meter | 11.1 |
| 12M | By meter | 9.6 |
| 24M | By time | 9.9 |
| 40M | By meter | 8.8 |
| 80M | By meter | 9.9 |

The figure lies between 6 and 12 by whether merges reach the new rows before their keys are read, since that read then costs five and not one. Sending each slice its new rows would make it 6 always, and needs an exchange.

**At 2 PB**, a burst is looked up every 30 s or 32M rows, and each time passes over its days. A five-minute burst against 4 billion keys makes about 25 passes, at about 0.3 µs a row of which most is spread over the nodes: 8 core-hours, where it was 5 core-days.
That is arithmetic, and is 130 rows read for each correction. One pass would need a list for each day in a piece.

## Saved cuts

A sum at a cut from before a restatement took 35 times the plain table's time. The cut lay inside a merged piece, which no longer says when its rows died, so each read looked them up. It also tested each row's position, and a mask kept DuckDB from reading the files.

| Option | Verdict |
|---|---|
| Keep, for each dead row, the position of the row that beat it | Reasoned. With three versions of a key, and a cut that is ahead in some partitions, it needs the keys too |
| Keep the boundaries of a piece's parts | Reasoned. A small part still costs a pass over all days if its corrections are scattered |
| **Keep stretches without deaths apart** | Built. A cut in one needs no lookup |
| **Remember a lookup on its node** | Built. It helps the second read, and not the first |
| **Deletion vectors for cuts too, which DuckDB takes** | Built. At 40M keys a scan in DuckDB fell from 3.5 to 2.2 times the plain table's CPU, with a quarter more rows |

Milliseconds at 8M keys, beside other work, with another constant in each read so that no answer is kept:

| Cut | A sum in Java: first read, later ones | A sum in DuckDB, afterwards: first read, later ones |
|---|---|---|
| The plain table | 155, 147 | 132, 155 |
| Before the corrections | 365, 148 | 384, 175 |
| After them | 341, 160 | 270, 180 |
| In the middle of them | **2,621**, 130 | 293, 158 |

At 40M keys the sum in DuckDB took 701 and then 455 before them, and 1,035 and then 490 after them, against 210. So later reads are within the aim of 3 times, and first ones take 2 to 5 times, or 17 inside the burst.

**A wrong measure.** For a while the sum in Java seemed 15 times the plain table's. The script had warmed that table with the same constants, so its answers were kept ones.

## The first read at a cut

**A wrong guess.** We took only cuts in the middle of a burst for slow. `bench/history corrections` saves ten cuts just after its last correction, and they were the slowest of all. A few more late rows had joined the burst's piece, so those cuts lay inside it, with the whole burst as their gap.

| Option | Verdict |
|---|---|
| The resolver's answer names the piece's end | It changes a frozen message |
| The resolver looks up the piece's rest itself | Reasoned. It does not know the read's filters, and would send a whole new list |
| **The reader finds the end in the manifest, and looks up the shorter side** | Built (`ListedAhead`). It asks an ordinary question at that end. A stale manifest only gives another gap, and then it goes the old way |
| **A read divides a large lookup as the resolver does** | Built. Over 2M keys fit no filter, so the reading node had ranked all rows of those times |

A sum in Java, as the first read at its cut, on four busy cores. Each is the median of three cuts, and every sum was checked:

| Keys | Cut | The plain table, ms | Before | With the shorter side | Also divided |
|---|---|---|---|---|---|
| 8M | After the burst | 140 to 190 | 5,575 | **214** | |
| 8M | Halfway | 150 to 180 | 3,860 | 2,568, by the same lookup on quieter cores | |
| 40M | Halfway | 580 to 720 | | 61,000 to 98,000, in four reads | **15,100** |

The cores were busier in the run of 61 to 98 s, by about a quarter if the plain sum is a guide.

**Halfway through a burst the aim of 3 times is out of reach this way.** The read must join a million new keys with their rivals, at 5 µs of CPU each, where the plain sum takes 0.03 µs a row. Only a stored position for each death would avoid that, which is a new format.
At 40M keys, a node also failed to remember the lookups of its fourth and later cuts. Each takes megabytes of the 16 MiB that it keeps, and the cache seems to prefer its older entries.
