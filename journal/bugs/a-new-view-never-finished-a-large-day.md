# A new view never finished a large day

**Found by** an independent tester (a model), on history.

**How it showed.** A view over one day of 30,000 rows of 10 kB stayed at "0 of 30,000 rows done" on nodes of 2 GiB, and every wait for it ran out. 0.5.0 finished. `system.failures` said nothing.

**Cause.** Layers' jobs were sized by rows and bytes, whatever the node's memory, and a failure only put the same job off. The earlier path for history cut its step, and layers had not taken that over.

**Fix.** All of these use `Halving`, as seals do.

- A node whose piece does not fit copies the rows to its disk, and halves them down to one row. An edit's rows take the same path.
- A job that does not fit or finish as a whole is followed by jobs with half the rows and twice the time.
- A fold is halved by its pieces, and the results are kept apart. A leader's saves and merges of pieces take fewer too.
- A sort or merge was already halved when memory or the cache had no room. It now also is when it fills the disk or outlasts its time.
- A slice that fails or is being halved is in `system.failures` at once.

Halving a whole job and starting it again was rejected: one row that never fits would have cost an upload for each row before it.

The ruling says "down to one row" for folds and sorts too. Their least is one piece and two files, since what is left unmerged is still read rightly.
A failure at the least size is tried again unchanged, after a pause that grows, and stays in `system.failures`.

**Cost.** A stage that has been halved copies up to 256 MiB to the disk for each job, and has more pieces. Each try that outgrows memory still ends the engine's process. No format or message changed.

**Test.** `LayersTest.aDayThatDoesNotFitIsMadeInHalves_whoseMergeIsNotTriedForEver`, `LayersTest.aRowThatNeverFitsIsShownAsAFailure` and `FoldJobsTest`. The first two fail on the earlier code. On real nodes, the tester's case passes, and so does a view over one INSERT of the same rows on nodes of 1 GiB. No test covers a job's time running out, a sort on a full disk, or a leader's save that is too large.
