# An untyped parameter `\x0102` was stored as other bytes

**Found by** an independent tester (a model), on the clients and connectors.

**How it showed.** On the PostgreSQL port, `INSERT ... SELECT * FROM (VALUES ($1))` stored 01 30 32, and `(id, b) = (1, $1)` found nothing.

**Cause.** The text was decoded only where DuckDB inferred a BLOB. [The fix for literals](bare-bytes-in-rows-and-keys.md) left parameters out.

**Fix.** Where no type is inferred, the parameter is marked, and the bound plan decides for each use as it does for a literal.

**Cost.** One more binding for each such statement, which is cached.

**Test.** `PostgresCastsTest.anUntypedParameterIsBytesWhereverItMeetsABlob`.
