# DuckDB gets no threads of its own

**Problem.** In the first `halyard-burst` run, at 15% scale, the threads that call DuckDB used 1.9 cores. A final aggregate of about
30 partial rows took 76 ms of CPU, and a lookup's SELECT took 9 ms, against 1 ms in a loop. `perf` showed mutex calls under
`BufferedData::Participate`: a background worker had taken the statement's only task and was waiting for our scan, while the calling
thread spun until it finished. All figures are from a shared machine under heavy load.

**Options.**

| Option | Verdict |
|---|---|
| `threads = 1` | No spinning, but no parallel scan of history |
| Two databases, one serial and one parallel | Only reasoned about: the memory limit would have to be split between them |
| **All threads external; lend them after 30 ms of CPU** | Chosen. Small statements cost the same as with `threads = 1` (2.6 ms for a small GROUP BY in both) |

We also drive the statement ourselves until its first rows, and sleep when others have its tasks. The same run then used 0.18 cores
in those threads, though by then rollups and views had left DuckDB too. Spinning remains possible in the middle of a long streamed
result while threads are lent.

**Prepared statements pay less than we hoped.** DuckDB binds a statement again on every run if it reads a table function of the C
API. Keeping it saves the parse and one of two binds: 0.6 ms against 1.0. Each input was at first a SELECT that DuckDB parsed on each
bind, which took a lookup from 0.85 to 1.6 ms, so plain inputs now go straight to the table function.

**Traps.** The C API cannot bind `$3` unless `$1` and `$2` are used, so such statements are prepared again with named parameters. The
optimizer may turn a window into a self-join, which reads a stream twice; that rule is off.
