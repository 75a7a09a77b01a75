# A node that knew a lost merge doubled rows, and later committed them

**Found by** an independent tester (a model), on the fixes for old copies of the store. A developer (a model) found the hidden rows while fixing it.

**How it showed.** The store went back by one merge, and all nodes were restarted, as the manual says. One started late in an outage, or had been frozen. It then gave each merged row twice.
Once it became the committer, the doubled rows were durable.

**Cause.** The others had given the lost version's number to a new version. News is a difference from a base, which was named by its number alone, so the late node applied it to the lost version.

There were two more forms. Planning skipped files up to the number of a remembered version, which could be that of later rows now. And a saved version had no incarnation, so after a restore from an old copy
a node that kept its folder could start from lost rows. The tester showed that too: the node failed its reads, and as a witness stopped the table on all nodes.

**Fix.** A node names its base by the commit, with its nonce, and gets a whole version if the other does not know that. Planning skips files only up to the last append that the remembered version has,
which both histories share. A saved version names its incarnation.

**Cost.** One message between nodes and the saved version each have another field.

**Test.** `NewsTest.newsDoesNotBuildOnALostVersionWhoseNumberWasUsedAgain` and `aLostVersionHidesNoRowsOfTheOneThatGotItsNumber`, and `SavedVersionTest.aVersionFromBeforeARestoreIsNotTakenUp`.
