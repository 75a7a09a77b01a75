# Leads that nobody has followed up

Testers and developers (all models) saw these once, or only read them, while 0.4.0 was being finished. None has a test. Those that could lose or change rows come first.

| Part | Lead | From |
|---|---|---|
| Store | A store that is exchanged between a commit's look for its objects and its PUT of the pointer, for one with the very same pointer, can be given a name that it lacks. A deletion that is under way still lands too. No S3 request is known that closes either | Reading |
| Store | A node that never saw an old copy's lost commits can hand out the copy's Iceberg version until the committer's finding reaches it | Reading |
| Store | Two stores that replicate to each other within one request's time pass for one | Reading |
| Store | While the voters move to a copy of the store, a node that is left running can commit its own table to the old one. The new store is then refused for that table, and named. A `PURGE` on an old copy leaves the table's files in the right store | Seen once; reading |
| Store | A store that was moved under 0.3.0, and committed to since, can keep manifests that name the old place, so outside readers fail. Backup and restore mends it | Reading |
| Views | An index piece that was merged after a `DROP COLUMN` which an old copy of the store lacks, with no later row saved, passes the check against its table and lacks that column | Reading |
| Watermarks | If a view has failed on a row, its partition's watermark is `null` under every later leader. A view that is dropped and made again under its name starts a new watermark | Reading |
| Values | On the PostgreSQL port an untyped parameter is text in a UNION whose other side names an outer query's column, `interval '03:00:00 ago'` is positive, and an unknown word after a time is dropped for a TIMESTAMP | Seen once |
| Retries | With more than about ten unfinished split writes of floats under one Python producer ID, a mended float can still double the oldest. So can a parser that misreads floats otherwise than pandas' default | Reading |
| Values | On the PostgreSQL port, a literal's numeric offset in `BETWEEN`, `BETWEEN` on rows, and `ts IN (?, now())` may count an offset that PostgreSQL ignores. An untyped `9` in a row beside a DOUBLE may be compared as text | Reading |
| Values | `sql --format csv` has no place for the stale partitions of a `stale_ok` SELECT. A Parquet file that was sorted in Arrow after `from_pandas` has a stale range index, which `load` gives as pandas would | Reading |
| Controller | After about 25 rounds of damage to one voter's files, restarts and pauses, three serving nodes were not all `caught_up` for 60 s. Nodes that had moved to a copy of the store did not serve within 90 s. Neither run kept logs, and neither repeated | Seen once each |
| Controller | A cluster whose processes are stopped for over half of the time, in pauses of seconds, did not start or finish a restore in 120 s. Of 45 fresh starts on an overloaded machine, only one with a clash of ports failed | Three runs in one process |
| Controller | A running leader's closed Raft segment that is damaged on disk may keep a lagging voter out until the next snapshot. The lag would show | Reading |
| Controller | Only `caught_up` shows a broken link. A new leader of the controller believes a one-sided cut after 3 s, and starts the time to replacement again. A replaced node that restarts may get replicas back until it is replaced again. Two nodes that are cut from the same peers are not replaced | Reading |
| Uploads | An upload that lost a reply counts as slow, so the next one that loses a reply waits three times as long for its copy. `system.failures` does not name a silent upload | Reading |
| Disks | If over a third of the nodes lack room for a seal, nothing moves. Running queries and a merge's scratch files do not give way to a seal | Reading |
| Links | Mirrors and trips take no detours. Over a broken link view reads took up to 5.7 s, and key lookups 10 s | Seen once |
| Memory | With `query.long_concurrency` raised and the spill folder full, one of 16 paused cursors was refused with `OVERLOADED`. A task that goes on after a long pause fails with `UNAVAILABLE` if its rows have moved to files | Seen once; reading |
| Memory | DuckDB refuses, with `TOO_LARGE`, to sort about a thousand rows of 1,000 columns on a node of 1.5 GiB. An index keeps nulls at their full width | Repeated; seen |
| Memory | A native result stays for up to 60 s if the request for its next page is refused early, or its client's host vanishes without closing the socket | Reading |
| Refusals | A PostgreSQL block may count its first column toward 32 MiB although it is omitted | Seen once |

No tester has run these on 0.4.0: DuckDB as an Iceberg reader, whose extension could not be installed; 48 or more nodes; the console, pgJDBC and asyncpg under faults; and a restore with separate roles.
