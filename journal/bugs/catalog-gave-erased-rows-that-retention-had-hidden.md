# The catalog gave erased rows that retention had hidden

**Found by** an independent tester (a model), from another's lead.

**How it showed.** Retention had hidden a row whose file was not yet rewritten. An ERASE of it answered 0 rows, `published` was reached, and pyiceberg read the row.

**Cause.** An ERASE does not see such rows, so its footprint was empty. The catalog asked `isErasing`, which is right for SQL reads, since those apply the floors. Outside readers of a plain table do not.

**Fix.** The catalog and the publisher ask `Root.mayStoreErasedRows`, by the rule that the rewrite already used.

**Cost.** A table that has had a floor is not handed out during any ERASE, even one that found nothing.

**Test.** `PublishCallsTest`.
