# The text of an array of nulls was null

**Found by** an independent tester (a model), which compared that day's fixes with the last release and PostgreSQL 18.

**How it showed.** `array_to_string(array_agg(s), ',')` of only nulls was null, and is empty in PostgreSQL. The fixer saw that a null separator was ignored, and that `string_agg` of `bytea` joined DuckDB's spellings.

**Cause.** No rule covered these, so DuckDB's meaning stayed.

**Fix.** An empty element goes first, and its separator is cut off. `string_agg` of `bytea` is refused.

Filtering the nulls with a lambda failed, since a materialized view allows none.

**Cost.** One more copy of the text.

**Test.** The lines with `array_to_string` and `string_agg(b` in `postgres_dialect.sql`.
