# A read with `since` that had waited for its turn gave deleted rows as new ones

**Found by** an independent tester (a model), on the core, by reading.

**How it showed.** A bill with `since` waited over a second behind two reports, while a DELETE committed. It gave 15,000,000 Wh for 150,000, with the 14,850 rows that had just been deleted. An INSERT ... SELECT stored that.

**Cause.** A statement that has waited moves on to a fresh cut, since old cuts cost more to read. It did so whenever the schema version was the same. Before level 7 every DELETE changed that, and an edit does not.
The refusal of a `since` that crosses a DELETE had been judged at the first cut.

**Fix.** It moves on only to a cut that differs in streamed rows alone, with the same edits and floors. Judging the refusals again would have left the next check that someone adds with the same gap.

**Cost.** A queued read of a table with steady edits keeps its older cut.

**Test.** `StatementSnapshotTest`, which failed before.
