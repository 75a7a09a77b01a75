# SIMILAR TO lost its ESCAPE

**Found by** the comparison with PostgreSQL, on the first run with DuckDB 2.0.1.

**Cause.** That release's parser refuses the clause, which 2.0.0 had passed on as a third argument. A stored view with it would have stopped too.

**Fix.** In a statement that has the word `escape`, the parser is shown `LIKE` in the same place, and the call gets its name from the text as it was written.

**Test.** `postgres_dialect.sql`, and `trees.sql` in `sql`.
