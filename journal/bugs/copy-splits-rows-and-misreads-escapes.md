# COPY split a row at a stray carriage return, and misread numeric escapes

**Found by.** An independent tester (a model), on the clients and connectors, as leads that were seen once.

**How it showed.** A bare carriage return in a value made two rows of one. With `NULL E'\001'` the text `001` was stored as NULL.

**Cause.** Any carriage return ended a line, whatever the other lines ended in. The lexer of the PostgreSQL port knew only the letter
escapes of an `E'...'` string.

**Fix.** Data that has both line feeds and bare carriage returns is refused. The lexer reads octal, hexadecimal and four-digit Unicode
escapes.

**Cost.** None. An octal or hexadecimal escape above 127 is taken as one character, and not as a byte of UTF-8.

**Test.** `PostgresValuesTest.copyReadsNumericEscapesInItsOptionsAndSplitsNoRowAtAStrayReturn`. Without the fix it fails at its first check.
