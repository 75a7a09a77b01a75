# An aggregate with DISTINCT had no type

**Found by** an independent tester (a model), which compared that day's fixes with the last release and PostgreSQL 18.

**How it showed.** `cardinality(array_agg(DISTINCT s))` and `string_agg(DISTINCT j ->> 'k', ',')` were refused, in stored views too. So was an INSERT of `grouping(g)` into text. No release had this.

**Cause.** To sort as PostgreSQL does, a fix added ORDER BY the argument. DuckDB must recognize that key as the argument, and did not in the probe for a type, nor for a subquery or a constant. Another fix asked for the type of all that goes into text.

**Fix.** The distinct values are gathered in a list, which is then sorted. A value without a known type goes into text as it did before.

**Cost.** `string_agg(DISTINCT ...)` holds a list of its values.

**Test.** The lines with `DISTINCT` and `grouping` in `postgres_dialect.sql`.
