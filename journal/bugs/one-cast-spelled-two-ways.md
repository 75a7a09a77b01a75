# One cast that was spelled in two ways had two meanings

**Found by** an independent tester (a model), on [the change to casts of columns](casts-of-columns-were-duckdbs.md). It was in no release.

**How it showed.** `SELECT e.t::timestamp FROM e ORDER BY t::timestamp` was not sorted, and such a pair in a GROUP BY was refused.

**Cause.** DuckDB binds equal keys and aggregates once, so only one of the two got a type and was changed.

**Fix.** A cast without a type takes that of the casts with the same words, apart from qualifiers and case. If there is none, or they differ, no cast of the statement is changed.

**Test.** `PostgresCastsTest.aCastIsTheSameHoweverItsColumnIsSpelled`.
