# A cast of an array stopped a stored view

**Found by** a developer (a model), whose own rule with a lambda had failed in a materialized view.

**How it showed.** A stored materialized view with `ARRAY[ts]::text[]` no longer compiled. No release had this.

**Cause.** A fix converts each element with a lambda, which a materialized view does not allow.

**Fix.** A stored materialized view keeps DuckDB's cast.

**Cost.** A new one with such a cast is refused.

**Test.** `ViewFormatTest.storedPostgresViewsCompileAndHavePiecesOfTheirOwnTranslation`.
