# Leads that nobody has followed up

Testers and developers (all models) saw these once, or only read them, while 0.4.0 was being finished. None has a test. Those that could lose or change rows come first.

| Part | Lead | From |
|---|---|---|
| Store | A store that is exchanged between a commit's look for its objects and its PUT of the pointer, for one with the very same pointer, can be given a name that it lacks. A deletion that is under way still lands too. No S3 request is known that closes either | Reading |
| Store | Two clusters from one plain copy still share their ID, incarnation and schema versions. So a cut with only the copy's rows can be read under the other's columns | Reading |
| Store | A copy of the store is told apart by its address only. One that is served under an address that the original has or had passes, and so does any for a node from a 0.3.0 folder that joined during an outage, until its proof. The nodes' greeting has no incarnation | Reading |
| Store | A restore does not hear a running survivor that knows none of the new voters' addresses for the store and cannot prove it anew. It goes ahead as if that node were stopped | Reading |
| Store | A saved catalog version from before 0.4.0 names no incarnation, so it is still used after a restore, until the node has saved another | Reading |
| Controller | An old machine that is rebooted before it hears of its successor is not marked `superseded`, and takes the ID at the successor's first pause. On a system that reports no place, a successor at the same address passes for a restart | Reading |
| Log | A serving leader takes acknowledgments from a replaced process that has its address back, until the controller has told that process to end | Reading |
| Controller | A voter with a disk from before a restore waits during a store outage, and says that it waits for voters which are up. If it was once declared gone, such voters might revive the old incarnation | Seen once; reading |
| Store | Two stores that replicate to each other within one request's time pass for one | Reading |
| Store | While the voters move to a copy of the store, a node that is left running can commit its own table to the old one. The new store is then refused for that table, and named. A `PURGE` on an old copy leaves the table's files in the right store | Seen once; reading |
| Store | A store that was moved under 0.3.0, and committed to since, can keep manifests that name the old place, so outside readers fail. Backup and restore mends it | Reading |
| Views | An index piece of full size that lacks a column of an old copy of its table is never made again, so searches that read that column scan | Reading |
| Values | On the PostgreSQL port an unknown word after a time is dropped for a TIMESTAMP, where PostgreSQL refuses it | Seen once |
| Refusals | On the PostgreSQL port an untyped whole number in arithmetic may ask for a cast, and asyncpg cannot prepare `ts - $1 > interval ...` | Seen |
| Refusals | On the PostgreSQL port `PIVOT ... IN ($1)` with '10:00 PM' failed after many other statements on its connection, and `SELECT a::time, a FROM (VALUES ('... CET')) v(a)` asks for a cast, where 0.3.0 answered | Seen once |
| Values | On the PostgreSQL port a column without an alias is labelled with the rewritten SQL, and a statement is described by today's columns at an earlier cut too. A cancel just before pgJDBC's own Sync may be lost | Seen; reading |
| Values | A differential run differs from PostgreSQL on `date_trunc('hour', day)`, on `day AT TIME ZONE`, and on a REAL beside a `numeric`. A categorical duration that names a Parquet folder loads as a count | Seen once each |
| Values | On the PostgreSQL port `round` still keeps three places of `-f::numeric` and `a[1]::numeric`, and five of `extract(epoch ...)::numeric`. `coalesce($1, day)` with a varchar gives a TIMESTAMP, and `SELECT date($1), $1` describes `$1` as text; 0.3.0 said date | Seen once |
| Controller | A partition could not be reached for 60 s after a node came back empty. A replaced voter that woke refused connections instead of saying `superseded`. Neither run kept logs | Seen once each |
| Controller | A second process that is started by mistake under a live node's ID may shut the real one out after a pause. Voters keep an old address of the store as an alias for good | Reading |
| Links | With one node's disk hung, each load of an Iceberg table and each table's first commit waits 10 s. A merge whose link breaks may wait out its whole time | Seen once; reading |
| Refusals | On the PostgreSQL port a call that PostgreSQL finds ambiguous, such as `date_trunc('hour', $1)`, works or fails by the value's spelling and the connection's earlier values. An INSERT of a value that needs a type waits for the SQL process | Seen |
| Controller | After about 25 rounds of damage to one voter's files, restarts and pauses, three serving nodes were not all `caught_up` for 60 s. Nodes that had moved to a copy of the store did not serve within 90 s. Neither run kept logs, and neither repeated | Seen once each |
| Controller | A cluster whose processes are stopped for over half of the time, in pauses of seconds, did not start or finish a restore in 120 s. Of 45 fresh starts on an overloaded machine, only one with a clash of ports failed | Three runs in one process |
| Controller | Only `caught_up` shows a broken link. A new leader of the controller believes a one-sided cut after 3 s, and starts the time to replacement again. A replaced node that restarts may get replicas back until it is replaced again. Two nodes that are cut from the same peers are not replaced | Reading |
| Upkeep | `system.failures` does not name a silent upload. A node without replicas is never found cut off, so it stays a committer, and its merges count as lost until a detour is found | Reading |
| Upkeep | Adding a dotted column to an upgraded table rewrites all its files from before 0.4.0, also those that never had it | Reading |
| Disks | If over a third of the nodes lack room for a seal, nothing moves. Running queries and a merge's scratch files do not give way to a seal | Reading |
| Links | Mirrors and trips take no detours. Over a broken link view reads and key lookups took up to 15 s, and none failed | Two runs |
| Memory | With `query.long_concurrency` raised and the spill folder full, one of 16 paused cursors was refused with `OVERLOADED`. A task that goes on after a long pause fails with `UNAVAILABLE` if its rows have moved to files | Seen once; reading |
| Memory | An index keeps nulls at their full width | Seen |
| Memory | A native result stays for up to 60 s if the request for its next page is refused early, or its client's host vanishes without closing the socket | Reading |

No tester has run these on 0.4.0: DuckDB as an Iceberg reader, whose extension could not be installed; 48 or more running nodes; the systemd unit; and Parquet files from fastparquet, which could not be installed either.
