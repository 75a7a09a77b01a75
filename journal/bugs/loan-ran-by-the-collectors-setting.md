# An outside reader's files went by another node's `catalog.snapshot_retention`

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** With 10 minutes on the node that served the catalog and 8 s on the others, pyiceberg lost a file after 3 s, which is less than either.

**Cause.** A loan's window was a quarter of the lender's time, but the collector ended it by its own time, counted from the window's start. `backup` borrows in the same way.

**Fix.** A loan runs for the longer of the two times. It already recorded its lender's.

**Cost.** Garbage stays as long as any lender asked, also after the setting is lowered.

**Test.** `OutsideReadersTest`.
