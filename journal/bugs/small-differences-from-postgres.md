# Six small differences from PostgreSQL

**Found by** independent testers (models), on the PostgreSQL port.

**How it showed**, with each **cause** and **fix**:

| How it showed | Cause | Fix |
|---|---|---|
| `day IN ($1, ts)` described `$1` as a timestamp | All items gave their type | Items that name a column are left out |
| `round(price, id)` and `3 * round($1, id)` were refused | DuckDB rounds a decimal only to constant places | `pg_numeric` rounds it |
| A `real` in an array of two dimensions had a `float8`'s digits | Only one dimension was sent as an array | Any number are, also of `bytea` and `interval` |
| `json_build_object(...)::text` was labelled `json_object` | The port kept a replaced function's name only if the call was the whole item | It looks through casts and parentheses |
| A label of over 63 bytes was not cut | Names have no such limit here | It is refused |
| The catalog had a view's `sum` of integers as `numeric` | It read DuckDB's types | `system.columns` also has each type in PostgreSQL's dialect |

**What failed or was guessed wrong.** With arrays' own OIDs, their columns dropped out of `pg_attribute`, which joined only the plain types.

**What is left.**

- A `varchar(n)` column takes longer text. To enforce the length, a table's definition needs a new field that every way of writing checks. Refusing the type takes one line in `DeclaredColumns`, but the released manual says that it works, and ORMs declare it all the time. Neither was built.
- `current_date::text` is labelled `text`, since a column named after the clock is refused (`ClockWords`).
- Rows and most arrays arrive as JSON, where a row's `real` has a `float8`'s digits.

**Cost.** `system.columns` plans each view twice. A ragged array of `real`, `bytea` or `interval` is now an error, as in PostgreSQL.

**Test.** In `test_postgres_dialect.py`: `test_parameters_have_the_types_that_asyncpg_expects`, `test_arrays_that_json_would_misspell`, `test_the_catalog_has_the_types_of_a_view`, and the last lines of `postgres_clauses.sql` and `postgres_parameters.sql`. What is left is in the two `expectedFailure` tests of `PostgresDialectTest`.

A tester (a model) then found that without FROM the keys of ORDER BY got labels too, which is a syntax error. `CatalogRewriter` now ends the items there (`aSortKeyGetsNoLabel`).
