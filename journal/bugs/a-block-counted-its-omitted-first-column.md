# A PostgreSQL block counted its omitted first column toward 32 MiB

**Found by** an independent tester (a model), who saw it once.

**How it showed.** A block that copied 9 MB of integers into a table whose first column is a UUID failed with `54000`.

**Cause.** The block filled its first column with nulls, to count its rows by. Every batch has a column that does so.

**Fix.** The first column stays empty like any other.

**Cost.** None.

**Test.** `PostgresBlocksTest.anOmittedFirstColumnDoesNotCountEither`.
