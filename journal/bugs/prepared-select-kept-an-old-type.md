# A prepared SELECT gave values in a replaced column's type

**Found by** an independent tester (a model), on the clients and the PostgreSQL protocol.

**How it showed.** After a column was made again with another type, 0.1249 came as 0.12, `'007'` as 7, and 1 as true.

**Cause.** Values are converted to the promised types because a parameter's value can change a result's type. That also hid changes of tables, and checked only floats.

**Fix.** If the types differ from the promise, the statement is described again. Unless that still gives the promise, it fails with the error on which drivers prepare again. A number must also keep its exact value.

**Cost.** As in PostgreSQL, a transaction in which that happens must start again.

**Test.** `PostgresValuesTest.aPreparedSelectNeverRoundsAColumnWhoseTypeHasChanged`.
