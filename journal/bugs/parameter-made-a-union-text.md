# A parameter made a UNION's column text on the PostgreSQL port

**Found by** an independent tester (a model), on the clients and connectors.

**How it showed.** `SELECT n FROM t UNION ALL SELECT $1` gave a `text` column, so the `max` of 10 and 9 was 9, and `EXCEPT` removed nothing.

**Cause.** DuckDB infers no type for a parameter there, and unites a string with any type as text. PostgreSQL gives it the other side's type.

**Fix.** Describing a statement finds the other sides' types. The port then treats the parameter as if the client had declared that type.

That left out string literals, and sides that name a column of an outer query, until [one mechanism](untyped-values-were-typed-form-by-form.md) replaced it.

**Tests.** `PostgresCastsTest.aParameterInASetOperationHasTheOtherSidesType` and `aStringInASetOperationStaysTextWhenItIsDescribed`.
