# A write escaped its block and read-only

**Found by.** An independent tester (a model), on the clients and connectors.

**How it showed.** An INSERT after U+3000 survived ROLLBACK, and a DROP passed a read-only connection. `RESET ALL` ended a block's READ
ONLY.

**Cause.** The PostgreSQL port took the space for a letter, and the statement for a read. The SQL parser skipped the space. `RESET ALL`
reset the block's modes with all else.

**Fix.** Both lexers share DuckDB's set of spaces, `Identifiers.isSpace`, which was found by trying characters on DuckDB. Keywords fold
ASCII alone, since `ınsert` escaped in the same way. `RESET ALL` keeps the block's modes.

**Cost.** None.

**Test.** `PostgresValuesTest.noSpellingOfAWriteEscapesItsBlock`. It fails without the fix.
