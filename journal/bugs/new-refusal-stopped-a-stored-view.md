# A new refusal stopped a stored view, and with it its table

**Found by** an independent tester (a model), on upgrades.

**How it showed.** A view with `to_json` of an array of decimals no longer compiled. Its table's stage `resolved` stood still, and DROP COLUMN failed.

**Cause.** Stored text met the same refusals as a new statement.

**Fix.** Only a new statement is refused (`Terms.refuse`). In a stored view, plain or materialized, such an expression keeps DuckDB's meaning, which is what it had.

**Cost.** Such a view keeps that meaning until it is made again.

**Test.** The last views of `ViewFormatTest`, and `PostgresDialectTest.aStoredViewIsReadThoughItsSelectWouldNowBeRefused`.
