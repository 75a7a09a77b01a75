# Starting up: class archives for commands, and none for nodes

Figures are single runs on a shared machine, where everything took about twice as long as on an idle one.

## A short command

`tidewater sql "SELECT 1"` took 1.6 s, of which the cluster's part was 10 ms. We took that for class loading, and archived the
classes. It then took 1.3 s, so the guess was mostly wrong. The JVM's class-loading log, with times, showed the rest.

| Cost | Time | Removed by |
|---|---|---|
| picocli reading the options of fifteen commands | 0.45 s | Registering only the one that is named |
| Loading ciphers and authorities for a plain HTTP call | 0.25 s | An empty TLS context, unless the address is `https` |
| The ending JVM's wait for a thread in `epoll` | 0.33 s | Shutting the HTTP client down first |

It now takes 0.6 s. `-XX:+AutoCreateSharedArchive` would have been one flag, but two first runs can write the same file at once,
and nothing checks its body. So the run that creates a folder is the only one that writes.

## A node

A node's first half minute of `halyard-burst` takes about 50 CPU-seconds of compiling, a sixth of it for Lucene and another sixth
for Parquet. We expected JDK 25's ahead-of-time cache, which holds linked classes and method profiles, to remove much of that.
It was trained on one node under the same workload.

| | `up` | CPU in the first 25 s at 2M rows/s | Of which the two compilers |
|---|---|---|---|
| Without | 4.6 s | 426 s | 86 s |
| With the cache | 3.6 s | 382 s | 79 s |

It keeps profiles and no code, so the compiler has the same work, only sooner. Both runs missed the same limits while cold.
Making it takes a running cluster, 35 s and 100 MB, on each machine and after each build. We left it out.

## `load`

Two million rows of CSV took 7.5 s on one thread, and parsing was under a third of that. The rest, checking and converting
values, now runs on up to four chunks at once, and it takes 4.6 s. A chunk's findings are appended to the file's in order, so the
first bad line is still the one that is named. The chunks are the batches, cut by the rows' text alone, so a file that an
earlier release began is resumed at the same row.
