# Constants in PostgreSQL's spellings were stored and compared as other values

**Found by** an independent tester (a model), on the clients and connectors.

**How it showed.** psycopg's `ClientCursor` found no rows for a list of bytes, and wrong ones for a list of decimals. `E'Z\u00fcrich'` was stored
as `Zu00fcrich`, a bare `'\x0102'` as three bytes, and `CAST($1 AS numeric)`, `$1::numeric[]` and `'.0001'::numeric` as 0.000.

**Cause.** Only the spelling `x::type` of a single value was translated.

**Fix.** `Casts` knows a cast in all three spellings, and translates an array's elements as it does single values. A bare string of hexadecimal
bytes is translated where a parameter in its place is described as `bytea`. An array cast types its parameter in an INSERT too.

**Cost.** A statement with such a bare string is described before it runs. It stayed DuckDB's where no type can be inferred,
until [a later fix](bare-bytes-in-rows-and-keys.md).

**Tests.** `PostgresCastsTest.aConstantMeansWhatItDoesInPostgres` and `aParameterKeepsItsScaleInEverySpellingOfItsCast`. They fail without the fix.
