# Why a read was slow

**Problem.** A read asks every node, so its tail is the sum of all their stalls, and nothing said which stall it had met.

A query now keeps its one longest wait: a cause, a node and a time. A full trace was only reasoned about. It would cost every lookup a list for each
node, and the longest wait answers the question. A worker reports how long it ran, and the rest of a task's round trip is put down to messages.

All profiles and counts below come from four cores of a shared, overloaded machine, unless they say otherwise.

## A backlog of cuts fed itself

We started three cold nodes under 50,000 rows and 65 reads a second, with a table of 2,000 partitions and no mirrors. They never recovered: after 40 s reads
timed out, and acks took 30 s. We had expected DuckDB or old cuts to be at fault. But 265 of 286 slow reads had waited for their cut, and the largest item in the
profile, after the compiler and the log, was leaders answering that they could not give one.

The log's thread had fallen behind, so leases had lapsed. Each waiting query asked all leaders and their followers again every 50 ms, at a
cost that grows with partitions, and that took the CPU which the log needed to renew the leases.

| Option | Verdict |
|---|---|
| Longer pauses between tries | Not tried. The work would still grow with the backlog, and a failover would be felt for longer |
| Take a place before choosing the cut | Not tried. A query that waits for its token would hold one |
| **Two rounds at a time for each table, and all who come meanwhile share the next** | Chosen |

A shared round carries no tokens, since one that is not yet replicated would hold up everybody. A replicated token is nearly always inside the cut, and a query
whose token is not asks again by itself. With that, the same start caught up within 25 s of load.

## What a lookup costs

In that run's profile no part stood out. Of the samples in scans, SQL and cuts, files took 24%, the coordinator's side of the scan 16%, proving
positions 5% and the key index 5%. Within files, 20% went to naming the cached copy by an MD5, leasing it and checking it with `stat`, and 6% to opening
and closing it. Whole files now stay open between lookups. We had suspected the key index's lock; it was the longest wait of 4 slow lookups in 2,106.

Three kinds of lookup still went to DuckDB, now in another process:

| Lookup | Was | Is |
|---|---|---|
| Many callers with one new statement | Each parsed and planned it | One does, and the others wait |
| Literal SQL | Parsed and planned for each value | Shares a plan, if Java alone can read every literal as a filter. Elsewhere a parameter might not act quite as its literal, so the text runs as written |
| The latest rows of a key | All of the key's pages were read, and each node ran a statement | Java keeps the best values so far, and reads files best first. In the test, 3 files of 8 |

A lookup also copied every wanted column for 2,048 hot rows to pick one, and now loads the others only for rows with its key. None of these changes was timed by itself.

## The burst's tail

One run of 65 s on 32 idle cores, without real-time priority, had a write-to-answer p99 of 149 ms, and an ack p99 of 100. A second run fell behind in its writes, with
an ack p99 of 5.6 s, on a host that kept its cores waiting more.

| Longest wait of lookups over 50 ms, in 60 s | First run | Second |
|---|---|---|
| The cut | 96 | 1,650 |
| Messages | 14 | 60 |
| The key index | 8 | 21 |
| Cached files, hot rows, the list of files, planning | 0 | 8 |
| The store | 0 | 0 |

We had expected merged files coming back from the store, and found none. No collector pause was over 38 ms. So most of the tail is the write's own, and nearly all the
rest is the cut. The likely reason, from reading: a leader whose appends are 8 ms old must hear its [followers](followers-vouch.md) before it gives one, and
so waits for the threads that wait for the disk. Taking the cut and the rows in one trip would not help with that, and was not built.

## Whether the rollup caches pay

We counted the rows that scans read for each of ten aggregates a second over the last 10 s, beside 40,000 new rows a second on three nodes.

| Caches | Rows for each query |
|---|---|
| All three | 12,100 |
| Without the coordinator's | 19,700 |
| Without the workers' of hot ranges | 12,300 |
| Without the workers' of files | 13,200 |
| None | 337,000 |

We had hoped to delete the workers'. On three nodes they add little to the coordinator's. But that one lasts 3 s, so it misses when a large cluster spreads the
question over many coordinators, and the second row shows that the workers' then save 94%. All three stay.
