# Clients sent a cancelled `INSERT ... SELECT` again

**Found by** an independent tester (a model), on the clients and SQL answers.

**How it showed.** After `CANCEL QUERY` the Python and Java clients ran the statement again, and it wrote its rows. On the PostgreSQL port it ended with `53000`.

**Cause.** Closing the engine's stream raises `UNAVAILABLE`. A query replaces that with the reason for its end, but not once the error has an outcome, which INSERT had added.

**Fix.** INSERT gives the outcome to the reason for its end.

**Cost.** None.

**Test.** `PostgresJdbcTest.aCancelledInsertDoesNotAskToBeSentAgain`.
