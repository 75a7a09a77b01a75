# pgJDBC rounded to an earlier run's scale

**Found by** an independent tester (a model), on the clients and the PostgreSQL protocol.

**How it showed.** `round(x, ?)` gave 12 for 12.35 once the statement was prepared on the server.

**Cause.** The driver rounds to the scale that it was told once. The port withheld it only for `numeric` parameters, though integers, text and arrays decide scales too.

**Fix.** No scale is told if any parameter stands before the outermost WHERE or LIMIT. I first withheld it for any parameter at all, but `SELECT price ... WHERE id = ?` then lost its metadata, which `PostgresJdbcTest` asks for.

**Cost.** Such a result describes its `numeric` columns without a scale.

**Test.** `PostgresValuesTest.aPreparedSelectIsNotRoundedToAnEarlierRunsScale`.
