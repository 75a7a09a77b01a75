# `system.failures` hid the failures of a table that is kept for UNDROP

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** `background_failing` was above 0 for a dropped table without its pointer, and the list was empty.

**Cause.** The list kept only live tables, but dropped ones go on sealing and committing.

**Fix.** It shows them to whoever may bring the table back. It costs nothing.

**Test.** `OldStoreTest.failuresOfATableThatIsKeptForUndropAreListed`.
