# One runner for background work

**Problem.** There were three ways to repeat work. The lake's loops logged any failure that an outage could explain at debug level, so a store
that refused PUTs or DELETEs but answered GETs stalled durability or deletion without a word, and the watermarks blamed the leader. The tasks of
views took a platform thread each from a pool without a bound: about 2,000 threads after a restart with 500 small views. Plain scheduled
tasks would have ended for good at their first exception.

**Choice.** `Task` keeps the views' design, which holds no thread between runs, and the lake's growing pause after a failure. It is given its threads:
virtual ones if it mostly waits, and a few platform threads for each kind of computation. The alternatives were only reasoned about.

| Option | Why not |
|---|---|
| Virtual threads for everything | DuckDB and Lucene hold the carrier, which the store's requests need |
| One bounded pool | Saves that wait for a hung store, or a long backfill, would take every thread from the steps that follow new rows |
| A bounded pool for saves | It was written first. A save mostly waits for the store, so hundreds of views would queue behind four uploads. Saves now wait on virtual threads and borrow a platform thread to merge |
| Report only what a task throws | The failures that mattered were not thrown by any task: an upload retried by itself, and a refused commit came back as a reply. The committer's own next round only reads, and succeeds. So `Trouble` stands apart from `Task` |
| Warn at the first failure | Every failover fails some calls. Three seconds of failures is longer than one takes |

**Left as it was.** An idle table's sealer still looks at the log twice a second, and its committer at retention and checkpoints once a second.
