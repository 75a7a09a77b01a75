# The journal

Each entry records one decision: the problem, the options with their numbers, what failed, and why one was chosen. An entry describes the
code as it was then. [The manual](../README.md#manual) describes it now, and [Performance](../docs/performance.md) has the current figures.

[bugs/](bugs) has one file for each bug that testers found in a release or in a fix: who found it, how it showed, its cause, the fix, what failed, its cost and its test.
[cost-of-the-fixes](cost-of-the-fixes.md) times those of 0.4.0 together, and [a second entry](cost-of-the-fixes-in-0.5.md) those of 0.5.0. [A third](cost-of-the-fixes-after-0.6.md) has those of the bugs of 0.6.0. [open-leads](open-leads.md) lists what is still to be tried, and [set-aside](set-aside.md) what was built and taken out again.

## The write path and the log

| Entry | About |
|---|---|
| [routing-by-producer](routing-by-producer.md) | Why a batch goes whole to its producer's partition, and not by key |
| [one-batch-layout](one-batch-layout.md) | One layout of rows from the client to the scan |
| [compressed-batches](compressed-batches.md) | Raw or compressed batches |
| [client-write-window](client-write-window.md) | How a producer pipelines, and what it does when one batch is refused |
| [log-as-hot-tier](log-as-hot-tier.md) | Why recent rows are read in place from one write-ahead log |
| [log-sessions-and-leases](log-sessions-and-leases.md) | One stream and one lease for each peer, not for each partition |
| [log-rounds](log-rounds.md) | How long writes gather for a round of replication |
| [retries-and-levels](retries-and-levels.md) | Recognising a retry across `ALTER TABLE`, and the level of an old batch |
| [producers-on-shelves](producers-on-shelves.md) | Any number of producers in bounded memory |
| [write-path](write-path.md) | The CPU of sockets and the log, and the slowest acknowledgments |
| [cpu-floor](cpu-floor.md) | Where the burst's CPU goes, against the floor |
| [where-the-time-goes](where-the-time-goes.md) | The main job on 300 machines: each phase and request beside its limit, and what the machines did |
| [row-path-third-pass](row-path-third-pass.md) | A third pass over that CPU |
| [five-minutes-on-one-disk](five-minutes-on-one-disk.md) | What five minutes of the burst showed that 20 s did not |
| [row-path-small-steps](row-path-small-steps.md) | Lingering at middling rates, which halved the CPU but slowed pools of threads; a third less garbage |
| [block-log](block-log.md) | Replication by blocks, where producers' sockets are read, and the bugs planted in it |
| [cache-misses](cache-misses.md) | What a small batch costs in the kernel and in Java, why prefetching was removed, and the compiler's flags |
| [disk-traffic](disk-traffic.md) | Why the burst stalled on one disk, and a shorter ring, late writeback and held merges |
| [row-path-roofline](row-path-roofline.md) | What stops each CPU target, part by part; less inlining; twelve nodes; costs against 0.4.0 |
| [status-index](status-index.md) | A status call finds an old batch in a hash index |
| [writes-after-a-swap](writes-after-a-swap.md) | A write carries the name that its writer used; equal versions keep their order |
| [batch-seams](batch-seams.md) | A batch's identity is apart from its stored bytes, and only `core.batch` knows their layout |
| [other-shapes](other-shapes.md) | Four workloads that differ from `halyard`, and how far they are from their limits |
| [packed-batches](packed-batches.md) | The packed encoding of batches, who packs, and rounds by the cluster's rate |
| [unpacking-budgets](unpacking-budgets.md) | All that unpacks batches, and the budget that counts each |
| [burst-cpu](burst-cpu.md) | Where the burst's six cores go, and what did not help |
| [disk-spells](disk-spells.md) | The stalls that came every 33 s, and the log's claim on its disk |
| [linger-by-trial](linger-by-trial.md) | Gathering writes at middling rates, and how the log finds out whether writers wait |

## Overload and outages

| Entry | About |
|---|---|
| [fair-shares](fair-shares.md) | Sharing a full backlog among producers |
| [burst-tails](burst-tails.md) | Tracing the burst's stalls to the disk, the write window and the collector, and what is still open |
| [fair-cpu](fair-cpu.md) | Sharing the machines themselves under overload |
| [backlog-beyond-memory](backlog-beyond-memory.md) | Reading and indexing a backlog that is larger than memory |
| [outages-on-separate-machines](outages-on-separate-machines.md) | What long store outages showed that the small ones did not |
| [memory-plan](memory-plan.md) | One sum of a node's memory, checked at the start |
| [cluster-capacity](cluster-capacity.md) | How many tables and partitions a cluster may have |
| [one-runner](one-runner.md) | One runner for background work, which reports what keeps failing |
| [cold-nodes](cold-nodes.md) | Warming up before duties, hot files, and the ahead-of-time cache |
| [slow-nodes](slow-nodes.md) | A node that its peers find slow loses its duties |
| [one-rule-for-reads](one-rule-for-reads.md) | One queue that refuses reads on every path |
| [reads-that-bend](reads-that-bend.md) | Five loops that turned late reads into more work |
| [shared-passes](shared-passes.md) | Why a surge stopped the mirrors, and how leaders now read once for all who pull |
| [stages-slow-writes](stages-slow-writes.md) | How far a view or index may fall behind before writes wait for it |
| [giving-up](giving-up.md) | Why little was written in a flood once producers gave up, and seven variants |
| [three-scenes-of-trouble](three-scenes-of-trouble.md) | A half-failed node, a planned restart and a slow store: results, causes and attempts |

## The controller and failover

| Entry | About |
|---|---|
| [failure-detection](failure-detection.md) | Why the controller's leader calls the nodes |
| [slow-or-dead](slow-or-dead.md) | Telling an overloaded node from a dead one |
| [failover-with-many-producers](failover-with-many-producers.md) | A failover as a storm of connections |
| [voters-left-alone](voters-left-alone.md) | Why voters of a large cluster do nothing else, and handing over the lead |
| [leaders-follow-cpu](leaders-follow-cpu.md) | Keeping cold and starved machines from leading |
| [ring-placement](ring-placement.md) | Replica sets as windows on a ring |
| [spreading-news](spreading-news.md) | Sending the cluster's state to many nodes |
| [voters-and-old-disks](voters-and-old-disks.md) | Why a restarted voter asks all the others before it votes |
| [definitions-lease](definitions-lease.md) | Why a node serves clients only under a lease on its names and keys |
| [cluster-identity](cluster-identity.md) | Keeping replaced nodes, second clusters and wrong stores out |
| [history-ids](history-ids.md) | A timeline ID for each restore, and what it made needless |
| [cold-start](cold-start.md) | After most voters restart, the controller waits for the store and every listed node, or for an operator |
| [tokens-without-a-history](tokens-without-a-history.md) | A client's token must name its history, and saved ones are adopted |
| [still-running-at-level-5](still-running-at-level-5.md) | Why the branches for feature level 5 are still there |
| [half-failed-nodes](half-failed-nodes.md) | Small trials of each kind of work, and spares that take weak nodes' places |
| [placing-by-weight](placing-by-weight.md) | Moving weight from full nodes, returning nodes, and spread producers |
| [producer-rates](producer-rates.md) | Where producers' rows are counted |

## The lake and the object store

| Entry | About |
|---|---|
| [lake-commits](lake-commits.md) | Committing to Iceberg in two round trips |
| [lake-compaction](lake-compaction.md) | How eagerly to merge |
| [lake-garbage](lake-garbage.md) | Deleting files without trusting a clock |
| [own-parquet-pages](own-parquet-pages.md) | Why Tidewater writes Parquet itself |
| [quiet-tables](quiet-tables.md) | Sealing a trickle on all nodes at once, for fewer requests |
| [retention-floors](retention-floors.md) | Why a retention floor is a time and a cut |
| [outside-readers](outside-readers.md) | Keeping a snapshot for Spark and other engines |
| [dropped-tables](dropped-tables.md) | `UNDROP`, purging and plain views |
| [backups](backups.md) | A backup as one version of each table |
| [store-policy](store-policy.md) | Retries, hedges and deadlines for the store |
| [file-cache](file-cache.md) | A cache that trusts nothing it did not just write |
| [second-warm-copy](second-warm-copy.md) | A second cached copy of recent files, and places for each table |
| [stand-in-store](stand-in-store.md) | The stand-in store and local processes |
| [store-path](store-path.md) | The round trips of a durable write, two ways to shorten them that lost, and checksums from the writer |
| [many-tables](many-tables.md) | What 500 tables with a trickle and a view cost, and why this design cannot go under 360 requests a second |
| [seal-once](seal-once.md) | Two chains of seals, the pacer, and why large seals stalled the disk |
| [merges-for-lookups](merges-for-lookups.md) | Files are merged once lookups have paid for it |
| [published](published.md) | Position deletes lie beside a version, and are made when a reader asks |
| [edits](edits.md) | A simulated protocol for atomic changes of any size, and how reads learn of one |
| [edit-receipts](edit-receipts.md) | The proof that a pending edit's record is its own, which also makes its status one lookup |
| [incremental-readers](incremental-readers.md) | Why each Iceberg snapshot has a parent that cannot be read |
| [clocks-and-outside-readers](clocks-and-outside-readers.md) | Leases and the tag `stable` go by a majority's clocks |
| [sealing-once](sealing-once.md) | A file for each day, final files, and the writer for packed batches |
| [sorted-days](sorted-days.md) | Sorting past days by key, its gains and costs, and the figures at 2 PB |
| [corrections-by-key-range](corrections-by-key-range.md) | Looking up late corrections by day and range of keys |
| [imports](imports.md) | How imports and stored queries are written on many nodes |

## Reads

| Entry | About |
|---|---|
| [trips](trips.md) | Taking the cut and the rows in one call |
| [overloaded-reads](overloaded-reads.md) | Why an overload of reads lasted, and what bounds it now |
| [mirrors](mirrors.md) | Answering short reads from memory |
| [hubs](hubs.md) | Rounds through a grid of hubs, in place of roots, branches and relays |
| [mirrors-under-overload](mirrors-under-overload.md) | Starting mirrors by copies, and keeping their reads off the general path |
| [followers-vouch](followers-vouch.md) | Followers that answer for a late leader |
| [watermarks-on-demand](watermarks-on-demand.md) | Why watermarks are asked of leaders and not gossiped |
| [frozen-nodes-in-reads](frozen-nodes-in-reads.md) | How a reader finds frozen nodes by itself |
| [slow-reads](slow-reads.md) | Naming what a slow read waited for, and what that showed |
| [keys-in-the-hot-tier](keys-in-the-hot-tier.md) | Finding a key among many small batches |
| [hot-tier-or-files](hot-tier-or-files.md) | Where to read rows that have just become durable, and how often to seal |
| [scans-that-recover](scans-that-recover.md) | Scans that outlast a dead node and a store outage |
| [sharing-a-scan](sharing-a-scan.md) | Sharing a large scan evenly among nodes |
| [history-at-a-billion-rows](history-at-a-billion-rows.md) | Lookups and scans over two years of rows |
| [two-read-paths](two-read-paths.md) | Why a trip became the general path's first round, and what is still written twice |
| [decode-once](decode-once.md) | Why shared chunks of hot rows were not built, and what was cut instead |
| [reads-on-saturated-cores](reads-on-saturated-cores.md) | Why the checker stalls on full cores, slower lookups there, and a warm-up that did not end |
| [since-across-removed-rows](since-across-removed-rows.md) | `since` fails when retention or an ERASE has taken its rows, found by counting |
| [lookups-by-any-column](lookups-by-any-column.md) | Indexes and sorted copies for other columns than the key |

## SQL

| Entry | About |
|---|---|
| [signed-zeros](signed-zeros.md) | One answer for `min(0.0, -0.0)` on every path |
| [sql-planning](sql-planning.md) | Splitting a statement without writing a binder |
| [plain-queries-in-java](plain-queries-in-java.md) | Answering small and repeated queries without DuckDB |
| [sql-confinement](sql-confinement.md) | Confining SQL and admitting queries. Its size guards have given way to the next entry |
| [engine-process](engine-process.md) | Why DuckDB has a process of its own |
| [duckdb-threads](duckdb-threads.md) | Why DuckDB gets no threads of its own |
| [postgres-dialect](postgres-dialect.md) | How the PostgreSQL port gets its meanings, and what a real PostgreSQL showed |
| [typed-parameters](typed-parameters.md) | How a parameter's type travels, and what JSON's numbers mean |
| [split-by-key](split-by-key.md) | Filters through joins and windows, and blocks that run in parts on many nodes |
| [primary-keys](primary-keys.md) | Where keys are resolved, and what that costs |
| [delete](delete.md) | A DELETE as a schema version, and predicates that cannot fail |
| [positions](positions.md) | Why DELETE and ERASE store the rows that they found |
| [erase](erase.md) | Where an ERASE's condition lies, and what the search for a marker found |
| [resolved](resolved.md) | Lists of dead rows, for scans, views and search |
| [create-table-as](create-table-as.md) | Why CREATE TABLE AS fills a table that is stored as a dropped one, and what it costs |
| [duckdb-wrong-answers](duckdb-wrong-answers.md) | DuckDB's own faults: a newer release, guards, and two other judges |
| [only-a-sync-follows-a-delete](only-a-sync-follows-a-delete.md) | Why a DELETE must end its batch on the PostgreSQL port |
| [checks-in-postgres-dialect](checks-in-postgres-dialect.md) | Failing where PostgreSQL fails, without breaking guarded SQL |
| [rows-written-during-an-erase](rows-written-during-an-erase.md) | Rows that arrive while an ERASE runs |
| [update](update.md) | UPDATE and REPLACE WHERE, and how added rows rank |
| [one-judge-of-edits](one-judge-of-edits.md) | An edit carries what it read, and one function judges that at its commit |

## Views and search

| Entry | About |
|---|---|
| [who-owns-a-piece](who-owns-a-piece.md) | One piece for all of a leader's partitions, and who keeps it |
| [gaps-and-loans](gaps-and-loans.md) | Why views stalled, and how they keep their work when a leader moves |
| [reads-of-a-lagging-stage](reads-of-a-lagging-stage.md) | Reads that do not slow a stage that is behind |
| [rollup-without-duckdb](rollup-without-duckdb.md) | Keeping simple views in Java |
| [views-under-retention](views-under-retention.md) | Views under a moving retention floor |
| [reading-less-of-pieces](reading-less-of-pieces.md) | `LIMIT` and totals that read less of a view or index |
| [search-index-holds-rows](search-index-holds-rows.md) | Why the index holds whole rows |
| [indexing-on-the-heap](indexing-on-the-heap.md) | Indexing small steps on the heap, and ranking where the index is |
| [changing-the-words](changing-the-words.md) | Changing what a word is, and stemming |
| [uncomputed-ranges](uncomputed-ranges.md) | A piece names the rows on which its view failed, and reads compute them |
| [views-made-again-at-level-7](views-made-again-at-level-7.md) | The raise to level 7 rebuilds the views that may be wrong, in the same edit |
| [layers](layers.md) | Making views and indexes from files by day, folding them, and patching them for an ERASE |
| [footer-budgets](footer-budgets.md) | All that holds footers, filters and directories, and the budget that counts each |

## Large clusters

| Entry | About |
|---|---|
| [fan-out-through-relays](fan-out-through-relays.md) | Asking every node through relays |
| [one-core-nodes](one-core-nodes.md) | What stops a large cluster of small machines |
| [few-log-nodes](few-log-nodes.md) | Keeping the logs on as many nodes as the load needs |
| [small-machines](small-machines.md) | The JVM's settings for small machines |
| [feature-level](feature-level.md) | One level for messages and stored formats, and how a test notices a change |
| [hubs-that-pull](hubs-that-pull.md) | Hubs pull once for all mirrors |
| [roles-by-load](roles-by-load.md) | Each role has as many nodes as its load needs |
| [spare-nodes](spare-nodes.md) | What a node with no role cost, and how it became idle |
| [priority-inversion](priority-inversion.md) | Why real-time and idle threads freeze small machines, and what replaced them |
| [hub-budgets](hub-budgets.md) | Why hedges fed themselves, and the budgets that stop most of that |
| [prompt-leaders](prompt-leaders.md) | Thread priorities on a full leader, and when a hub asks followers |
| [steady-ring](steady-ring.md) | Why a large ring keeps still, and where the time goes on 126 machines |
| [a-budget-for-moves](a-budget-for-moves.md) | Why growth fed an overload, and the one budget that moves now share |
| [cheap-moves](cheap-moves.md) | A move that reads do not wait for |
| [robbed-hubs](robbed-hubs.md) | Ways to keep a paused hub or leader from holding up a round |
| [twelve-nodes](twelve-nodes.md) | Why twelve calm nodes keep their logs on six |
| [trial-of-a-spare](trial-of-a-spare.md) | A spare leads a sample before its share |
| [a-leader-that-falls-behind](a-leader-that-falls-behind.md) | Why 1,000 nodes made no table |

## Interfaces and security

| Entry | About |
|---|---|
| [cheap-interfaces](cheap-interfaces.md) | Interfaces that cost no more than a mirror's read |
| [postgres-blocks-and-catalog](postgres-blocks-and-catalog.md) | Transaction blocks and the catalog for PostgreSQL's clients |
| [load-guesses-less](load-guesses-less.md) | When `load` asks instead of guessing |
| [short-commands](short-commands.md) | Class archives for commands, and none for nodes |
| [keys-and-principals](keys-and-principals.md) | Revocable keys, principals and TLS |
| [kafka-sink](kafka-sink.md) | Why the offset is in the bookmark, how gaps are told from loss, and the sink's speed |
| [histograms-and-the-last-hour](histograms-and-the-last-hour.md) | Histograms, lag as a metric, and the console's history |
| [text-ingest](text-ingest.md) | What JSON Lines, CSV and `COPY` cost to decode, and why a million rows for each CPU-second is still missed |
| [load-speed](load-speed.md) | Typed Parquet, one pass, and why DuckDB does not read CSV |
| [load-looks-rows-up](load-looks-rows-up.md) | `load` and Python neither report missing rows nor repeat earlier ones |
| [exact-json-converter](exact-json-converter.md) | The sink refuses `JsonConverter`, and has its own |
| [json-type](json-type.md) | JSON as a checked TEXT column, and its cost |
| [rights-on-views](rights-on-views.md) | What a key on a view alone could learn of its table |

## Testing

| Entry | About |
|---|---|
| [log-simulation](log-simulation.md) | What the log's simulation can and cannot see |
| [cluster-simulation](cluster-simulation.md) | One simulation of log, controller, committer and reads |
| [fault-checker](fault-checker.md) | Checking the guarantees from outside, and what each run found |
| [checker-beyond-appends](checker-beyond-appends.md) | Widening the checker to names, keys, retention and restores |
| [checker-and-mirrors](checker-and-mirrors.md) | Checking the answers that mirrors give |
| [checker-and-widening](checker-and-widening.md) | Checking widened values, second holders and survivors, and finding their bugs in 0.3.0 |
| [benchmark-checking](benchmark-checking.md) | Checking every answer at 4M rows a second |
| [tests-that-fail-by-chance](tests-that-fail-by-chance.md) | Finding flaky tests, and passing on two cores |
| [names-of-classes](names-of-classes.md) | How the classes were renamed, and the old and new names by which to read earlier entries |

## Reports of runs

| Entry | About |
|---|---|
| [first-complete-version](first-complete-version.md) | The baseline that later figures are set against |
| [runs-history](runs-history.md) | A billion rows, scans on many nodes and a large catalog, at 0.2.0 |
| [runs-interfaces](runs-interfaces.md) | Each interface, at 0.2.0 |
| [runs-views-and-search](runs-views-and-search.md) | Searches and views in the burst, at 0.2.0 |
| [runs-controller](runs-controller.md) | The controller from 10 to 1,000 nodes, at 0.2.0 |
| [runs-outages](runs-outages.md) | Store outages and overload, up to 0.2.0 |
| [runs-separate-machines](runs-separate-machines.md) | Faults, scaling and large clusters, up to 0.2.0 |
| [runs-three-nodes](runs-three-nodes.md) | The burst, `large` and `small`, 0.2.0 against 0.3.0 |
| [runs-short-reads](runs-short-reads.md) | Short reads at their peak, 0.2.0 against 0.3.0 |
| [runs-large-clusters](runs-large-clusters.md) | Large clusters, at 0.3.0 |
| [old-crowd-faults-on-one-machine](old-crowd-faults-on-one-machine.md) | Zones, cold starts and kills on 15 small nodes, at 0.4.0 |
| [runs-memory-leads](runs-memory-leads.md) | Leads on memory and reads that did not show, at 0.4.0 |
| [rows-under-an-old-floor](rows-under-an-old-floor.md) | An upgrade from 0.2.0 with expired rows in the log |
| [row-path-redesigns](row-path-redesigns.md) | What blocks, two chains of seals and the pacer gained together, and what got worse |
| [runs-300-nodes](runs-300-nodes.md) | 300 machines from a cold start, and through faults |
| [row-path-fourth-pass](row-path-fourth-pass.md) | The burst against 0.4.0: cheaper, but every longer run missed its limit |
| [runs-scenes](runs-scenes.md) | Restarts and floods on cores of their own |
| [runs-floods](runs-floods.md) | Floods and restarts on 24 small nodes |
| [runs-stalls](runs-stalls.md) | 10,000 producers through a crash, and 20 minutes of a slow store |
| [runs-smallest-nodes](runs-smallest-nodes.md) | Everything at once on nodes of 384 MiB |
| [runs-teaching-the-checker](runs-teaching-the-checker.md) | The kinds of bug that `check` had missed, and which it now finds |
| [runs-release-figures](runs-release-figures.md) | Five minutes of the burst, against 0.4.0 |
| [runs-release-peers](runs-release-peers.md) | 0.5.0 beside the peers and the first complete version |
| [runs-release-checks](runs-release-checks.md) | The independent checks of 0.5.0: the three failures, rolling upgrades and long records |
| [runs-history-and-edits](runs-history-and-edits.md) | The aims for history and edits at 0.6.0, and at 2 PB |
| [runs-release-0.6](runs-release-0.6.md) | 0.6.0 against 0.5.0, the first complete version and the peers |
| [runs-release-clusters](runs-release-clusters.md) | 0.6.0 on 300 and 1,000 machines |
| [runs-surge-clusters](runs-surge-clusters.md) | The mended cluster under surges, on 15 to 300 nodes, and where its time goes |
| [runs-release-record](runs-release-record.md) | The promises of 0.6.0, and an independent record under faults |
| [runs-release-upgrade](runs-release-upgrade.md) | From 0.5.0 to 0.6.0 and back, and the data of six releases |
| [runs-release-cases](runs-release-cases.md) | Outside scripts of earlier bugs, run on 0.6.0 |
