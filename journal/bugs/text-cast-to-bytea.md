# Text that is cast to bytea is read as DuckDB reads it

**Found by** an independent tester (a model), on the fixes to SQL and the clients. **Not fixed**, and no fix has been tried.

**How it showed.** On the PostgreSQL port, `b = ($1::text)::bytea` with `\x0105` matches nothing. Write `$1::bytea`.

**Cause.** DuckDB takes `\x01` for one byte and the rest for characters. Only a literal or a parameter that is cast directly is read anew.

**A fix to try.** Rewrite every cast of text to `bytea` into an expression that reads both of the spellings that PostgreSQL has.

**Test.** `PostgresCastsTest.expectedFailureOfBytesInTextThatIsCastAgain`.
