# Leads that nobody has followed up

Testers and developers (all models) saw these once, or only read them, while 0.4.0 was being finished. None has been repeated, so none has a test. Those that could lose or change rows come first.

| Part | Lead | From |
|---|---|---|
| Store | A node that runs while its voters move to a copy of the store stops only after a few requests. If its old store is down it stays a member, and may commit there later | Reading |
| Store | After a restart, DDL can enter a definition in an old copy of the store | Reading |
| Store | A store that was moved under 0.3.0, and committed to since, can keep manifests that name the old place. Backup and restore mends it | Reading |
| Store | The cluster record, the pointers and views' manifests have no checksum. `restore` does not look inside the data files of a backup by 0.3.0 | Reading |
| Status | Java's `status(id, sequence, 0)` asks about whichever batch has the sequence, so `not_written` can later become `written` through another holder | Reading |
| Retries | In a restored backup, or a table of 256 versions, mirrored rows after a swap of names can pass for a retry of a batch of the first schema | Reading |
| Watermarks | If a view fails on a row in a new leader's first step, its watermark stays `null` | Reading |
| Values | Whole numbers in CSV or JSON text go into REAL or DOUBLE as the nearest value. Parquet's floats go into DOUBLE by their spelling below 2^24, and exactly above | Seen once |
| Values | pyiceberg's `!=` and `NOT IN` return the rows from before an `ADD COLUMN`. It may be pyiceberg's own fault | Seen once |
| Values | JSON keeps DuckDB's lenient spelling, such as `[1,2,]`, on the PostgreSQL port and in Arrow and CSV. COPY writes an interval's `month`, where PostgreSQL has `mon` | Seen once |
| Rights | A plain view's text, with its literals about another table, is shown to readers of its first table | Seen once |
| Controller | If the quorum goes while a floor's edit is in the store's record, the store renews no lease, and all nodes stop after 10 s. A table whose floor is due cannot be read without the quorum | Reading |
| Controller | A moved voter that wins an election in a store outage stops the controller, and does not give way | Reading |
| Controller | A fresh cluster of three has a few times not served within 60 s, on an overloaded machine that kept no logs. Ports may have clashed. In 79 further starts the slowest took 11 s | Seen, not repeated |
| Log | With a stuck partition, a node's folder grew to four times `hot.max_bytes`. A recovery's fetch does not dial again if its stream dies in silence just after the fence | Seen once; reading |
| Disks | Running queries and a merge's scratch files can take the room that a seal needs. A partition that could not seal on a full disk was not moved | Reading; seen once |
| Links | An idle detour keeps its relay, so the next call can wait for a frozen node although the direct link is whole. Mirrors take no detours, and view reads then took up to 5.7 s | Reading; seen once |
| Backup | One table's missing file fails the backup of all. After a move of the store, a damaged manifest stops that table's commits | Reading |
| Tokens | A cut from one restored backup gets `INVALID_TOKEN` in another, although no column changed | Seen once |
| Memory | With `query.spill_bytes` at 200 MiB, paused cursors fail with a retryable error where 0.3.0 finished. A task that is 1 GiB ahead of its reader gives way after 5 s | Repeated; by design |
| Memory | Queries over rows of 19 MB ran out of memory twice. Under 160 clients, a small read of 1 MB rows got `TOO_LARGE` and not `OVERLOADED` 7 times in 305. An index keeps nulls at their full width | Seen |
| Memory | `INSERT ... SELECT` of over 12 MB may wait for its own tasks on a node under 430 MiB. A `LIMIT 1` lookup of a key with millions of rows timed out in a table of 1,000 columns | Reading; seen once |
| Refusals | HTTP writes count a table's omitted columns toward 32 MiB, and a block its first column. Refused although valid: pgJDBC's `setDate` in `INSERT ... SELECT ?`, its arrays in simple mode, and psql's `\sv` | Seen once |

No tester has run these on 0.4.0: more than two shards, a growing ring, Spark, the Java client behind a proxy, `deploy/`, store credentials, keys through an upgrade, and drain or `declare-gone` under load.
