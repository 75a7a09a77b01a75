# `SET TRANSACTION READ ONLY` did nothing outside a block

**Found by** an independent tester (a model), on the clients and the PostgreSQL protocol.

**How it showed.** INSERT, DELETE and DROP TABLE took effect after it, in the same message or pipeline.

**Cause.** Outside a block the default modes replaced whatever the request had set.

**Fix.** A mode that is set wins over its default, and always ends with its transaction, also when it is set by its name.

**Cost.** None.

**Test.** `PostgresBlocksTest.aRequestThatIsSetReadOnlyChangesNothing`.
