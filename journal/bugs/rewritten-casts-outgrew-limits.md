# Rewritten casts outgrew the limits of a statement

**Found by** an independent tester (a model), on [the rewrite of casts of columns](casts-of-columns-were-duckdbs.md), which no release had.

**How it showed.** A 47 kB INSERT was too long, and casts of text were up to 20 times slower.

**Cause.** Each cast became hundreds of characters.

**Fix.** The rewrite was undone.

**Test.** `PostgresCastsTest.aLongInsertCanCastEveryValue`.
