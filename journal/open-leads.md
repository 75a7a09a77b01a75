# Leads that nobody has followed up

Testers and developers (all models) saw these once, or only read them, while 0.4.0 and 0.5.0 were being made. None has a test. Those that could lose or change rows come first.

| Part | Lead | From |
|---|---|---|
| Store | A way to the store that leads to an up-to-date copy for just a commit's PUT, and back before its last look, goes unnoticed. A deletion that is under way still lands too | Reading |
| Store | Only commits and edits are put to the voters. A leader on a copy can raise the epoch ceiling there for some seconds, and views' manifests are not checked | Reading |
| Store | A leader that dies between seeing a successor's record and committing that leaves the next to serve in an outage | Reading |
| Store | A node that takes its store for a copy cannot be cleared while no other can confirm it | Reading |
| Store | A copy of the store is told apart by its address only. One that is served under an address that the original has or had passes, and so does any for a node from a 0.3.0 folder that joined during an outage, until its proof. The voters refuse its commits. The nodes' greeting has no incarnation | Reading |
| Store | A restore does not hear a running survivor that knows none of the new voters' addresses for the store and cannot prove it anew. It goes ahead as if that node were stopped | Reading |
| Log | A leader that has not heard of a replacement, and has never heard the successor, still counts the replaced process if that has its address. So might a follower | Reading |
| Store | Two stores that replicate to each other within one request's time pass for one | Reading |
| Store | While the voters move to a copy of the store, a node that is left running can commit its own table to the old one. The new store is then refused for that table, and named. A `PURGE` on an old copy leaves the table's files in the right store | Seen once; reading |
| Store | A store that was moved under 0.3.0, and committed to since, can keep manifests that name the old place, so outside readers fail. Backup and restore mends it | Reading |
| Controller | A partition could not be reached for 60 s after a node came back empty. The run kept no logs | Seen once |
| Controller | Voters keep an old address of the store as an alias for good | Reading |
| Links | A relayed merge waits out its whole time if the relay's link goes silent after the direct one was mended. The Java client throws for a member that an earlier release registered under a bad name | Reading |
| Controller | A restore's wait starts again if the leader that began it dies, or had begun to move pointers. Going back from a replacement that was registered at an unreachable address takes `declare-gone` | Reading |
| Refusals | On the PostgreSQL port an INSERT of a value that needs a type waits for the SQL process | Seen |
| Controller | After about 25 rounds of damage to one voter's files, restarts and pauses, three serving nodes were not all `caught_up` for 60 s. Nodes that had moved to a copy of the store did not serve within 90 s. Neither run kept logs, and neither repeated | Seen once each |
| Controller | A cluster whose processes are stopped for over half of the time, in pauses of seconds, did not start or finish a restore in 120 s. Of 45 fresh starts on an overloaded machine, only one with a clash of ports failed | Three runs in one process |
| Controller | Only `caught_up` shows a broken link. A new leader of the controller believes a one-sided cut after 3 s, and starts the time to replacement again. A replaced node that restarts may get replicas back until it is replaced again. Two nodes that are cut from the same peers are not replaced | Reading |
| Upkeep | `system.failures` does not name a merge's silent upload. A node without replicas is never found cut off, so it stays a committer, and its merges count as lost until a detour is found | Reading |
| Upkeep | Adding a dotted column to an upgraded table rewrites all its files from before 0.4.0, also those that never had it | Reading |
| Disks | If over a third of the nodes lack room for a seal, nothing moves. Running queries and a merge's scratch files do not give way to a seal | Reading |
| Links | A read's call to a mirror's owner takes no detour | Reading |
| Memory | With `query.long_concurrency` raised and the spill folder full, one of 16 paused cursors was refused with `OVERLOADED`. A task that goes on after a long pause fails with `UNAVAILABLE` if its rows have moved to files | Seen once; reading |
| Memory | An index keeps nulls at their full width | Seen |
| Memory | A native result stays for up to 60 s if its client's host vanishes without closing the socket | Reading |
| Controller | After a voter's disk had been full for 10 s, that voter lacked committed changes for over 90 s, and `system.failures` said so. Its log was not kept, and five more runs did not repeat it | Seen once |
| PostgreSQL | A cancel just before pgJDBC's own Sync may be lost | Reading |
| Refusals | `system.queries` gives `TIMEOUT` at a deadline of 2 s or less while a node is paused. `follow` refuses a filter over `* EXCLUDE` of a view, and `CASE WHEN count(*) > 0`, which are harmless | Seen |
| Kafka | The sink stops, even with a dead-letter queue, if a record among those that create its table has a name that no column can have. A record with 1,500 new fields held its partition for over a minute | Seen |
| PostgreSQL | A view's latest rows with nulls first and no start time need a mirror of the whole view, and a search's ranking does not take nulls first. A driver's INSERTs were not tested under overload | Reading |
| PostgreSQL | asyncpg's floats are refused in `unnest($1::numeric[])`, and as a `numeric` in a set operation | Seen |
| Log | No simulation reaches a block whose record is of an epoch that its own leader has fenced (`Upstream.follow`) | Planted bugs |
| Reads | Scans and pieces still have page messages of their own. A flood can delay one node's answers to probes, so that it is found slow | Reading; seen once |
| Hubs | With buffers that hold less than the mirrors' lag, [the simulation](shared-passes.md) still collapses. Lookups whose mirror did not fit have no budget for the cluster. A new leader that lacks a mirror's next rows ends it, though a follower may have them | Simulated; reading |
| Roles | Partitions move by count, so in an outage the nodes with the heaviest fill first. The ring does not grow for the speed of disks or the network. The Java client routes only whole-number keys that are parameters | Seen; reading |
| 300 nodes | Searches and reads of views leave their batches while any handoff exists. Second copies move 100 MB a second. Followers stop vouching once they hear of the next epoch, so a move away from a late leader waits for it | Seen; reading |
| Reads | On saturated cores lookups are [slower than 0.4.0's](reads-on-saturated-cores.md), for an unknown reason | Four pairs of runs |
| Log | On 12 nodes the burst's rounds are an eighth as long as on three, and cost 3.7 cores more. At middling rates, ack p99 is [worse than 0.4.0's](row-path-roofline.md#costs-elsewhere-against-040) | One run; three runs |
| Tests | The log's simulation finds `failed-block-acknowledged` only at seed 2,017. Growth of roles by CPU has run only in simulation, and the benchmark's verdict on a growing durable lag has no test | Planted bugs; reading |
| ERASE | It could make only the pieces in its footprint again, and keep mirrors and the Iceberg catalog while it is pending. Neither it nor `published` is in a simulation, and `check` lacks `published` | Reading |
| Keys | A scattered backfill's cost to the resolver grows with the square of its size. One node writes all position deletes | Reading |
| Disks | Three steps of 244 to 327 ms in a burst whose disk was quick are unexplained. `Writeback` was not timed at Linux's default expiry of 30 s. A surging log keeps no rows for unsaved views, and no fault was tried on one | Seen; reading |
| Log | Copies and checksums of rows take 0.4 cores in the burst. While syncs are slow, `Proofs` takes up to 13% of the log's threads | Seen |
| Split queries | Text and UUID keys split only by hashes, so each part reads all rows. Filters do not pass into UNION ALL. A slow node's part is not hedged | Reading |
| Warm-up | It could replay peers' recent statements. The Python client does not prefer nodes that are ready | Reading |
| Loading | One file goes to one partition, and one thread splits a CSV file into fields | Seen |
| Lake | Durable acknowledgments still miss 1 s at p99, mostly through the commit's round trips. New mirrors and saved pieces are not paced. `HandoffSimulation` makes only seals of one file, and only its first node hurries a whole table | Seen; reading |
| Split queries | Recursive statements are not split, though their hang is mended. | Seen |
| PostgreSQL | A quotient of a subquery's average is refused unless rounded: beside `*`, as a GROUP BY key, and over a materialized view, UNION or DISTINCT | Seen |
| Warm-up | A node that is killed in it and restarts with `node.warm_up=never` keeps its folder. Its private controller writes to the real node's log. A node that goes on duty takes leaderships, reads and hot files all at once | Seen |
| DELETE | Of 48 sent twelve at a time, five got `UNAVAILABLE` with `not_written`. Writes' tokens could carry their count of DELETEs, so that `at` need not refuse them | Seen |
| Reads | A key's `concurrent_queries` is checked only after planning | Reading |
| Warm-up | A new node gets replicas while it warms up, which may be why `grow` stalls for 10 s. Moves for balance could wait until it is fit to lead | One run; reading |
| Reads | No node borrows a file from a writer that is off duty, so lookups once stood for 3 s. A flood's refusals share a thread with writes and probes | Seen once; reading |
| Views | A slow store counts toward the minute after which a handoff runs out | Seen once |
| Controller | For seven minutes of faults on full cores, the nodes were not seen steadily caught up. | [Seen once](runs-release-checks.md) |
| Small machines | All three cold starts with the new task queues had a freeze of 0.9 s in their first 45 s, and none of three without | Too few runs |

No tester has run these on 0.4.0: DuckDB as an Iceberg reader, whose extension could not be installed; 48 or more running nodes; the systemd unit; and Parquet files from fastparquet, which could not be installed either.

## From the fixes of 0.5.0

| Part | Lead | From |
|---|---|---|
| Views | During an upgrade, or while lost lists are made again, a view read at a cut at which a failing row still lived can lack that row instead of failing | Reading; 360 comparisons did not show it |
| Store | A copy from the middle of an ERASE's rewrite passes if it is put in place before that ERASE has reached `erased` | Reading |
| ERASE | A node that went from 0.4.0 through the preview scrubs tables that 0.4.0 purged only when someone waits for one. | Reading |
| Outside readers | A publication uses an earlier delete file without looking for it | Reading |
| Kafka | A second principal's connector is not stopped if the rows are an earlier release's and their principal has no key. A principal that never wrote may keep a producer ID for good | Reading |
| Tokens | Leaders of the preview do not hold back expiring rows, so retention can revive a row while two builds run | Reading |
| Log | A leader with a full disk that lacks many records cannot fetch them | Reading |
| Views | A resting cursor can outlive a replaced piece. After a restart in an outage, `resolved` waits if the table's files are in no cache. A view that does not compile stops DROP COLUMN | Reading |
| Controller | A voter tells a full disk from damage by English error text. Syncs of 2 s on the leader in an outage cost a sound node its lease. A voter that is given five names in place of three does not vote, and a moved one does not say why it waits | Reading; seen once |
| Rights | `FORBIDDEN` against `NOT_FOUND` tells whether a name exists, and a native write by a table's ID is refused in the table's name | Reading |
| Console | It shows a struct's whole-number keys first, and two statements at once get a message about PIVOT | Seen |
| ERASE | It runs a guarded form of its condition, which is proved only on live rows. One that fails on very many dead rows takes a statement for each | Reading |
| ERASE | Once footprints are merged, a later ERASE can expire a read at a write from before it | Reading |
| Positions | An old condition whose positions are too large stays text, and a dropped table is converted only when it is brought back. A failed statement's object stays until the next schema version | Reading |
| Positions | `backup` can give up while many DELETEs are being converted | Reading |
| PostgreSQL | Refused: `jsonb`, `json_agg`, `#>>`, `to_date`, `make_interval`, `initcap`, `width_bucket`, `every`, `LIKE ANY`, `OVERLAPS`, `unnest(a, b)`, ISO 8601 intervals, `'today'`, `date_part($1, ts)` and `EXISTS (SELECT FROM ...)` | Seen |
| PostgreSQL | DDL and session statements are compared only by examples. The label of a rewritten call on intervals can differ in its spaces | Reading |
| Outages | A replica that is made anew in a long outage may lead before it has sorted copies. Many tables on one narrow link, and backlogs of over 1 GB a node, have not been run with seals that are cut to fit | Reading |
| Views | `follow` with `changes` on a plain view is refused even without `since`, once its table has had a DELETE | Seen |
| Outside readers | A filter on `REAL = inf` misses rows in pyiceberg and polars, perhaps by their own fault | Seen |
| Controller | With three voters, moving one to a new address fails writes while the next restarts | Seen once |
| Kafka | Until a sink has seen that Kafka lost a tail, the reused offsets get tokens: one partition confirms a whole topic. A stale broker can give an earlier topic's ID | Reading |
| Producers | A status call can wait for the store though its fence is durable, if its producer wrote again in an outage and the leader then changed. Beyond about 15 unfinished split writes, Python's oldest may be refused after any DELETE | Reading |
| Loading | Amid a file, a total under an unlisted word is data if it is rounded, or alone and short. So is a `Total` among other names that is far from the sum. Quotes join two lines of prose in which no number counts up. DuckDB holds 2,048 rows of a Parquet file outside the heap, whatever their size | Seen; reading |
| Memory | Network threads fill and unmap the files of messages between nodes, so a disk that hangs just after one was made could stop one. Beside a large loan, follows are refused before their own limit | Reading |
| Memory | Shares give way only once a collection has shown a tight heap, and the JVM's own 20 MB are in no share. An answer between nodes is whole in memory while it is encoded or decoded. A leader bounds other nodes' status calls, and an owner their reads of a mirror, only by count. A running ERASE's positions are not counted | Reading |
| Views | Each different dead row on which a view fails still takes one small statement | Reading |
| Memory | `MemoryCeiling` may refuse a statement that reserves much and touches little | Reading |
| SQL | `OuterAsOfJoins` can go with a DuckDB that has its commit `fe9ee98b391`. 2.0.1.0 lacks it, and still averages intervals wrongly | Reading |
| Overload | That 9,500 arriving followers no longer get a node marked slow is not confirmed on real nodes. With thread priorities on, [one flood](runs-floods.md) of 24 starved nodes did not recover | Reading; seen once |
| Restores | On an old copy from before the raise to level 6 that also lacks an ERASE, rows of an earlier DELETE may return, since its positions omit the erased rows | Reading |
| ERASE | One with 4,900 values and a row that fails its cast timed out in place of giving the error | Seen once |
| Kafka | A principal in `tidewater.kafka.*` that may only describe a topic may fail the check of a record's timestamp. Hundreds of partitions in one task are checked one at a time | Reading |
| Python | A bookmark from before the upgrade is refused on a table whose column was replaced long ago | Reading |
| Views | A view whose dead rows overflow a decimal sum listed failures to merge its pieces. Its reads were right | Seen once |
| Controller | The simulation never loses a commit, so it does not reach `PlacementSurvey`. Three empty voters of five were not run. A leap that is interrupted after its write to the record may need `discard-logs` below level 6, if the log nodes have restarted too | Reading |
| Threads | The log's and HTTP's threads still share other locks with virtual threads, such as the router's timer's. Only writes and status calls over HTTP are paced | Reading |
| Store | A node that starts on a late or narrow store takes it for down for 1 to 3 s, and then keeps a window of about 8 | Seen in the scenes |
| Positions | A cut that was read in the other season does not expire if a preview's DELETE with a zoned `TIMETZ` is right on the day of the raise | Reading |
| Tests | `check` has a rule for deleted rows in `stale_ok` reads, but did not meet that bug on `5a5a387d` | Four minutes of `hub-cut` |
| Lake | After a planned restart, the committer found a file of the restarted node missing from the store, and had it made again. No row was lost | Seen once |
| Producers | For a producer that names no `incarnation`, a generation that another restore of the same backup gave out can equal a new one by chance, and a status call with a higher one takes another's batch for its own | Reading |
| Kafka | With 200 partitions in one task and Kafka 20 ms away, no partition opened in 120 s. The proxy was not ruled out | Seen |
| PostgreSQL | Cursors of several connections that one thread uses still wait for each other | Reading |
| Follow | With round trips of 600 to 840 ms, most `follow` calls and 135 of 339 reads got `UNAVAILABLE`. Beside 48 followers on a busy machine, three of five DELETEs failed. A follower that joins leaves its group's last wait running at the leaders | Seen once each; reading |
| Memory | A sort that fits was once refused for lack of memory, 0.4 s after another had been closed in mid-result on the same SQL process. The cause was not shown. `EngineLimitsTest` met it while its tests shared one process. It did not repeat in 155 rounds of closing a sort and running the next, or in 471 of the sort alone | Seen once |
| Disks | A node whose disk hangs while its log has nothing to write is not found impaired, so its seal or merge may wait until it has | Reading |
| Controller | Three voters that were moved one at a time with their disks never became `caught_up`, but the script had left two with old addresses. Under load, `aot-cache` failed once for its own store, and `cluster remove` once said that no node answers | Seen once each |
| Outside readers | Four of 585 filters, all at infinity or the lowest BIGINT, gave other rows in pyiceberg or polars. It looks like their own doing | Seen |
| PostgreSQL | Describing a statement and running it each get the whole `statement_timeout` | Reading |
| Reads | A plan for the cache gets 2 s, so on a cold, starved node each read may be planned by itself. A statement without one that times out in parsing gets no hint | Reading |
| Producers | After an older backup was restored, 9 of 40 holders from the abandoned cluster were told that they do not hold their ID, though nobody did | Seen once |
| Retention | At level 5, a leader that restarts in an outage while a floor is due may refuse fresh rows too. Waivers were not tried with most voters' disks lost | Reading |
| ERASE | A node that was down across the raise to level 6, and starts in an outage, does not use its cached copy of a condition | Reading |

## From the fixes of feature level 7

| Part | Lead | From |
|---|---|---|
| Writes | Rows that arrive between a swap's two renames go to the old table | Reading |
| Keys | Between equal versions from different producers the higher partition wins, also for `load` and Python's generated IDs. Other writers than `load` are not told that their rows lose to a deleted key | Reading |
| Loading | A file that is loaded into a copy of its table is doubled. A key that may only write is not told of rows that retention took | Reading |
| Views | A bucket of time that lies across a retention floor shrinks without a change being reported | Reading |
| Views | Below level 7, an earlier release's piece can lack a failing dead row at an old cut. A view that fails on a live row shows only in its reads | Reading |
| Views | No test covers the expiry of a piece with uncomputed ranges, or their limit of 1,024. `UncomputedRangesTest` assumes exact filters, which real scans do not promise | Reading |
| Positions | A stored condition that DuckDB 2.0.0 misread takes the intended rows after the upgrade, and so other rows than it took. One that cannot be converted outlasts `erased` | Reading |
| Outside readers | Metadata that is found through the pointer shows expired rows until their files are rewritten, and gains its unreadable parent only with the next commit. `backup` dates its lease by its own clock | Reading |
| Outside readers | No test rotates the tag `stable` under a wrong clock with the real driver. DuckDB and Flink have not read the made-up parent | Reading |
| Controller | At level 6, a log that trails every saved placement is noticed only approximately. If a leap makes a ring anew, its nodes get replicas a moment before the record lists them. About 1,000 cold starts take positions past 2^53 | Reading |
| Controller | RATIS-2902 looks unreachable, and was not reproduced. The reflection in `RaftMember.close` can go with a Ratis after 3.3.1 | Reading |
| PostgreSQL | The checks of floats cost scans 10 to 35%, a guarded FILTER 80%, and a formula with a subquery 6.5 times its time | Seen |
| SQL | The extra binding for text that becomes a DECIMAL, and INT96's second decoding, were not timed. A computed JSONB column is JSON in DuckDB's CREATE TABLE AS | Reading |
| Keys | A revocation that a node of 0.5.0 serves leaves no mark, so a simultaneous `key confirm` can undo it | Reading |
| Tokens | A cluster of 0.2.0 has no history until its first leader has read the record, and tokens that it gives before that are refused | Reading |
| Retention | `since` expires without need if a floor and a finished ERASE both lie in its range and it passes only `without_erased` | Reading |
| SQL | DuckDB's later test files raise 385 internal errors on 2.0.1, and its slow ones were not run. A correlated EXISTS over two inequalities compares nearly all pairs | Seen |

## From packing, sorting, layers, edits and imports

[Edits](edits.md), [UPDATE](update.md), [imports](imports.md), [layers](layers.md), [the burst's CPU](burst-cpu.md), [other workloads](other-shapes.md), [late reads](reads-that-bend.md) and [the large ring](steady-ring.md) end with their own lists.

| Part | Lead | From |
|---|---|---|
| Untried by a tester | The rule for reads; faults aimed at a big sort; a flood on the smaller least ring | |
| Tests | `check` never raises the level, and has no CREATE TABLE AS. `MovedSearchTest` passes without the change that it came with | Reading |
| Tests | None covers leaving reads out of the ring's growth, a floor's wait for a pending edit, or real rows across position 2^32 | Reading |
| Tests | `DividedMirrorsTest` once counted three scans where it allows two. Two likely causes are mended. `check` once stalled on a view, at a load over 110 | Seen once each |
| Log | The disk takes 88 bytes a row of the burst: logs 53, the store 21 and caches 14. Batches under 32 rows stay raw | Counted |
| Reads | Leaders give no credits for the general path. A mirror is made whole and then divided, without asking whether its reads pay for its keys. Three of the classes that admit reads remain | Seen |
| Reads | As one flood began on 30 machines, writes and views stalled for up to 7 s | Seen once |
| Cluster | Weight is rows, not bytes or batches. Only the Java client spreads a producer | Reading |
| Cluster | In a surge the ring grows by half or doubles, depending on the moment, and then stays too small for a minute. On three nodes the threads for reads [cost a third more](runs-surge-clusters.md#the-burst-on-three-nodes) than before the work on surges | Two runs; three pairs |
| Cluster | A growth that only makes room for a failure costs up to 12% of the rows, and about 5% for a minute. `MovesUnderLoadTest.aLastingLoad...` does not bound that dip. A wait for served partitions gets `not_leader` while one of them is being handed over | Simulated; reading |
| History | The resolver's steps never tell the days of late rows, so a burst in order of time waits like a scattered one | Reading |
| PostgreSQL | `->>` takes 7 to 9 times as long as in DuckDB's dialect. A view's sum of floats is twice as slow for its checks | Seen |
| History | `bench/history day 40` counts 12 GETs in all for one key's day, of which 3 are for data. The others were not identified. `ListedReads.lookedUp` forgets new entries once a few large ones fill it | Seen |
| Tests | The division of a read's lookup of over 2M rows has none. No test has a slow node or an outage on the default ring of 7 to 11 nodes | Reading |
| Clients | A record that spans several sequences would let a backlog of tiny batches cost one write. In a flood of those on one core, `durable` lagged by 44 s, against 17 on 0.6.0. psycopg's `pipeline()` reported that it was busy, and not `40001`, when its commit failed | Reading; seen once each |
| Warm-up | On busy cores, its private node logs Netty's "Failed to register an accepted channel" as it stops | Seen |
| Cluster | Weight is rows, so a growth leaves dear small writes on the old nodes. Dividing shards again has no budget, and can make log nodes readers. Nothing counts epochs by cause. A node without a role takes 7% of a core. 1,000 nodes need a run with larger generators | Seen |
| Cluster | On six one-core nodes without a warm-up, a zone's return held a read of a view for 9 s and a write for 4.5, against 2 and 0.3 before [cheap moves](cheap-moves.md). Six such nodes also stayed overloaded for minutes by 200 reads a second | One run each |

## From the fixes of feature level 8

| Part | Lead | From |
|---|---|---|
| Edits | [A small INSERT ... SELECT](bugs/small-insert-wrote-back-a-row.md) needs a fence between edits and leaders, or must be an edit. A pipeline without BEGIN is not checked between such a statement and its Sync | Reading |
| Edits | Under a leader that still runs 0.6.0, a pending edit whose own record the log has forgotten is dropped, though its sequence is written | Reading |
| Edits | A row that is streamed at the same version between a DELETE's last look and its commit is readable for a moment, and then hidden. An edit that copies a table's oldest rows, and takes longer than a step of retention, runs again until its timeout | Reading |
| Edits | Each statement with a producer leaves a hidden producer for good. The steps of floating rows grow with edits times busy partitions. Neither was measured at scale. The status of a pending edit needs the store | Reading |
| Rights | Names within a view that a key may read need no right, so one that is left free can come to mean another table | Reading |
| ERASE | A PUT that a node has given up, and that the store applies after the scrub, is not covered. A dropped table's conditions of level 5 may outlast `erased` | Reading |
| Names | After a swap, a bare replay from sequence 0 is not refused if the old table is purged or has had over 32 of its batches. A producer that resumes by `next_sequence` starts at 0 in the copy | Reading |
| Exports | Someone who empties a failed export's marked folder and uses it again can still get its late file. An import does not know Iceberg's folders or Spark's `_spark_metadata`. No file that Spark or Hive wrote in the old calendar was tried | Reading |
| Backups | A backup at a bucket's root deletes other objects under `tables/`. A token of a table that was made after the backup gets `INVALID_TOKEN` | Reading; seen |
| SQL | What is computed from a constant or an uncorrelated subquery that is a key of ROLLUP is NULL in subtotals, and not in PostgreSQL. `replace(text, '10:00:00 BST', ...)::timestamptz` is refused for its constant | Seen |
| SQL | BST is not refused as a parameter of `AT TIME ZONE` in DuckDB's dialect, or in `strptime` with a format from a column | Reading |
| Backups | They lack `cluster/creations/`. So after a restore, a CREATE TABLE AS that is retried after a rename makes a second table | Reading |
| Loading | Once a copy has met a file's name, a grown file is looked up by value, which misses rows that were changed. After a rename, a Python producer uses the column types that it last saw | Reading |
| PostgreSQL | After a FETCH has failed in a conversion, a held cursor goes on without that batch | Reading |
| Controller | `VoterGate` counts a voter as written off by a lagging log | Reading |
| Threads | A test's JVM on four cores hung for good as a cluster started in it, with all carriers of virtual threads pinned in loading classes. Only the command runs `SpareCarriers`. A second one for tests was written in ignorance of it, and taken back | Seen once |
| Memory | On 384 MiB, a plain count can get `UNAVAILABLE` while wide sorts are being refused. Folds halve only down to one piece, and sorts to two files. Two readers parse one footer outside any budget | Seen; reading |
| History | With 1,261 of 2,000 days in the future, only 501 of the past ones were sorted after seven minutes | Seen once |
| Store | A new committer's fence starts with 500 ms of patience, however slow the store is. Uploads take turns on a store that refuses slowly | Reading |
| Tests | `check` has not been taught the rules of the one judge of edits | |
