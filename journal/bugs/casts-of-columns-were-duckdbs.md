# On the PostgreSQL port, a cast of a column loses its places, its PM or its bytes

**Found by** independent testers (models), on the clients and connectors. Fixed at the second attempt, by [a typed pass over the tree](../postgres-dialect.md).

**How it shows.** `x::numeric` of 1.23456 gives 1.235, `clock::time` of `02:00:00 PM` gives 02:00, and `s::bytea` of `\x0105` gives three bytes.

**Cause.** Only the casts of constants are rewritten. The right SQL for any other depends on its operand's type, which the words do not tell.

**The attempt** (`ad8d4509` to `6bbad2b2`). The statement was bound with `nullif(operand, mark)`, so that the mark met the operand's type. Text was respelled in SQL before its cast, a decimal kept its scale,
and a DOUBLE got 15 places. A lambda would have named the operand once, but a materialized view refuses it. Some 7,000 comparisons with PostgreSQL showed nothing newly wrong.
Then two independent testers (models) read it, one after the other:

- [One cast that was spelled in two ways had two meanings](one-cast-spelled-two-ways.md)
- [Products of bare `numeric` casts overflowed](wider-numerics-overflowed-in-products.md)
- [Beside a parameter with a word, a column's text still lost its PM](a-worded-parameter-keeps-duckdbs-casts.md)
- [A bare `numeric` cast rounded the value beside it](a-wide-numeric-rounded-its-neighbour.md)
- [A cast took the type of a namesake in another SELECT](a-cast-took-a-namesakes-type.md)
- [One cast without a type changed what all others meant](one-untyped-cast-turned-the-fix-off.md)
- [A sum of REALs showed its noise as a `numeric`](a-sum-of-reals-showed-its-noise.md)
- [Rewritten casts outgrew the limits of a statement](rewritten-casts-outgrew-limits.md)

**Why it was undone.** Its second round again stored wrong values for statements that 0.3.0 answered rightly, and what a cast meant came to depend on the rest of its statement.
The old behaviour is DuckDB's, the same everywhere, and in the manual. A sound fix needs the casts in the bound plan, not in the text.

**Tests.** `PostgresCastsTest.aColumnThatIsCastToABareNumericKeepsItsScale` and `aColumnsTextIsCastAsInPostgres`.
