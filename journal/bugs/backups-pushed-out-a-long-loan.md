# Frequent backups pushed out a long loan

**Found by** an independent tester (a model), on the operator's tools, as a lead.

**How it showed.** With `catalog.snapshot_retention` at a day on the nodes and at its default for `backup`, a backup every 15 minutes ended an outside reader's loan after four hours.

**Cause.** A table kept its last 16 loans, which is enough only if all lenders have one retention time.

**Fix.** A loan names its lender's retention time, and the 16 are counted for each such time. Merging the oldest loans was rejected: the merged one would never run out.

**Cost.** A loan has a new field, and a table keeps up to 64.

**Test.** `OutsideReadersTest.backupsWithAShorterRetentionTimeDoNotEndALongLoan`.
