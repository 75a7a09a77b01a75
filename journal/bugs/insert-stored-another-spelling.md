# An INSERT on the PostgreSQL port stored DuckDB's spelling

**Found by** an independent tester (a model), which compared the port with PostgreSQL 18.

**How it showed.** A text column got `[1, 2]` for an array, `A` for the byte 0x41, `nan` for NaN and `0 microseconds 1 days 0 months` for a binary interval. `'\x41 42'` became four bytes. A float parameter beside a computed value gave a `numeric` other digits than it did alone.

**Cause.** Only numbers were converted on their way into text. A parameter that is a whole value of VALUES lost its declared type, to keep long INSERTs quick. Hexadecimal with spaces was not known as bytes.

**Fix.** A value goes into text as in a cast to text, so arrays and rows are refused. Floats and bytes get their type back if DuckDB computes the rows (`InsertCasts`). A parameter that travels as text keeps its cast unless it has PostgreSQL's own spelling, into which drivers' usual forms are brought (`UsualSpellings`). Casting every parameter would have been simpler, but would send each driver's INSERT through DuckDB.

**Cost.** A declared date or time in an unusual spelling makes its INSERT take the slower path.

**Test.** `test_inserted_parameters`, and "Stored values" in `postgres_dialect.sql`.
