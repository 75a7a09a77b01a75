# A pivot took the relations before it

**Found by** a developer (a model), while testing split queries.

**How it showed.** `FROM c, c PIVOT (...) p` was refused as ambiguous. The test for it showed worse: with two different relations, the answer was wrong, since both were pivoted.

**Cause.** `SqlPrinter` prints a comma as `CROSS JOIN`, and to DuckDB a pivot after that applies to the whole join.

**Fix.** A pivot on the right of a join is printed in parentheses. That costs nothing.

**Test.** The pivots at the end of `tricky-queries.sql`.
