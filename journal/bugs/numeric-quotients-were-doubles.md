# A `numeric` quotient was a DOUBLE

**The problem.** On the PostgreSQL port a quotient, average, root or power of `numeric` had a DOUBLE's digits, so a rounded bill, a comparison or a large
`avg(bigint)` could differ. A cast to a bare `numeric` dropped all after 18 places. The comparison with PostgreSQL hid it: it allowed 12 digits wherever we answered `float8`.

PostgreSQL chooses a quotient's scale from its operands' values, in groups of four digits: `7 / 2.0` has 16 places, `1 / 3.0` has 20 and `1 / 30000.0` has 24. No DECIMAL type can say that.

| Option | Verdict |
|---|---|
| DuckDB's `decimal_division` | Refuses DECIMAL(38,2) by one digit ("needed width 42"), and rounds halves to even |
| Shifted HUGEINTs in SQL | One probe: 4.8 s for 10 million rows, against 0.5 s as DOUBLEs, before any choice of scale |
| One wide DECIMAL for every quotient | Not built. With 20 places a share under 1e-4 fails, with 24 an average over 1e14, and with either a product of two quotients |
| Text everywhere | Not built. DISTINCT, UNION, USING and the other ports need a number |
| **Text within an expression and in a result, a checked DECIMAL elsewhere** | Chosen |

`pg_numeric` computes with BigDecimal. A `Term` carries that text beside its DECIMAL, and each rule takes the text if it can. Averages and variances come from
sums and counts, so pushdown and views did not change. A sum of quotients is two DECIMAL sums, of 14 places and of the next 26, and a `max` of the scales.
A result's text is marked by a UNION type of one member, so that the port calls it `numeric`.

## The price

Two million rows, a local cluster on four cores of a busy machine, the last of two or three runs, in ms:

| Expression | Before | After |
|---|---|---|
| `avg(d)` | 23 | 32 |
| `stddev(d)` | 95 | 84 |
| `sum(round(d / 7, 2))` | 873 | 2,211 |
| `sum(f::numeric)` | 473 | 3,288 |
| `floor(extract(epoch FROM ts) / 300)` | 108 | 1,776 |
| `sum(d / 7)` | 247 | 4,372 |
| `WHERE d / 2 > 1` | 82 | 1,794 |
| `avg(d / (n + 1))` | 88 | 3,587 |

Not tried: comparisons could take a DOUBLE estimate, and call Java only near a boundary.

## What else differed

- DuckDB rounds to the scale of a DECIMAL(38) in `VALUES`, arrays, `IN (SELECT ...)`, `lag`'s default and `FULL JOIN USING`, and it rounds a parameter in `coalesce` or a UNION.
  The join is refused, and the others keep their places.
- A long list of rows after IN gave NULL for a row with a null, where PostgreSQL may say false. Spelling out every comparison was the first fix, and lost: 500 rows took 1.7 s
  instead of 0.14, and 5,000 did not end in over a minute. In a WHERE null and false are alike, so the short form stays there.
- `sum(real)` is now rounded to `real`. PostgreSQL rounds after each row, which no parallel sum can copy.
- A DOUBLE that an INSERT stores was right. A literal with an exponent was not: it was read as a float.

Wrong guesses: a UNION that holds a null casts to the text `NULL`; and `count(q)` or `q IS NULL` computed the DECIMAL, and so failed on values that nothing needed to fit.

## A scale that is lost

A subquery's or view's column keeps a quotient's value and loses its scale, which PostgreSQL takes as the least scale of a further quotient. So
`SELECT q / 0.3 FROM (SELECT 1 / 2.0 AS q) s` had 16 places here and 20 there, while we guessed the scale. Refusing all such statements would end every average of averages.
Now such a quotient is a range, which fails unless rounding or a comparison makes one value of it.

That still refused `SELECT avg(a) FROM (SELECT avg(x) AS a ...)`, which BI tools write all day. The value nearly tells the scale, but not for 0 or for a first group of 1, as in 1.5,
so inferring it would fail on some days' data only. `DigitColumns` adds the digits to the subquery as a column. It translates twice, so that statements which need no scale keep their plans.

## Rounded quotients

`floor`, `ceil`, `trunc` and `round` of a quotient need no text: `WholeQuotients` has the proof. A DOUBLE estimate with Java near a boundary would not do, since readings lie exactly on Grafana's boundaries.
For `floor(extract(epoch FROM ts) / 300) * 300` as a group key over two million rows, on a busy machine, `float8` took 0.07 to 0.19 s.
Shifting the operands as wide decimals took 0.6 s, and shifting them as DOUBLEs 0.07 to 0.16 s.

## Long parameters

asyncpg sends the float 2.675 as 2.67499999999999982236..., which PostgreSQL stores as 2.67. Taking its shortest spelling gave 2.68, and refusing it broke ordinary INSERTs.
Now such a parameter becomes a constant, or text if it is a whole value of an INSERT. Through DuckDB that text cost 7 ms a row, against 0.3 for a short decimal, so `PlainValues` rounds it.

## A choice among several scales

`coalesce(price, 0)` had the scale of `price`, so its text showed more zeros, and with 18 places its quotient had two more digits than PostgreSQL's. So did CASE, `greatest`, UNION, VALUES, arrays and `lag`.
A string among the choices was even rounded: `coalesce(price, '1.234567')`. 30 of the statements that were added to `postgres_numeric.sql` differed before the fix.

| Option | Verdict |
|---|---|
| Treat the choice as a quotient, and compute on text | Not built. `sum(CASE WHEN ... THEN price ELSE 0 END)` is in most reports, and would call Java three times for each row |
| Mark its scale as lost | Not built. It refuses `avg(coalesce(price, 0))` |
| **Keep the DECIMAL, and derive each row's scale as an integer where it shows** | `MixedScales`. A sum gains one `max`. Not timed |

Where that integer cannot be carried, the type's scale is still an upper bound. A quotient is computed at both ends and refused only if they differ, which takes a scale of over 16 or a very large value.

### What a second comparison found

1,514 generated report statements, 260 of them with parameters, went to PostgreSQL 18 and to the port before and after `MixedScales`. Probes by hand followed the differences.

| Finding | Cause | Now |
|---|---|---|
| `price + $1` with an untyped `'3.3'` gave -0.03000000000000025. It is older than `MixedScales` | Only `*` and `/` kept an untyped operand from DuckDB, which adds it as a DOUBLE | `+` and `-` take the same path, a Java call for each row. Not timed |
| The text of a `numeric(4,4)` was `.1250` | DuckDB's spelling | It goes through `pg_numeric` |
| `coalesce(price, 0)` could not be inserted into a text column | The scale was dropped before every store | It is kept for text |
| `max(price) OVER (ORDER BY coalesce(price, 0))` had no text | Keys and filters counted as values | Only arguments do |
| A view's `coalesce(price, 0)` was listed as `DECIMAL(38,24)` | Its SELECT was described as a result | It is described as it is read |

Results called `pg_numeric` twice for each value. Without a parameter, the DECIMAL's text is now cut in DuckDB. Seconds for a million rows, the best of three on a busy machine:

| Items | Before `MixedScales` | With `pg_numeric` | Cut |
|---|---|---|---|
| `id, p`, which shows the noise | 0.31 | 0.17 | 0.28 |
| `id, coalesce(p, 0)` | 0.35 | 1.03 | 0.46 |
| `coalesce(p, 0)::text` | 0.18 | 0.76 | 0.44 |
| `coalesce(p, 0) * (1 - coalesce(r, 0)), greatest(p, 0)` | 0.39 | 2.02 | 0.89 |

## Ties, and numbers in JSON

`greatest(0.5, 1 / 2.0)` chose among sort keys with the digits appended, so a tie went to the longer spelling. PostgreSQL keeps the first, so the operand's rank now follows the key.

`to_json(10.50)` gave 10.5. DuckDB writes a DECIMAL of up to 15 digits as a DOUBLE, and each of its JSON functions parses fractions as DOUBLEs again.
So `'{"a":0.12345678901234567890123}'::json ->> 'a'` also lost six digits.

| Option | Verdict |
|---|---|
| Hand `json_object` the number's text, cast to JSON | It parses that again, and loses digits too |
| Java functions for `->` and `->>` | Not built. The simplest, but a Java call for each row, and nodes of the same feature level would lack them |
| Refuse every `numeric` in JSON | Ends `json_build_object('total', sum(price))` |
| **Build the text, and cast it once** | `JsonNumbers`. The cast only validates. To read, numbers become marked strings first, but only in rows whose result shows a fraction |

Over 500,000 small documents, best of three on a busy machine: `->>` of a whole number went from 0.14 to 0.38 s, of a fraction from 0.15 to 1.23 s, and `json_build_object` from 0.09 to 0.24 s.
`->>` on a TEXT column, which PostgreSQL lacks, and `json_extract` are still DuckDB's, at its speed.

A row or an array with a `numeric` or JSON in it is refused, as one with times was: its fields' scales are not known there.

The new comparisons found an older wrong answer: `doc -> '1' ->> 'w'` was null. DuckDB's parser reads it as `doc -> ('1' ->> 'w')`, and its binder regroups that, but no longer saw it
under our check of the key. The translation now regroups it first.
The first version also regrouped `doc -> (other ->> 'key')`, since the tree has no parentheses, and so gave null; an independent reviewer (a model) found that. Now the type of `other` decides.
The same review showed that `-0` read as 0, and that a repeated key gave its first value. The latter is refused, by a check that parses each document twice more and is not in the times above.
