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

Strings are still inferred. Deleting that needs a rule for pgJDBC, which sends its times untyped.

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
