# `at` a cut and a later token read the later row under the old type

**Found by** an independent tester (a model), on reads.

**How it showed.** With no race: keep a cut, widen a column, write a wide value, and read with `at: [cut, token]`. It gave 18647120494230241.53 for 100000000000000000000.25.

**Cause.** The positions of all tokens were joined, but the schema came from the cuts alone. A write's token names none.

**Fix.** If a write's token lies beyond the cuts, the version comes from whoever proves that position: its leader, that leader's followers, or the catalog.
Cuts alone, or with tokens that they cover, keep their own schema.

**Cost.** Such a read has the table's present columns, as one at writes' tokens alone always had. Its result's `cut` repeats it exactly.

**Tests.** `CutChooserTest.aWritesTokenBeyondACutIsReadUnderItsLeadersSchema` and `MissedAlterTest.noPathReadsARowUnderAnOlderSchema`.
