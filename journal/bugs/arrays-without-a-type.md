# An array's bare text was refused, and a NULL array had two meanings

**Found by** independent testers (models), on the clients and connectors.

**How it showed.** With `preferQueryMode=simple`, pgJDBC writes `= ANY(('{1,2}'))`, which got a Binder Error. Over HTTP, `<> ALL($1)` with `null` kept every row, but none if another parameter was an array.

**Cause.** Only an array's text with a cast was read. Over HTTP, any array sent the whole statement through PostgreSQL's rewriting.

**Fix.** The text becomes an `IN` list. Over HTTP a `null` stays where it is, so it acts as DuckDB's `NULL` does, which is an empty array there. On the PostgreSQL port a NULL parameter still matches nothing.

**Cost.** None.

**Tests.** `PostgresCastsTest.anArrayThatADriverWritesIntoTheStatementNeedsNoCast` and `ParameterValuesTest.aNullArrayIsEmptyWhateverTheOtherParametersAre`.
