# The translation of PostgreSQL's constants missed some, and broke others

**Found by** an independent tester (a model), on the fixes to SQL. [That translation](postgres-constants-read-as-duckdbs.md) caused the last two.

**How it showed.** `CAST(-1.23456 AS numeric)` and `($1)::numeric` were still rounded, and an untyped parameter made `b = '\x0102'` find no rows.
One `'\x41'` failed an INSERT of 20,000 rows. `wh * CAST('100000' AS numeric)` overflowed.

**Cause.** An operand had to be one lexeme. A parameter that DuckDB cannot type leaves all without a type. The whole INSERT was described, and
`from_hex` took it off the plain path. Digits without a point are an integer.

**Fix.** An operand may have a sign and parentheses, and a type its schema. The statement's own parameters are NULL while its strings are typed.
One row tells the types of a VALUES, and the plain path reads `from_hex`. A whole number is cast to a DECIMAL.

**Cost.** A bare `'\x0102'` stayed DuckDB's where it infers no type for a parameter, until [a later fix](bare-bytes-in-rows-and-keys.md).

**Tests.** `PostgresCastsTest.aConstantMeansWhatItDoesInPostgres` and `bareBytesAreFoundInALongInsertAndBesideAnyParameter`.
