# What the fixes of 0.6.0's bugs cost the main job and an edit

**Method.** `bench/measure halyard:10,halyard-burst:15 --warmup 12`, with default settings, on an idle virtual machine with 32 AMD EPYC cores. The two builds took turns, three times each.
Every run had 9,846 right answers and no wrong one, and held every limit. The cores waited 3 to 36 s a run for their host.

Each run then started three fresh nodes without a warm-up. It sent 20 untimed UPDATEs and then 30 single-row edits of each kind over HTTP, to a keyed table of 500,000 rows, and loaded 100 files of one row into an empty table.

| | `c8811889` | `eabeb033` |
|---|---|---|
| `halyard`, thousand rows for each CPU-second | 231; 241; 212 | 225; 226; 239 |
| Write-to-answer p99, ms | 39; 37; 37 | 42; 41; 31 |
| Durable ack p99, ms | 1,007; 1,070; 1,061 | 888; 956; 1,028 |
| `halyard-burst`, thousand rows for each CPU-second | 538; 502; 554 | 526; 555; 572 |
| Write-to-answer p99, ms | 39; 53; 37 | 47; 39; 34 |
| Ack p99, ms | 26; 27; 22 | 27; 24; 21 |
| Durable ack p99, ms | 1,378; 1,276; 1,111 | 1,411; 1,418; 1,197 |
| Median UPDATE, ms | 98; 107; 99 | 105; 98; 103 |
| With a producer | 132; 145; 143 | 148; 135; 152 |
| Median DELETE with a producer, ms | 124; 136; 141 | 127; 119; 124 |
| `load` of 100 files, s | 5.4; 3.1; 3.0 | 6.6; 5.1; 5.9 |

No cost shows for the main job or a single edit. `load` takes about 25 ms more for each file, for its claims.

The fixes were timed only together, and long bursts were not run. `eabeb033` lacks the later ones: the budgets of footers, commits on a slow store, early copies of a DELETE's positions, floating rows, and the mends of the regressions below.

## What the fixes broke

Independent testers (models) were each given some of the fixes for about half an hour, with 0.6.0 to compare. The first three found 14 regressions that the fixes' own tests had passed.
Among them were a `load` that skipped a file in silence, three false answers to status calls, a leak through a view's barrier, and DELETEs that took other rows than PostgreSQL's.
Most came from the parts of a fix that went beyond the bug's own scene: guessing what a status call is about, taking any table under a reused name for a copy, and guarding the branches of a CASE.
Three more testers found no further regression in their parts, apart from a slower failover from a leader that cannot receive large packets. They did find four bugs that 0.6.0 has too.
