# The PostgreSQL port answered where PostgreSQL fails

**Found by** an independent tester (a model), on the clients.

**How it showed**, with each **cause** and **fix**:

| How it showed | Cause | Fix |
|---|---|---|
| `sqrt(-1)` and `acos(2)` were NaN, and `ln(0)` and `exp(800)` infinite | DuckDB follows IEEE 754 | Undone: see below |
| The text `'1.5'` cast to `int` was 2 | DuckDB rounds it | From level 6 on, the text passes through `pg_whole`, which fails on it |
| `json_array_length` of an object or a scalar was 0 | DuckDB's meaning | Undone |
| `upper('ẞ')` was `ß` | The rule that keeps `ß` could not tell the two apart | Each is tagged before `upper` |
| `E'\v'` was `v` | DuckDB lacks the escape | The port respells it |
| A `bpchar` parameter kept its last spaces | It was read as text | It is refused, as such a cast is |
| `numeric_precision` was null for floats and integers | Only decimals had one | They have PostgreSQL's, and its radix |

A stored view is not checked, so one bad row cannot stop a materialized view.

**What failed or was guessed wrong.** The check of a text first missed a bare string, which has no type. An aggregate computes its argument for the rows that its `FILTER` leaves out, so a checked one is put under that condition.

**The checks of functions were undone.** Their operands passed through a function that failed outside the domain. A second tester (a model) then found six everyday forms that failed on rows which a guard leaves out, such as `count(*) FILTER (WHERE f > 0 AND ln(f) > 1)`.
Outside a plain `WHERE`, DuckDB computes both sides of `AND` for every row. Refusing those was worse than a NaN where PostgreSQL has no answer, and the functions took six times as long.
The check of casts stays, since it stored 2 for `'1.5'`, and since any other bad text already failed behind such a guard.

These stayed at first, and were [closed later](../checks-in-postgres-dialect.md):

- Overflow of float operators, and `power`. A check would put a call into Java behind every `+` and `*`. DuckDB's setting for IEEE results would change the other dialect too.
- `'1.5'` as a parameter or an array's element, cast to `int`. The planner reads a parameter's cast without DuckDB, and an array's check needs a lambda, which a materialized view cannot have.
- `extra_float_digits` below 1 is ignored. The translation does not see a connection's settings.
- A column that is declared as `F` is labelled `F`. The catalog does not keep whether it was quoted.
- A view's `*` takes in a column that is added later. A view is stored as its text.

**Cost.** Over 10 million rows on four busy cores, a sum of a text cast to `int` took 2.5 s instead of 0.3, and of `length(upper(s))` 1.1 instead of 0.6. A `CASE` would be cheaper, but repeats its operand, which grows exponentially in nested calls.

**Test.** `postgres_domains.sql` in `test_postgres_dialect.py`, and `PostgresLeniencyTest`, whose `expectedFailure` methods show what stays.
