# An INSERT added noise to a float in a DECIMAL column

**Found by** an independent tester (a model), on the clients and the PostgreSQL protocol.

**How it showed.** 1e16 was stored as 10000000000000000.4764729344, where a write stores it exactly.

**Cause.** DuckDB multiplies the float by a power of ten, and the quick path for plain values copied that.

**Fix.** Both paths take the digits that print the float, and round those to the scale. A `CAST` that the user writes stays DuckDB's. So does a DECIMAL without places, which like a BIGINT takes the float's exact value. I first changed that too, which undid an earlier fix.

**Cost.** `INSERT ... SELECT` passes such floats through text.

**Test.** `TypedParametersTest.anInsertStoresTheDigitsOfAFloatAsAWriteDoes`. `NamesTest` had asserted DuckDB's noise, and now compares both paths with DuckDB's cast of each float's text.
