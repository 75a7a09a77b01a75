# Failing where PostgreSQL fails

**The problem.** DuckDB answers `sqrt(-1)`, `ln(0)` and an overflow with NaN or infinity, rounds the text `'1.5'` to 2, and gives a null or a year 0 for far times. [A first set of checks](bugs/postgres-answers-outside-domains.md) was undone,
because `count(*) FILTER (WHERE f > 0 AND ln(f) > 1)` then failed: where an AND is a value, DuckDB computes both sides. The check of times guessed which expressions could be far, and missed subqueries and arithmetic.

The rule now is that a check is always made, and that guards hold. It applies from feature level 7, also in views, so a view fails where its SELECT does. A materialized view of an earlier level keeps its translation.

## Floats

| Option | Result |
|---|---|
| `SET SESSION ieee_floating_point_ops = false` | Not built. A setting would have to travel with every fragment and piece, and cannot differ between a statement and a view in the other dialect that it reads |
| Every operand through a function in Java | The first attempt. Functions took six times as long, and operators were never tried |
| A `CASE` around each operation | Not built. It names its operands three times, so a formula of ten steps would have 59,000 copies |
| **One `CASE` around a whole formula** | Chosen |

Infinity and NaN survive `+`, `-`, `*` and most functions, so one test of the result finds them. Only such a row is computed again in Java, step by step, which tells an overflow from an operand that was infinite already.
A divisor, an exponent and the operand of `exp` can hide one, so they keep a test of their own. So does a group key, since DuckDB matches keys by their expressions.
A formula with a subquery, a random value or over 1,000 nodes cannot be repeated, and always goes through Java.

| Over 6 million rows, on four shared cores: the median of seven runs, in ms | Checked | In DuckDB's dialect |
|---|---|---|
| `sum(x * y)` | 72 | 55 |
| `sum(sqrt(x * x + y * y))` | 105 | 88 |
| `sum(ln(x))` | 71 | 64 |
| `sum(extract(year FROM ts))` | 83 | 63 |
| `count(*) FILTER (WHERE x > 5 AND ln(x) > 2)` | 123 | 69 |
| `sum(x * (SELECT 2::float8))` | **409** | 63 |

Scans kept their filters, and a lookup of plain columns its mirror. One that computes a product uses none in either dialect.

## Guards

| Where the AND or OR stands | What is done |
|---|---|
| As a value: a select list, `FILTER`, `NOT`, a sort key | It becomes a `CASE` that first tests the earlier operands, but only if a later one can fail |
| In `WHERE`, `ON` or `HAVING` | It stays, so that its conditions still move to the scans. Those that cannot fail go first, as PostgreSQL's cheaper ones do |
| Before an `IN` with a subquery or a long list | DuckDB makes a join of it, and computes the key even inside a `CASE`. So the key gets the guard |
| In the `ON` of an outer join | DuckDB computes each condition by itself. The second plan, which runs after a failure, puts those that may fail under all the others |
| An aggregate's `FILTER` | Guards all arguments and sort keys that can fail, where it had guarded a list of four calls |

**Wrong guesses.** `CASE` was taken to be enough. Nine guarded conditions in sixteen places, compared with PostgreSQL, showed the long `IN` and the outer join. `WHERE ln(x) > 1 AND x > 0` passed twice and then failed, which is why conditions are ordered.
The mark that stands for an untyped string has an `e` in it, so it was taken for a number with an exponent, which hid the type of every string that is cast to an integer.

## The rest

| Difference | Now | Why not otherwise |
|---|---|---|
| The year or epoch of a far time | Always tested, and refused | A `numeric` cannot be infinite here |
| A parameter `'1.5'` cast to an integer | The port refuses it, once it knows the type that it meets | A check in SQL would cost a lookup by `$1::int` its short path |
| An array's element `'1.5'` | One pattern tests the array's text | A materialized view cannot have a lambda |
| `extra_float_digits` below 1 | Refused | Casts to text happen in views and on other nodes, which see no connection |
| A column declared as `F` | The port folds it | The catalog need not know about quotes |
| A view's `*` | Is spelled out in the stored text | A list of columns beside the text would need a level, and would miss inner stars, as in `count(*)` over `SELECT DISTINCT *` |
| A view's `TABLE t` and `NATURAL JOIN` | Are stored as `SELECT` with columns, and as `USING`. The parser confirms each place, since both words can be labels | Printing the tree would lose the text as it was written. The cost is a few parses in `CREATE VIEW`, and none in a read |
| `\s` | Leaves out the three no-break spaces and U+0085 | PostgreSQL itself differs by locale. The comparison ran under its built-in one, but most databases use the C library's |
| `ALTER ... TYPE varchar(n)` of `text` | `0A000` | Stored rows may be longer, and the retry of a written batch must still pass |

## Underflows, aggregates and stars

These three stayed at first, and were then closed.

| Difference | Now | Why not otherwise |
|---|---|---|
| A result that is too small became 0 | Each product, quotient, power and `exp` adds a test to its formula's `CASE`: the step is 0, and its operands are not. A cast to a float has its own | Unlike infinity, a zero does not show in the result, as in `x * x + 1` |
| An aggregate that overflows was infinite | It fails unless the least or the greatest value was not finite already. A sum of a formula asks only for the greatest absolute value, since DuckDB computes the formula for each aggregate | Refusing every infinite result needs no second aggregate, but a NaN can come from two overflows or from one stored NaN, and stored ones are common. A bare column's `sum` or `avg` first fails on any such result, and only its second plan asks for them |
| A view's star over `USING` with a repeated name, and some `NATURAL` joins, took in later columns | The view is refused, unless the star is in an `EXISTS` | No list of names stands for them |

| Over 6 million rows, on four busy cores: the median of seven runs, in ms | With `min` and `max` at once | In the second plan | In DuckDB's dialect, both runs |
|---|---|---|---|
| `sum(x)` | **69** | 24 | 12, 12 |
| `avg(x)` | **66** | 23 | 16, 18 |
| `sum(x * y)`, which has no such plan | 182 | 205 | 105, 128 |
| `sum(sqrt(x * x + y * y))`, likewise | 190 | 260 | 105, 122 |

**A wrong guess.** `min` and `max` of floats were taken to roll up in Java. They do not, so "Fail where PostgreSQL's floats underflow or their aggregates overflow" made every such sum read all its rows in DuckDB.
The price of the second plan is that a stored NaN fails a result that has begun to stream. A materialized view has no second plan, and keeps both states. A rollup for them would end both costs.

**What failed.** The check made `HAVING sum(x) > 0` dearer in DuckDB's eyes than an outer `WHERE ln_of_sum > 1`, so that ran first and failed. The order had been luck. The second plan now runs all conditions over a `HAVING` last.

**What stays.** Whether numbers beyond 1e150 overflow on the way depends on the order of the rows, in PostgreSQL too. Its `avg` also adds up squares, and so fails on some values whose mean is given here.
Views that exist keep their stars, and columns their capitals.

**Test.** `postgres_domains.sql` against PostgreSQL, `PostgresLeniencyTest`, `PostgresLengthsTest` and `TranslatorTest`.
