# On the PostgreSQL port, a cast of a column loses its places, its PM or its bytes

**Found by** independent testers (models), on the clients and connectors. **Open: a fix was built and undone.**

**How it shows.** `x::numeric` of 1.23456 gives 1.235, `clock::time` of `02:00:00 PM` gives 02:00, and `s::bytea` of `\x0105` gives three bytes.

**Cause.** Only the casts of constants are rewritten. The right SQL for any other depends on its operand's type, which the words do not tell.

**The attempt** (`ad8d4509` to `6bbad2b2`). The statement was bound with `nullif(operand, mark)`, so that the mark met the operand's type. Text was respelled in SQL before its cast, a decimal kept its scale,
and a DOUBLE got 15 places. A lambda would have named the operand once, but a materialized view refuses it. Some 7,000 comparisons with PostgreSQL showed nothing newly wrong.
Then two independent testers (models) read it, one after the other:

| Find | Cause | Then |
|---|---|---|
| `SELECT e.t::timestamp ... ORDER BY t::timestamp` was not sorted, and such a GROUP BY was refused | DuckDB binds equal keys once, so only one of the two casts got a type | Casts with the same words shared a type |
| Products of bare `numeric` casts overflowed | A product has the places of all its factors | Views, and statements that multiply, kept three places |
| `coalesce(t, $1)::timestamp` still lost a column's PM | The planner refuses a parameter with a word whose text is read before its cast | Changing those casts refused `trim($1)::timestamptz` |
| `coalesce(price::numeric, rate)` stored 0.1235 for a rate of 0.12345678 | DECIMAL(38, s) leaves no room for its neighbour's places | |
| A cast took the type of a namesake in another SELECT: binder errors, and decimals summed as DOUBLEs | The sharing above | |
| One cast whose type was not found turned the fix off for its statement, in silence | The same | |
| `sum(real)::numeric` gave 2.60000000149012 | Such a sum is a DOUBLE in DuckDB | |
| A 47 kB INSERT was too long, and casts of text were up to 20 times slower | Each cast became hundreds of characters | |

**Why it was undone.** Its second round again stored wrong values for statements that 0.3.0 answered rightly, and what a cast meant came to depend on the rest of its statement.
The old behaviour is DuckDB's, the same everywhere, and in the manual. A sound fix needs the casts in the bound plan, not in the text.

**Tests.** `PostgresCastsTest.expectedFailureOfAColumnThatIsCastToABareNumeric` and `expectedFailureOfAColumnsTextThatIsCast`.
