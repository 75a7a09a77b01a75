# A century as a parameter began a year early

**Found by** a developer (a model), by reading.

**How it showed.** `date_trunc($1, ts)` with `century` gave 2000, and 2001 in PostgreSQL.

**Cause.** The refusal saw only a unit that was written as a string.

**Fix.** Any other unit is checked when the statement runs, and refused alike.

**Cost.** One match of the unit.

**Test.** `test_untyped_parameters`, and `postgres_dialect.sql`.
