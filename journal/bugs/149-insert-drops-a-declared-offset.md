# An INSERT dropped the offset of a `timestamptz` parameter

**Found by.** An independent tester (a model), on the clients.

**How it showed.** pgJDBC's `OffsetDateTime` of 10:00+02:00 was stored in a TIMESTAMP as 10:00, and `INSERT ... SELECT ... WHERE ts >= ?`
copied other rows than the SELECT gave.

**Cause.** The PostgreSQL server cast declared parameters in queries, but not in an INSERT, on the theory that they take their columns'
types. The text then reached DuckDB as a bare string.

**Fix.** An INSERT's parameters get the same casts as a query's. Only a whole value in a row of VALUES stays bare, and not if it is the text
of a `timestamptz` outside UTC.

**Failed attempts and wrong guesses.** Casting every parameter was considered. It would take every prepared INSERT off the shortcut in Java,
and push long ones past the limit on a statement's length.

**Cost.** An INSERT with such a text is evaluated by DuckDB, which is slower. That was not measured.

**Test.** `PostgresValuesTest.anInsertKeepsTheOffsetOfADeclaredTime`. It fails without the fix.
