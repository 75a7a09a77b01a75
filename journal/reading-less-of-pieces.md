# Reading less of a view or index

## LIMIT and totals

**Problem.** Every read of a view sent all its partial rows to the coordinator, where DuckDB merged each group. `LIMIT 3` cost as much as the whole view.

Pieces are sorted, but a merge of all nodes' pieces in order would need every one open at once, and a new protocol. **Reading twice** needs
neither: the first keys that arrive become filters, and block bounds do the rest. A view under 2 MiB is read once. `ORDER BY` gains nothing.

For totals we first thought of rewriting the statement over the states. It is simpler to leave it alone: a sum of sums is the same if the keys
that it never mentions are null, so nodes null those and merge. Rows from anywhere else may keep their keys. `count(*)` of a view still needs every group.

That was still ten times the cost of a repeated total over the table, whose files keep their rollups. So pieces now keep theirs.

CPU-seconds of three nodes on a shared machine, for 16M rows and a view with as many groups, which is the worst case:

| | First time | Fourth |
|---|---|---|
| A sum over the table | 1.7 | 0.02 to 0.09 |
| Over the view, merging every group as before (with a `count(*)`, which forces that) | 5.7 to 12 | 3.6 to 3.8 |
| Merged on the nodes | 2.3 | 0.58 |
| And kept with each piece | 2.0 | 0.04 |
| Over a view by the hour, with a fortieth of the groups, run after the others | 0.15 | 0.02 |
| `LIMIT 3` | 0.18 | 0.09 |

The first runs include compiling. A view with a group for each row costs about what its rows do, and no less.

## Searches

A profile of the burst with 10 million notes (three nodes on 18 cores, 20 s, async-profiler) gave views and the index 0.88 cores.

| | Cores | Floor |
|---|---|---|
| Making and merging the views' pieces | 0.25 | 0.08, at 20 ns a row |
| Indexing | 0.07 | 0.1, which was guessed too high |
| Serving reads, nearly all of them searches | 0.47 | |
| Of that: fetching the hits' values | 0.26 | |
| Of that: Lucene's postings; grouping | 0.04; 0.04 | |

We had expected Lucene to be the cost. It was a cache miss for each of three columns of each hit. Two of them could not change the answer: one
only met a filter that the block's bounds already showed to hold, and the time was rounded to a minute in which the whole block lay. Such columns are now
filled with a constant, and values are appended in bulk. The search's p99 was 298 ms in that run, on a host that was short of CPU. It has not been timed since.

Keeping each saved piece's answer for a repeated search was not built: it would help only words that are asked for again.
