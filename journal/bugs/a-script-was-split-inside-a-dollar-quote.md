# A script was split inside a dollar quote

**Found by** an independent tester (a model), on the clients.

**How it showed.** `tidewater sql` ended a statement at the semicolon of `$é$a;b$é$`.

**Cause.** The splitter's names were ASCII. DuckDB's parser takes any other character but a space for a letter.

**Fix.** Tags and words have that rule too. It costs nothing.

**Test.** `ScriptTest.quotedSemicolonsEndNothing`.
