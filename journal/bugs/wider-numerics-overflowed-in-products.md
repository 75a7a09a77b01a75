# Products of bare `numeric` casts overflowed

**Found by** an independent tester (a model), on [the change to casts of columns](casts-of-columns-were-duckdbs.md). It was in no release.

**How it showed.** A product of four DOUBLEs that were cast to `numeric` failed from about 100, and one of three columns of a view always.

**Cause.** A product has the places of all its factors. The cast had 15, or 9 in a statement with a product.

**Fix.** In a view, and in a statement that multiplies, the cast keeps its three places. Counting the factors cannot see a view's readers.

**Cost.** The known issue stays for those statements.

**Test.** `PostgresCastsTest.aLongProductOfBareNumericsDoesNotOverflow`.
