# PM and BST in a parameter were still misread on the PostgreSQL port

**Found by** an independent tester (a model), on the clients and connectors.

**How it showed.** `02:00:00 PM` was stored as 02:00, and BST as Bangladesh's time. Over HTTP, `09:00 AM` was refused for a TIMESTAMPTZ.

**Cause.** [The first fix](word-after-a-time-parameter.md) reached only a declared `timestamptz` there, and left the word on a time whose hour it does not change.

**Fix.** Such a parameter is read by its inferred type, and every AM or PM is converted.

**Cost.** A literal is still read as DuckDB reads it, and `$1::TIME` still drops the PM of a whole timestamp.

**Test.** `PostgresCastsTest.aWordAfterAParametersTimeMeansWhatItDoesInPostgres` and `ParameterValuesTest.aTimeMayHaveAmOrPm`.
