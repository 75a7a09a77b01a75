# An old cut with a later write showed deleted rows

**Found by** an independent tester (a model), as a lead.

**How it showed.** On two partitions, a read `at` an old cut and a write from after a DELETE gave that write together with deleted rows.

**Cause.** Such a read is meant to be refused until it names the DELETE's token. The check looked only at DELETEs whose boundary the cut had in every partition.

**Fix.** It looks at all of them.

**Cost.** Those reads now get the documented `INVALID_REQUEST`.

**Test.** `StoredDeletionsTest.anOldCutBesideAWriteFromAfterADeleteDoesNotShowTheDeletedRows`.
