# On the PostgreSQL port, a cast to a bare `numeric` can keep only three places

**Found by** an independent tester (a model), on the clients and connectors.

**How it showed.** `SELECT DISTINCT (1.23456)::numeric` gave 1.235, as did `SELECT ALL`.

**Cause.** DuckDB's bare `numeric` is DECIMAL(18,3). A constant's cast is rewritten, but the parenthesis after those words was taken for a function's.

**Fix.** The words that can stand before an operand are listed. A cast that is all that `round` or `trunc` is given keeps 18 places, and 15 digits of a DOUBLE, since `round(x::numeric, 2)` rounded 1.2349 twice, to 1.24.

Other casts of columns and expressions were [mended later](casts-of-columns-were-duckdbs.md).

**Tests.** `PostgresCastsTest.aNumberInParenthesesKeepsItsScaleAfterDistinct`, `aCastToNumericIsRoundedOnlyOnce`.
