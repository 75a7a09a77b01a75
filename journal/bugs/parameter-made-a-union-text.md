# A parameter made a UNION's column text on the PostgreSQL port

**Found by** an independent tester (a model), on the clients and connectors.

**How it showed.** `SELECT n FROM t UNION ALL SELECT $1` gave a `text` column, so the `max` of 10 and 9 was 9, and `EXCEPT` removed nothing.

**Cause.** DuckDB infers no type for a parameter there, and unites a string with any type as text. PostgreSQL gives it the other side's type.

**Fix.** Describing a statement finds the other sides' types (`UnitedTypes`). The port then treats the parameter as if the client had declared that type.

**What is left.** A string literal stays DuckDB's, since `UNION ALL SELECT 'Total'` beside numbers works in the documented dialect and would become an error.
Sides that name a column of an outer query cannot be described alone, so there the parameter is still text.

**Cost.** Such a statement is described when it is parsed. A value that is not of the column's type is now refused, as in PostgreSQL.

**Tests.** `PostgresCastsTest.aParameterInASetOperationHasTheOtherSidesType` and `aStringInASetOperationStaysTextWhenItIsDescribed`.
