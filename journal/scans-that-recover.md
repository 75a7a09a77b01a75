# Scans that outlast a dead node and a store outage

**Problem.** Two promises held only in part. A task whose node died after its first page failed the query. And with the store down,
one file that no living node had cached failed a query of the last minute, although the hot window held every row that it wanted.
Killing a node causes exactly that, since a fresh file is cached only by its writer. Both were found by reading the code.

**What makes it hard.** The catalog does not record which positions a file holds, and compaction mixes recent rows into files with
older ones within seconds. So the rows of one failed file cannot be named and fetched from somewhere else.

All options were reasoned about, not measured.

| Option | Why not |
|---|---|
| Record each file's ranges | Hundreds of ranges for each file, in manifests that must stay small at millions of files |
| Cache each fresh file on a second node | Doubles the traffic and cache use of every seal and merge, for a rare event |
| Ask the hot tier first whenever the store is down | The first queries do not know yet that it is. Every query would read whole windows, even when all files are cached |
| Read the window, and the newest version's files for the rest | The merged file that failed also has older rows, so it is still needed |
| Resume a task from its last row | DuckDB gives rows in no fixed order |
| **Hold rows back, and on failure read the window and an older version** | Chosen |

The older version is what proves that nothing wanted lies before the window: its files' bounds on time end before the query's
start. It is not pinned, because that would keep garbage for hours. No name is used twice, so a file that has gone can only fail.

**Hedges** use the same holding back: two runs of a task race, and one's rows are dropped whole. A hedge wins only by finishing, which
keeps the rule simple, and only if it covered something; otherwise a follower that lacks the rows would win at once, again and again.
The 500 ms and the limit of 8 are judgements. We did not tune them.

**Measured** once in `OutageReadsTest`, at a load of 150 on 32 cores: with the store down and the file's writer killed, a table, a view
and a search each answered exactly, in about 3 s. Each failed fetch waits 400 ms for the store to come back, and each query tries the
file several times before it turns to the window. Remembering for a few seconds that a file failed would save most of that.

**Large results.** At first a task that had sent 16 MiB passed its rows on, and then failed with its node. Three remedies were
reasoned about, and the last was built:

| Option | Why not |
|---|---|
| Run it again, skip the rows that were passed on, and compare their checksum | An aggregate's rows come in no fixed order, and its floating-point sums differ |
| Keep every task's rows on the coordinator's disk until it ends | A task of 1 GiB of files gives about 8 GB of rows, so an export's first row would take many seconds |
| **The same, with tasks of a few row groups wherever rows stream** | Chosen. It needed [parts of files](sharing-a-scan.md), and it also lets a LIMIT stop after 4 MiB on each node |

**What is left.** A task still fails with its node if its rows exceed 1 GiB or the spill space. An uncached file that turns up
during an outage, after rows have left, fails the scan. A node
that started during the outage remembers no older version. Remembered versions thin out with age, so a query that reaches back
nearly to the window's start may find none old enough.
