# A comparison that casts its column moved below its guard

**Found by** an independent tester (a model), as a lead.

**How it showed.** `SELECT * FROM (SELECT s FROM t GROUP BY s HAVING bool_and(s ~ '[0-9]+')) WHERE s = 10` failed to convert a text that the HAVING leaves out. So did `FROM (SELECT s FROM t) WHERE s ~ '[0-9]+' AND s = 10`, and a wide DECIMAL beside a number with more places.

**Cause.** Any operation on columns and constants was taken to be unable to fail, but DuckDB may cast the column.

**Fix.** `Comparisons.cannotFail` goes by the column's type. Any other simple condition is copied into a subquery only if nothing could have kept rows from it. The conditions that follow from an OR use the same rule.

**Wrong guess.** A join or an `IN (SELECT ...)` in the subquery seemed to be a guard too. DuckDB casts before those, and answers only where its join filter happens to skip the rows: with `join_filter_pushdown` off it fails as Tidewater does.

**Cost.** Behind a guard, a comparison of TEXT with a parameter no longer skips files, since one plan serves values of any type.

**Test.** `tricky-queries.sql`, under "A comparison that casts its column".
