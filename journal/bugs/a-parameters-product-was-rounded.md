# A product with a `numeric` parameter was rounded to a whole number

**Found by** an independent tester (a model), who compared the PostgreSQL port with PostgreSQL and with 5a5a387d. No release rounded beside a float.

**How it showed.** `price * $1 * weight` gave 26 for 26.25. Arrays, `lag`, choices and UNIONs rounded too. asyncpg was told a whole number for the text in `nullif($1, s) = $2` and in `length($1) > $2`.

**Cause.** The translator asks DuckDB for types with a NULL in each parameter's place. DuckDB folds `price * NULL` to a NULL without a type, and reports that as an INTEGER. The [fix for PostgreSQL's types](postgres-types-were-duckdbs.md) casts a `numeric` that DuckDB holds as an integer to a whole DECIMAL, and believed the report. For `length`, the port replaced the translator's text by the type that the call's result met.

**Fix.** It is in `Terms.bind`, where all types come from. A `numeric` parameter is bound as a DECIMAL column whose scale is open. Beside any other open parameter, an INTEGER is probed again with a TINYINT, to which only a NULL yields. A parameter that the translator found to be text stays so.

A check at the cast alone would have left `sum(id + $1)::numeric` and `generate_series`, which believed the same report.

**Cost.** One more cached probe for some expressions. A remainder or a choice of wide sums with such a parameter is computed by `pg_numeric`.

**Test.** `test_what_is_computed_from_a_parameter_keeps_its_fraction` and `postgres_parameters.sql`.
