# A bulk load got a table's quiet writers refused

**Found by** an independent tester (a model), on the changes for surges. No release had it.

**How it showed.** Three producers wrote 50 rows a second to a table with two views and an index, beside loaders of 100,000 rows a batch. On busy cores, in three runs of four, the quiet ones were refused for `stage` 65 to 242 times, and went up to 17 s without an ack. 0.6.0 refused none.

**Cause.** [A stage that is behind](../stages-slow-writes.md) refused everybody from 4 s of work on, as a full disk does. A few large batches take it there at once, since a batch's own work is not known when it is admitted.

**Fix.** A stage counts as at most 88% full, so producers that are far lighter than the heaviest always pass. They cannot keep it behind for long: while the heavy ones are refused, their weight fades, and the light ones stop being light.

**Cost.** A stage may lag a little more in a flood. That was not measured.

**Test.** `BudgetTest.aStageThatLargeBatchesHavePutFarBehindRefusesNoQuietProducer`, which failed without the fix.
