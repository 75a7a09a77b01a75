# Text that is cast to bytea is read as DuckDB reads it

**Found by** an independent tester (a model), on the fixes to SQL and the clients. **Partly fixed.**

**How it showed.** On the PostgreSQL port, `b = ($1::text)::bytea` with `\x0105` matches nothing. Write `$1::bytea`.

**Cause.** DuckDB takes `\x01` for one byte and the rest for characters. Only a literal or a parameter that is cast directly is read anew.

**Fix.** A literal or a parameter is followed through its cast to text, by [one mechanism](untyped-values-were-typed-form-by-form.md).

**What is left.** A column's text is cast as DuckDB casts it, as the manual says. Rewriting every cast into an expression that reads both spellings was not tried.

**Tests.** `PostgresCastsTest.aConstantThatIsCastByWayOfTextKeepsItsMeaning`, and `aColumnsTextIsCastAsInPostgres` for what is left.

**Later.** [The typed pass](../postgres-dialect.md) fixed what was left, for columns and expressions too.
