# Results and parameters on the PostgreSQL port had DuckDB's types

**Found by** independent testers (models), on that port, and by a developer (a model) who compared 1,900 statements with PostgreSQL.

**How it showed.** `sum` of `integer` was a `numeric`, and `extract` a `bigint`. asyncpg was told text for `ts + $1`. A statement could be described with one type and run with another: without its cache, asyncpg read `extract(year FROM $1::date)` as 1e-320, and `$1` beside `date($1)` as 9866. A type that an array or `mode` had lost changed a quotient.

**Cause.** Types came from DuckDB's binder, which describes a statement with nulls for its parameters and folds those away. The translator knew PostgreSQL's type of each term, and did not pass it on. The port hid mismatches by converting values through their text.

**Fix.** A plan's columns carry PostgreSQL's types, and the port sends whole numbers in them. Casts in the query would have changed which plans it gets. `Signatures` chooses among PostgreSQL's own signatures as PostgreSQL does, which types strings, parameters and results by one rule. A parameter has its first use's type, and keeps in a run the type that its client was told. Only nulls and whole numbers are still fitted to an earlier description. Numbers enter arrays in PostgreSQL's types. `generate_series`, `gcd`, `lcm` and subscripts take numerics, and `sum` takes intervals.

Typing strings but not running parameters broke `day - $1`, since the port finds a parameter's type by putting a string in its place. Arrays stay JSON, as the manual has promised, but for those of `bytea`, `real` and `interval`, whose elements JSON misspelled.

**Cost.** Programs get other types of number, and `22003` where an `integer` overflows, as in PostgreSQL. A new statement binds each of its items, and is translated twice to be described. `Translator.EDITION` is 2.

**Test.** `test_postgres_dialect.py` now compares every result's type. New in it are `postgres_parameters.sql`, `test_strings_and_parameters_as_arguments` and `test_arrays_that_json_would_misspell`.
