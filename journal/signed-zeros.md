# A zero that stands for several has no sign

**Problem.** SQL takes 0.0 and -0.0 as one value. Java's rollups ordered -0.0 first, and DuckDB keeps whichever it meets first, so `min(x)` could be
`0.0` from a mirror and `-0.0` at the same cut from a scan. `GROUP BY` and `DISTINCT` choose in the same way, also among NaNs. A probe of DuckDB
showed that `ORDER BY`, joins and `lag` keep each row's sign.

The options that lost were only reasoned about.

| Option | Verdict |
|---|---|
| Store -0.0 as 0.0 | It changes users' values, and `round(-0.3)` makes new ones |
| Order -0.0 below 0.0 everywhere | DuckDB would need a second state for each `min`, and stored views have none |
| Drop the sign in every result | `SELECT *` would no longer give back what was written |
| Wrap every key and extreme in a test of its `typeof` | Every grouping statement would pay, on each run |
| **Drop the sign where a block that groups gives its rows** | Chosen. Stored views need no change. Planning binds such blocks once more, and only if the statement reads or gives floating point |

[A later fix](bugs/signed-zeros-in-lists-and-unions.md) reached nested values, correlated subqueries and functions of a key, and lists what is left.
