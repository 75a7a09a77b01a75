# After an ERASE that was cut short, later writes' tokens expired

**Found by** an independent tester (a model), who checked a record of clients' requests.

**How it showed.** With a node down, an ERASE took effect but ran out of time. Long after `erased`, a read `at` a new write's token got `CUT_EXPIRED`.

**Cause.** A write's token names no schema version, so a *fence* of positions tells which writes came after an ERASE. Only the statement noted it, in a second change, and nothing made up for one that did not get so far.

**Fix.** Before the rewrite, the committer notes the fence if it is missing, once the ERASE is in force on every node. The statement still does so itself, so that its caller's next write counts as later.

**Cost.** Writes between such a statement and its rewrite still count as earlier. That rewrite needs a leader for each partition.

**Test.** `DeleteConditionsTest.aWriteAfterAnEraseThatWasCutShortCountsAsLater`.
