# On the PostgreSQL port, a cast of a column lost its places, its PM or its bytes

**Found by** independent testers (models), on the clients and connectors. **Partly fixed.**

**How it showed.** `x::numeric` of 1.23456 gave 1.235, `clock::time` of `02:00:00 PM` gave 02:00, and `s::bytea` of `\x0105` gave three bytes.

**Cause.** Only the casts of constants were rewritten. The right SQL for any other depends on its operand's type, which the words do not tell.

**Fix.** `OperandCasts` binds the statement with `nullif(operand, mark)`, so that the mark meets the operand's type. Text is respelled in SQL before its cast, a decimal keeps its scale,
and a DOUBLE, a REAL or text gets 15 places. Other casts stay as they are written. A changed column is labelled with its own text.

**Wrong guesses.** A lambda would name the operand once, but a materialized view refuses it. The planner refuses a parameter with a word whose text is read before its cast,
so a statement that passes one on keeps its casts to times. `EST5EDT` ends in an abbreviation.
A first version misread `b::text::bytea`, whose text has DuckDB's spelling, and gave all of a `COLUMNS(...)` its first column's type.

**What is left.** No DECIMAL holds every DOUBLE. A view, and a statement with a product, keep three places, since [more overflow](wider-numerics-overflowed-in-products.md).
A DOUBLE as the result would make sums inexact. Casts to `date` and `interval`, and a statement that does not bind with its marks, are left to DuckDB.

**Cost.** A statement that casts a column to a time, `bytea` or a bare `numeric` is bound once more on each connection. Text is searched for a word in each row.
Such numbers print more zeros.

**Tests.** In `PostgresCastsTest`: `aColumnsTextIsCastAsInPostgres`, `aBareNumericKeepsItsOperandsDigits`, `aChangedCastIsStoredGroupedAndLabelled`,
and for what is left `expectedFailureOfAColumnThatIsCastToABareNumeric` and `expectedFailureOfAColumnsTextThatIsCastBesideAParameterWithAWord`.
