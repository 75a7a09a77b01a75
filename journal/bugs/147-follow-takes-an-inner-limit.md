# `follow` took an inner LIMIT, and skipped rows

**Found by.** An independent tester (a model), on SQL's answers, and another on reads.

**How it showed.** With the LIMIT in a CTE, subquery or plain view, a follower got 10 of 100 rows and a cut past them all.

**Cause.** Only the outermost block was checked, and before plain views were expanded.

**Fix.** Every block is checked, after the expansion.

**Cost.** A harmless inner LIMIT, as in an EXISTS, is refused too.

**Test.** `SinceTest.tablesViewsAndSearchesGiveJustTheRowsBetweenTwoCutsFromEitherTier`. It fails without the fix.
