# `backup` failed if the cluster had died inside `CREATE TABLE`

**Found by** an independent tester (a model), on the operator's tools, as a lead.

**How it showed.** Every backup failed with "pointer is missing" until the cluster ran again.

**Cause.** A new table reaches the cluster record before its pointer is written. `backup` took every table of the record to have one.

**Fix.** A table that the record lists as being created, and that has no pointer, is left out. Its `CREATE` was never acknowledged, and it has no rows.

**Cost.** None.

**Test.** `BackupsTest.aCreateThatTheClusterDidNotFinishIsLeftOut`.
