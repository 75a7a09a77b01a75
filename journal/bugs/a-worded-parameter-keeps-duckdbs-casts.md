# Beside a parameter with a word, a column's text still lost its PM

**Found by** an independent tester (a model), on [the rewrite of casts of columns](casts-of-columns-were-duckdbs.md), which no release had.

**How it showed.** `coalesce(t, $1)::timestamp` still lost a column's PM.

**Cause.** The planner refuses a parameter with a word whose text is read before its cast.

**Fix.** None. Changing those casts anyway refused `trim($1)::timestamptz`. Later the rewrite was undone.

**Test.** `PostgresCastsTest.aColumnsTextIsCastAsInPostgres`, which [the typed pass](../postgres-dialect.md) passes.
