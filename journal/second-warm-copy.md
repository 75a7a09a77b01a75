# A second warm copy of recent files, and places that cannot all be taken

**Problem.** A file or piece was cached only by the node that wrote it. When that node died while the store was slow, the others
had to fetch a third of all recent data at the store's pace. The reads that waited filled every place on their coordinators, so a query
on a one-row table of its own waited behind them.

## Where the second copy comes from

Only the last two were built. The others were reasoned about.

| Option | Why not |
|---|---|
| Read the dead node's rows from its followers' logs | They keep a window of seconds, and nothing of merged files or pieces |
| A second node fetches each new file from the store | It doubles the store's traffic, and is slowest just when it is needed |
| Send every written file to a second node | The burst writes some 100 MB/s. At the 4 to 6 CPU-s per GB that [filling the cache](file-cache.md) cost, that is half a core, mostly for files that no query opens |
| Copy only once the store is slow | It is too late if the store slows and the node dies together |
| Copy only what queries have read | Mirrors answered the lookups, so no file was read until the kill sent some to the files. See below |
| **Copy at a fixed pace, first what queries have read, and those without limit while the store is slow** | Chosen |

The copy goes to the node that scans already turned to when a writer was down, so planning did not change. Views choose among all
nodes and hedges choose by their first file, so those can land elsewhere. Hence any miss first asks the two nodes that rank highest for
the key: one of them is the twin, whoever the writer was. That costs a read of cold history two round trips inside the cluster.

Lending has a trap. A reader that finds a damaged page drops its copy and tries again, and would borrow the same damage for ever.
So a lender checks its blocks first, and a node that has dropped an object goes to the store for it.

**What it leaves open.** At the burst's rate the pace of 4 MB/s covers the small files only, until the store has been slow for a while.
Files that only a mirror's loss would make queries read then have no copies.

## Places

| Option | Verdict |
|---|---|
| A full set of places for each table | Not tried. A hundred tables would have no bound between them |
| Even shares, and a quarter as many places in reserve for each table | Chosen. It needs no knowledge of why a table is stuck, so it also covers views |
| A task says that it is fetching, and its query gives up its place | Chosen as well. Shares alone would leave recent lookups behind cold ones of the same table |

## Measured

Three nodes, the store and the generator shared four cores of a busy machine. 60,000 rows a second came in, half of them up to 20 days late, with
15 lookups, 15 view reads and 5 reads of a one-row table a second. The store went to 1.5 s and 150 kB/s, a node was killed 10 s later and
started again after 10 more. Each figure is the worst p99 of any 5 s from the kill on, in one run.

| ms | Lookup | View | One-row table |
|---|---|---|---|
| 0.2.0 | 32,036 | 35,318 | 14,183 |
| With copies and shares | 561 | 426 | 551 |
| The same with mirrors switched off in the code | 707 | 2,071 | 391 |

The later rows also have this release's other changes, among them views that no longer remake a lost leader's pieces. Copies and shares
were not measured apart. Without mirrors, a few view reads took about one round trip to the store, at the kill and after the restart. We did not find
out for what.

## Two mistakes that a larger machine showed

These runs had 32 idle cores, and copied only what had been read.

With 200,000 rows, 60 lookups and 60 view reads a second, every 5 s had a p99 under 0.8 s but one: at the kill, lookups had 19.9 s, with a median of 4 ms.
We take those for lookups that fell from their mirror to files which no query had opened. Unread files are now copied too.

The store first counted as slow for 30 s after any request had taken a second. Large uploads do that, so two bursts of 90 s copied 4.6 and 12.7 GB, where the
pace allows 1.5. It now takes four slow answers in a row. Neither change has been measured on that machine. On the four shared cores, with 100,000 rows, 60 lookups and 30 view
reads a second, the worst p99 from the kill on was then 0.9 s.
