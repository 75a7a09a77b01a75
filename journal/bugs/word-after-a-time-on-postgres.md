# PM and BST were still misread on the PostgreSQL port

**Found by** independent testers (models), twice, on the clients and connectors. A developer (a model) found the lost offsets by comparing answers with PostgreSQL 15.

**How it showed.** `02:00:00 PM` was stored as 02:00, and BST as Bangladesh's time. After a first fix that remained in literals, in a `time`, in a row and in a parameter declared as text.
PST followed summer time, `UTC+3` had the other sign, and BC was dropped. `tz - $1` and `(tz, n) = ($1, 10)` dropped a parameter's offset. Over HTTP, `$1::TIME` dropped the PM.

**Cause.** DuckDB drops any word after a time. [The first fixes](word-after-a-time-parameter.md) converted it only where a parameter's type was declared or inferred as a timestamp, and DuckDB infers none in rows or arithmetic.

**Fix.** `TimeWords` spells such a time without its word. A parameter carries both spellings, and the bound plan says for each use whether it becomes or meets a time, and which.
Literals are found in the same way as [bare bytes](bare-bytes-in-rows-and-keys.md). One that is needed both as text and as a time is refused.

**What failed.** Converting the parameter to an instant, as over HTTP, is wrong beside a `timestamp`, where PostgreSQL ignores the zone.

**What is left.** A column's text is cast by DuckDB, whose casts cannot be replaced. Literals in rows and after `::text` were mended by [one mechanism](untyped-values-were-typed-form-by-form.md) for all such values.

**Cost.** A statement with such a literal is bound once more. An `INSERT ... VALUES` binds one row.

**Tests.** In `PostgresCastsTest`: `aParametersWordOrZoneMeansWhatItDoesInPostgresWhereverItStands`, `aLiteralsWordMeansWhatItDoesInPostgres`, and `aColumnsTextIsCastAsInPostgres` for what is left. `ParameterValuesTest.aTimeOfDayKeepsItsAmOrPm`.

**Later.** [The typed pass](../postgres-dialect.md) fixed what was left, for columns and expressions too.
