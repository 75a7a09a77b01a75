# A DELETE or ERASE gave up after 32 lost races

**Found by** a developer (a model), when `ErasureTest` failed on a busy machine.

**How it showed.** Of 40 statements on three nodes, one got `UNAVAILABLE`, "Table crowd was changed meanwhile", with time left.

**Cause, by reading.** A node runs a table's statements in turn, but nodes race for the definition, and a statement had 32 attempts. The others' statements and the steps of their ERASEs change the definition more often than that.

**Fix.** It tries again until its deadline, as long as the cluster's state has moved on each time.

**Cost.** More scans by a statement that keeps losing.

**Test.** `StoredPositionsTest.anEraseTriesAgainHoweverManyRacesItLoses`.
