# DuckDB's internal errors came as `INVALID_SQL`

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** A valid statement that hit [a bug of DuckDB](235-top-rows-of-a-large-table-fail.md) was called invalid, and nothing was logged.

**Cause.** Every message that was not about memory or I/O got that code.

**Fix.** Such an error is `INTERNAL`. Where the planner only tries some SQL of its own, it still falls back on other SQL.

**Cost.** None.

**Test.** `DuckErrorsTest`.
