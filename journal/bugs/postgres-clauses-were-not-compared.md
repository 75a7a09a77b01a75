# The PostgreSQL port passed on clauses and names that it had not compared

**Found by** independent testers (models), on that port, and by a developer (a model) who compared 1,900 statements with PostgreSQL.

**How it showed.** `65::"char"` was `6`, and a bare `user` a column. A label hid a column of its name in HAVING, beside COLLATE, and in a correlated subquery, which then kept other rows. `(SELECT ... LIMIT 2) ORDER BY` limited first. `array_upper` ignored its dimension.

**Cause.** Whatever DuckDB parsed was passed on unless a rule named it. DuckDB also lets any expression name a label.

**Fix.** `postgres-grammar.txt` lists the nodes and fields of the parse tree that a statement may have, each under a statement that is compared with PostgreSQL. Any other is refused, except in a stored view. A column that a label would hide gets its table's name. `user` beside such a column is refused: with PostgreSQL's meaning, `DELETE ... WHERE user <> 'ann'` would take every row.

The list by itself found none of these faults. They lay in how names resolve and in what the parser forgets, and came from written statements.

**Cost.** One more walk of each new statement's tree.

**Test.** `postgres_clauses.sql` and `test_every_admitted_construct` in `test_postgres_dialect.py`, and `TranslationTest`.
