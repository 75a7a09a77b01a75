# A bare `'\x0102'` was other bytes in a row, a group's key, `coalesce` or `INSERT ... SELECT`

**Found by** an independent tester (a model), on the fixes to SQL.

**How it showed.** On the PostgreSQL port, `(b, 1) = ('\x0102', 1)` was false, and `INSERT ... SELECT '\x0102'` stored three bytes. So did a view's definition.
Another tester found that `b = '\x0102'` gave no rows beside `$1 - interval '1 day'`.

**Cause.** The string was bytes only if DuckDB described a parameter in its place as a BLOB. It infers no type in those places, and one untyped parameter
leaves all without a type. Two parameters are not one key of a group, either.

**Fix.** The SQL service [follows each string through the bound plan](text-parameters-were-typed-by-guesses.md), as it does text parameters, and says which
become or meet a BLOB. It sees the statement as it will run, with its own parameters' values, so an error in binding is no longer taken for "none".

**Cost.** Such a statement is bound at least once more, where it was described before.

**Tests.** `PostgresCastsTest.bareBytesAreFoundBesideArithmeticOnAParameter`, `PostgresCastsTest.bareBytesAreBytesWhereverTheyMeetABlob` and `bareBytesAreBytesInWhatIsInsertedAndInAView`.
