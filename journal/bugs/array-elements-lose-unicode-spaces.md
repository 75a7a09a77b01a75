# An array's elements lost their Unicode spaces

**Found by.** An independent tester (a model), on the clients, as a lead that was seen once.

**How it showed.** `= ANY($1)` missed a text that begins or ends with a space such as U+3000.

**Cause.** Drivers quote an element only for ASCII's spaces, and the server stripped all of Unicode's from a bare one.

**Fix.** Only ASCII's are padding.

**Cost.** None.

**Test.** `PostgresValuesTest.anArraysElementsKeepTheirUnicodeSpaces`. It fails without the fix.
