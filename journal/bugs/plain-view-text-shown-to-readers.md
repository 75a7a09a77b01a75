# A plain view's text was shown to readers of its first table

**Found by** an independent tester (a model), on the clients and connectors.

**How it showed.** `system.tables` gave a key that may read one table the definition of a view over two, with its literals about the other.

**Cause.** A plain view is listed by the right on the table that it is kept with.

**Fix.** Its `definition` is NULL unless the caller may read all that it names, also through other plain views. PostgreSQL's catalog reads that column.

**Cost.** None.

**Test.** `KeysTest.aPlainViewLendsNobodyItsMakersRights`.
