# DuckDB in a process of its own

## Problem

DuckDB ran inside the node. `SELECT count(DISTINCT body)` over 1,000 cells of 1 MB aborted it with `std::terminate`, and the client's retry
aborted a second node. `approx_top_k` in a million groups took a 3 GiB node past 5 GB. Neither used a function that
[the size guards](sql-confinement.md) watched, so a longer list would not have helped.

## Choices

Only the chosen options were built. The others were reasoned about.

| Question | Chosen | Against |
|---|---|---|
| What is the child? | A small JVM on the node's class path | A native program would start sooner, but needs a C build and a second copy of the search functions |
| How do rows get there? | One Unix socket for each statement; the child asks for the columns that it reads | Shared memory saves copies, but a row can take 32 MiB and containers give `/dev/shm` 64. Pooled connections need a way to discard a finished statement's messages |
| The limit | The node reads the child's resident memory every 10 ms while statements run | `RLIMIT_DATA` counts each 64 MiB stack and all that the allocator has reserved. A cgroup needs privileges |
| Ending with the node | The child exits when its standard input closes | |
| The guards | Deleted. They refused harmless queries, and no longer protect the log | Without them, `repeat` with a huge count costs a restart and not only an error |

## What it costs

`EngineMeasurements` on two cores of an idle AMD EPYC, with 2 million rows of two numbers and a text of about 25 bytes. Medians and ranges of three
runs, `ee1d908` against `548a51d`; CPU is that of both processes. After any `bin/tidewater` command:

```
taskset -c 2,3 java @cli/target/lib/jvm.options -Xmx3g -cp 'cli/target/lib/*' scan/src/test/java/io/tidewater/scan/engine/EngineMeasurements.java
```

| Milliseconds | In the node | In a child | CPU in the node | CPU with a child |
|---|---|---|---|---|
| Start and first statement | 566 (539–590) | 1,104 (983–1,117) | | |
| `SELECT $1 + 1` | 0.96 (0.90–0.97) | 1.36 (1.12–1.52) | 1.08 | 1.73 |
| Group 30 rows | 0.98 (0.80–0.98) | 1.42 (1.36–1.56) | 1.13 | 1.64 |
| Group hot numbers | 23.8 (23.6–25.3) | 37.7 (31.0–37.8) | 23.9 | 52.8 |
| LIKE over hot text | 104 (99–116) | 122 (111–124) | 104 | 175 |
| Group a Parquet file | 45.6 (45.3–47.1) | 44.9 (44.9–48.6) | 55.3 | 56.9 |
| Return all rows of the file | 203 (192–268) | 253 (246–288) | 272 | 386 |

Files cost nothing more, since the child opens them. Hot numbers cost 29 ms of CPU more for 24 MB. They are copied six more times (into a builder, a
batch, a native buffer, the kernel, a native buffer and the heap), which at 10 GB/s would take 14 ms; shared memory would leave one copy, or 2.4 ms.
That was not pursued, because lookups and plain rollups of hot rows do not use DuckDB. A small statement pays half a millisecond, presumably
for its connection and its thread wake-ups; that was not profiled. Runs of text are copied at once, which was not measured by itself.

An idle child has 57 MB of its own, 14 threads and no measurable CPU. It starts in 0.45 s, with 0.8 s of CPU, and no one step dominates; C1 alone
saved a fifth of the CPU, and was not taken because the copying loops run there. `up` with three nodes went from 6.9 to 8.0 s on four cores, and
from 12.0 to 14.3 s on two (medians of three). A class archive for the child is the next thing to try. After a large query the allocator kept
up to 900 MB, within the limit.

## Who is to blame

A query that can never fit must not be retried, and the others must not be told that they can never fit. The process's memory has no owner, so a
statement is blamed only if no other can have done it: if it was alone, or for memory the only one that the engine had worked on for 50 ms. Blaming
the longest would blame an honest scan for a quick bomb. The price is that beside another heavy statement, a hopeless one gets `OVERLOADED`. Two
copies of `len(list(body))` sent together got one `OVERLOADED` and one `TOO_LARGE`, in eight tries of eight.

### What ended statements leave behind

`LeastNodeTest` once failed with `TOO_LARGE` for a query that fits. Twelve repeats passed, so the process's memory was sampled in a passing run. It began at 56 MiB, stood at 100 to 110 between statements after 15 s, and peaked at 128 of its 153.
The growth was spread over the heap, the C allocator and DuckDB's, and trimming freed nothing. So a statement that is alone may have less than half of a new process's room, and the rule above blamed it all the same.

A statement that began in a process with over a quarter of its room gone now runs again in the next one, and is judged there. A hopeless one can therefore cost one restart more.

| The limit, lowered for the trial | Before | After |
|---|---|---|
| 124 MiB | Not run | 4 of 4 passed |
| 114 MiB | 1 of 3 passed | 1 of 5 passed |

**So the fault in the rule is mended, but the trials do not show that it caused that failure.** At 114 MiB even new processes were full within two seconds, of statements that came and went while the blamed one ran. Counting those would leave no
hopeless statement blamed on a busy node.

## What went wrong

- **Running lost statements again after a random pause** did not part them. The test's crashing statement killed its innocent neighbour three
  times, since both waited for the same new process. They now take turns, and the light ones go first.
- **Starting the child in the constructor** made every scan test start three JVMs, and a recovery test that runs no SQL hung, probably because a
  starved task was hedged before it reached its latch. A bare engine now starts at its first statement, and a node starts it at once.
- **The first measurement crashed the old engine**, and gave different sums on each run. That looked like a wrong answer in the release. The fault was
  the measurement's: it gave its columns field IDs 1 and 2, which are `_partition` and `_position`, so the old code wrote 8-byte positions into a
  4-byte vector. With other IDs, both engines give the checksum of the generated rows.

## What remains

With a random child of three killed every second for 12 s, all 80 reads of a view under writes were exact, the slowest lookup took 1.2 s, and the
slowest write 0.16 s. A view whose expression can never fit is accepted, and restarted each node's engine about every 5 s until it was dropped; writes
and lookups went on. A client can likewise keep a node's SQL restarting. Only Linux has the hard limit.
