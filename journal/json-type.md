# A type for JSON

**The problem.** Devices send nested attributes that change. HTTP refused an object even for TEXT, and one malformed text in such a column failed every query that read it.

## Where the type lives

| Option | Verdict |
|---|---|
| A new kind of `ColumnType` | The plan, and not built. About 120 files name `TEXT`. The compiler finds the switches, but not the comparisons, and a released client cannot decode a batch or a schema with an unknown kind |
| **A `syntax` on a TEXT column** | Chosen. Batches, the log, Parquet, Iceberg and pieces do not change, and a client that does not know the field sees TEXT. DuckDB's inputs already had a type of SQL beside the one that carries it |
| DuckDB's or Iceberg's `VARIANT` | Not tried. It would make a field as quick as a column, but turns a fraction into a DOUBLE, and needs Iceberg's third format |

The price is that a copy of a `Column` can lose its syntax, and DuckDB then sees text. `Column.readAs` keeps it, and a test asks for `typeof` through views, corrections and both tiers.

## The check

The leader checks every value, since a Java client sends finished batches. That client and the Kafka sink check too, so that one bad row does not fail its batch.
The check is written by hand, since it need decode nothing, and a test compares it with Jackson on 50,000 mutated texts. Jackson was not timed for it.

| For a value of 150 bytes, the best of 100 rounds on a busy machine | Leader | Client |
|---|---|---|
| Reading the `MemorySegment` where it lies | 215 ns | 238 ns |
| **Copying each value into an array first** | 171 ns | 182 ns |

HTTP and `load` take a value's bytes as they came, by the parser's offsets. Spelling it again from a tree would turn `1e2` into `1E+2`.

## Beside TEXT

`bench/interfaces --only ^events` writes the same values into both types. For TEXT, the JSON formats carry them as strings, and Python's time includes `json.dumps`. Three nodes and the client shared four cores of a busy machine, so the figures are rough.

| Way in | TEXT, ms | JSON, ms | Ratio |
|---|---|---|---|
| HTTP, JSON, 5,000 rows | 10.2 | 12.5 | 1.2 |
| HTTP, CSV, two runs | 8.7, 12.1 | 12.1, 11.7 | 1.4, 1.0 |
| HTTP, Arrow | 6.9 | 8.5 | 1.2 |
| Python's dicts, two runs | 40.2, 41.4 | 50.5, 41.7 | 1.3, 1.0 |
| COPY | 12.0 | 15.7 | 1.3 |
| INSERT with parameters, 500 rows | 68 | 56 | 0.8 |
| `load` of 300,000 rows: CSV, JSON, Parquet | 2,458, 1,989, 1,823 | 2,705, 2,054, 2,134 | 1.1, 1.0, 1.2 |
| The Kafka sink's conversion alone, ns a row | 2,649, 2,346 | 2,917, 2,856 | 1.1, 1.2 |
| Java's `add`, 600,000 rows, three runs | 402, 370, 366 | 514, 623, 656 | 1.3, 1.7, **1.8** |
| The same with the copy into an array, six runs | 468, 259, 332, 362, 311, 433 | 760, 511, 443, 414, 481, 466 | 1.1 to **2.0**, and 1.4 in all |

All but the last row are from before the copy into an array. The last three rows' programs were not kept. Java's client is the closest to the aim of 1.5, since TEXT costs it only a copy and JSON is checked twice.

## `jsonb`

PostgreSQL's `jsonb` sorts names, drops repeated ones and compares numbers by value.

| Option | Verdict |
|---|---|
| `JSONB` as another name for `json` | Its text and its `=` would differ from PostgreSQL's |
| Normalise it on the way in | The leader cannot rewrite a batch, so every client would have to |
| **Keep it as written, and compute each operation in Java** | Chosen. To DuckDB it is JSON, and only the translator knows the difference. So the rule is closed: a use that is not listed is refused, and so is a sort, a group or a set operation |

**Wrong guesses.** DuckDB's parser was taken to know `#>>`, but reads `#` as a column's number, so the port respells it. A dict as a Python parameter was made JSON, which broke `{"base64": ...}`, and was undone.

**What stands in the way.** Grouping 500,000 values of 150 bytes by one field took 148 ms from TEXT and 185 ms from JSON in DuckDB's dialect, since the cast to JSON parses each once more. In PostgreSQL's dialect it took 1,658 ms from `json`, whose rule parses a value
several times to find repeated names and keep digits, and 1,471 ms from `jsonb`, which builds a tree. A function that skips to one member without a tree would serve both.
