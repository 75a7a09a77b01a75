# A DELETE of no rows said `durable` too early

**Found by** an independent tester (a model), on the console.

**How it showed.** A DELETE that matched nothing answered `level: durable` with a token that was not. Had the table's newest rows then been lost, a row that they had replaced could match and be live.

**Cause.** Such a DELETE stores nothing, and returned before the wait that the manual promises.

**Fix.** It waits like any other.

**Cost.** While the store is down it fails if the table has rows that are not durable.

**Test.** `StoredDeletionsTest.aDeleteThatMatchesNothingStillWaitsUntilTheRowsThatItSawAreDurable`.
