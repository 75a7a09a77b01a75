# PostgreSQL's meanings on its port

**The problem.** Tools on that port believe that they speak to PostgreSQL, and got DuckDB's answers in silence: `7 / 2` was 3.5, pgJDBC's
`meter\_readings` matched no table, and `x::numeric` kept three places. [A rewrite in text](bugs/casts-of-columns-were-duckdbs.md) had caused
eight bugs and was undone. Most meanings depend on types, and on PostgreSQL's types rather than DuckDB's: `sum(integer) / 2` is a whole
number there and `sum(bigint) / 2` is not, while DuckDB calls both sums HUGEINT.

## How a rule learns its operands' types

| Option | Verdict |
|---|---|
| Marks in the text, and DuckDB's bound plan | Built before. The binder merges equal expressions and drops others, so a cast's meaning depended on the rest of its statement |
| Typed macros in DuckDB | Not built. They see only DuckDB's types, so they cannot tell the two sums apart, and they would hide calls from pushdown |
| `CASE typeof(x)` | The old rule for `round`. Every branch must bind for every type, and it copies its operand seven times |
| A whole type checker in Java | Not built. It would be a second binder, for some 600 functions |
| **Names resolved in Java, and one operation at a time bound by DuckDB** | Chosen |

`Blocks` resolves names. A `Term` has DuckDB's type and PostgreSQL's `Kind`, both found only if a rule asks. For DuckDB's type, the one
operation is bound over columns of its operands' types. That SQL names no table, so its answer is cached for all statements. If a rule needs
a type and gets none, the statement fails with DuckDB's own error, or else is refused. It never falls back to the other meaning.

Operands are columns there and not `NULL::type`, since DuckDB folds a function of a constant NULL before it knows a decimal's scale.

## How the dialect travels

A field in the request would have had to reach five caches that are keyed by text, and two stored kinds of view. A comment at the statement's
end reaches them all with no change of format. Views from before it have none, and so keep their meaning. The price is that
`system.queries` and `system.tables` show the comment, and that `Literals` must look past it.

## Choices of meaning

- **Division** becomes DuckDB's `//`, which divides in its operands' type and fails on a zero. Its `/` gives Infinity.
- **A quotient of decimals** stays a DOUBLE. `decimal_division` refused operands as wide as sums are, for want of digits. The first version cast
  both sides, and `floor(4.35 / 0.01)` was 434. Now both are shifted to whole numbers first, so only the quotient is rounded.
- **A float as a bare `numeric`** is its 15 digits in DECIMAL(38,18), so that sums are exact. A product with over 24 places becomes a DOUBLE.
  Both were later [replaced by exact digits](bugs/numeric-quotients-were-doubles.md).
- **DESC** means NULLS FIRST, but the lookups of latest rows need NULLS LAST. Where the key can have no null, the order is left as that.
  Other keys at first lost both quick paths: a mirror had to hold the whole table, and no trip took the statement. Now `Top` ranks nulls first, and skips
  old row groups only if they have none. A mirror for such a read keeps the rows without a time, and loads them from the files that count any.
  Keeping them in every mirror would have been simpler, but would cost each a second scan.
- **Labels** are aliases, given as the statement is parsed. In DuckDB an alias can hide an enclosing block's column, so an expression's subquery gets none.
  A sort key that repeats an item becomes its number, or `ORDER BY ts::date` beside the label `ts` would stop partial aggregation.
- **Text that is cast, patterns and zones** go through functions in Java, which reuse the port's readers and name their operand once.

## What the comparison found

`test_postgres_dialect.py` takes every overload in `pg_proc` and `pg_operator` whose name we have. After the known differences were fixed, its first run
showed 13 more among the scalars, such as `make_date` of a year BC, shifts of a `smallint` and `@>` with a null, and NaN for NULL from `corr` and `regr_slope`.
Some 70 statements written afterwards found what no list of functions could: the order of `*` over USING, `0x10` read as `0 AS x10`, `'01-02-03'` in the year 1,
and the quotients above. That is where to look for more. One thread took 99 s for the scalars, and four take 35 s.

A later tester (a model) ran 161 written and 500 random statements over tables with nulls. Three faults came out:

- A UNION's parts were cast to a common scale, but its column kept the type from before the casts, so a division above it shifted by too few places.
  A part with a star was not cast at all. Now such a part becomes a subquery, and the column's type comes from the casts.
- `sum(f / n) FILTER (WHERE n <> 0)` failed, since DuckDB computes arguments for every row. An argument that divides is now guarded by the filter.
- `"N"` and `n` were one column. The tree does not say whether a name was quoted, so such a pair is refused where it could be named.
