# An overflowing sum stopped a view's saves for good

**Found by** a developer (a model).

**How it showed.** Rows took a `DECIMAL(38)` sum out of range, and were replaced. Saving the view went on failing.

**Cause.** Pieces count dead rows too. Each piece was in range, but a save merges them into one.

**Fix.** A save whose merge fails on the SQL takes half as many pieces, down to one. A saved piece that begins such a merge is kept apart. A wider sum would have changed the format, and only moved the limit.

**Cost.** Up to six more saved pieces for each overflow.

**Test.** `DeadRowFaultsTest.aViewIsSavedThoughItsPiecesOverflowTogether`.
