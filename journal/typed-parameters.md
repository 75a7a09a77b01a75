# Our clients say what type a parameter has

**The problem.** The Java and Python clients turned dates, times and UUIDs into strings, and Python's floats into JSON numbers that the node read as DECIMALs. The node then guessed the types back,
with nearly 4,000 lines. An independent tester (a model) showed the cost: `[5.551115123125783e-17, 12345678.9]` in `unnest($1::DOUBLE[])` was stored with fewer digits, because DuckDB finds one DECIMAL for a list before it casts it.

The options below were only reasoned about.

## How a type travels

| Option | Verdict |
|---|---|
| A second list, of types, beside the values | Every layer that passes values on would need it, and a list's elements could not differ |
| The client writes casts into the text | It needs a lexer in each client, and `$1::TIMESTAMP` of a string still goes through the inference |
| **The value's class is its type** | Chosen. The planner, trips and mirrors already took `LocalDate`, `Instant` and `UUID`, from PostgreSQL's binary format. The native codec has a letter for each, and HTTP has `{"type": ..., "value": ...}` |

No class stands for a typed NULL, a TIME, a BIGINT of small value, a DECIMAL of a given precision, or a string that must stay TEXT. Only for those, and for lists, is the text rewritten (`ClientParameters`).
Filters in Java now see through a cast to TEXT, as they did through one to BIGINT, so such lookups stay short reads.

A typed value is read by the code that reads a written row's, so no second grammar exists. A DECIMAL of over 38 digits is refused, where it used to become a DOUBLE.

## Plain JSON numbers

A number with an exponent is a DOUBLE, as its literal is. Jackson's tree forgets the spelling, so `SqlNumbers` decides while parsing. Taking only numbers of up to 17 digits for doubles would have kept
`1.2345678901234567890123E+22` exact, but cut what `%.20e` prints; the manual's one rule won.

A list's cast now applies to each element, if their types differ. Without a cast, numbers that no one DECIMAL holds are refused.

## What it costs

A time that meets a TEXT column is no longer text: `=` casts the column, `<` is refused, and an INSERT stores DuckDB's spelling. Such a program must pass a string. New clients need new nodes for these parameters.

A decimal without places still acts as its literal, a whole number, where the planner writes it into the text. A cast would take such keys off the quick path of INSERT, and triple the text of a list of them.
A first version gave a NULL among decimals the type of a bare DECIMAL, which gave its neighbours three places; the Python test found that.

Strings are still inferred. [That has to stay](#why-the-inference-stays).

## Two types that were taken back

The first version sent every Python float as a DOUBLE, and UUIDs as UUIDs. Some 3,000 pairs of a value and a use were then run on it and on 0.4.0.

| Use | 0.4.0, and now | First version |
|---|---|---|
| `volts = $1` on a REAL, with 19.99 | The row | No row, and no error |
| 19.99 stored in a DECIMAL(38,20) | 19.99 | 19.98999999999999737856 |
| 1.005 stored in a DECIMAL(18,2) | 1.01 | 1.00 |
| `id = $1` on a TEXT column, with a UUID | The row | A cast of the column, which fails on any other text |

So a float goes as it prints, as from any JSON library, and is a DOUBLE only with an exponent or as -0.0. That loses nothing: 60 random doubles were
cast, stored, listed and found unchanged. A UUID goes as text, which a UUID column takes anyway. Only HTTP's `{"type": "UUID"}` keeps the type.

**Tests.** `TypedParametersTest`, which also counts the reads that mirrors and trips answer; `DifferentialSqlTest`, now with typed literals for the Java client; `test_values.py::test_a_parameter_has_the_type_of_its_class`.

## Why the inference stays

The plan was to delete some 3,000 lines: give an untyped parameter one type, parse it strictly as that, and otherwise ask for a cast. The condition was that programs which follow 0.4.0's manual keep their answers.

A matrix measured what each part does. It has 72 conditions with `$1` over columns of nine types, with up to five values for each: 2,180 statements. Each went through the Java and Python clients of 0.4.0 and of today,
pgJDBC, psycopg and asyncpg, and the drivers also asked PostgreSQL 18. Then one part at a time was switched off:

| Without | Client | Answered before | Another answer | Refused |
|---|---|---|---|---|
| `TextUses` | Python of 0.4.0 | 1,959 | 261 | 238 |
| | Python of today | 1,943 | 164 | 149 |
| | pgJDBC | 1,960 | 134 | 158 |
| `MetTypes` and `UntypedValues` | psycopg | 1,968 | 61 | 10 |
| | pgJDBC | 1,960 | 43 | 2 |
| | asyncpg | 1,181 | 6 | 84 |
| `SetOperationParameters` | pgJDBC | 1,960 | 0 | 0 |

- **`TextUses` and `BoundPlan` stay.** 0.4.0's manual promises that a string keeps its fraction, time and offset "also in arithmetic and through `coalesce`, `CASE`, lists and subqueries", and in text computed from it.
  Of the old client's 499 changed statements, 252 have such a passage between the parameter and its column. In 94 of those the program passed a date or a time, which that client sends as a string.
  With today's client that count is 0, so typed parameters did their job. The strict rule was not built: it would have to refuse the passages, and to tell a string that is only ever text from one that would lose something it needs the same walk.
- **`MetTypes` stays.** Drivers still send values untyped, and it also types string literals, which no client can change.
- **`SetOperationParameters` stays**, though the matrix missed its use: a driver that describes before it runs would be told the wrong type of column (`PostgresCastsTest.aStringInASetOperationStaysTextWhenItIsDescribed`).
- **Deleted:** three of the four scanners that read the cast around a parameter, and one of two passes that declared types by them. Each knew other spellings, which is why `$1::numeric(12,2)[]` was text. `Casts.of` now reads them all.

`TextUses` can go in a release that drops 0.4.0's clients and makes a string TEXT unless it is cast or compared directly.
`MetTypes` could move into the translation, which knows each operand's type without DuckDB's plan. With both, `BoundPlan` would go. Neither was tried.

### What the matrix found

Seven of the drivers' 3,792 answers that PostgreSQL also gave differed, and none does now. Probes around them found the last three rows.

| Fault | Now |
|---|---|
| `lag(day, 1, timestamp)` cut its default to a day, and `lag` of an array rounded its default | Both take the common type |
| `age(day, $1)` ignored an offset | Both are instants, as in PostgreSQL |
| `date($1)` gave the day that is written, and PostgreSQL the day in its session's zone | Refused if that is another day in UTC. Taking UTC's would have moved each of pgJDBC's dates east of Greenwich back by a day, in silence |
| `SELECT $1::numeric, $1::numeric(38,0)` rounded asyncpg's 2.46 in both | The bare cast takes its scale from a number too, and not only from text |
| `ARRAY['abc']::varchar(2)[]` was not cut | It is |
| The text of a float in an array ended in `.0`, and that of a quotient had 24 places | Refused |

`n * $1` with an untyped `'2'` was refused, and now works. The parameter of `ts - $1`, `age(ts, $1)` and `CAST($1 AS timestamp(0))` is now described as a time, so asyncpg takes a `datetime` for it.
That costs what PostgreSQL also refuses: asyncpg no longer takes a string there, and an untyped null in `ts - $1` is no interval. Describing `ts + $1` as an interval was taken back, since `'1 day'` from asyncpg works today.

A tester then found two more. An untyped parameter in `numeric` arithmetic went through a DOUBLE, so `10.50 * $1` with `'2'` had a zero too many, and long values would have lost digits. It is now read from its text.
`date($1)` of a time that rolls into the next day, such as `24:00:00`, is refused like one whose offset does.
