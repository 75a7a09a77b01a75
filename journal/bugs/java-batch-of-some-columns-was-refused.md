# A Java batch of some columns was refused after a rename

**Found by** an independent tester (a model), on [the fix for resent batches](java-batch-landed-in-another-tables-columns.md), which caused it.

**How it showed.** A builder had one of a table's columns, or all in another order. After a rename, a new producer's write of its batch was called another table's.

**Cause.** The write carried the fingerprint of the builder's columns, and nodes knew only those of whole schemas.

**Fix.** A node also tries the batch's own fields under each schema. The client leaves out of such a fingerprint the columns that the batch omits.

**Cost.** No format changes, and writes for the present columns do no more work. A node of an earlier release still refuses the batch.

**Test.** `AlteredColumnsTest.aBatchOfSomeColumnsFollowsARenameUntilAnotherColumnTakesTheName`.
