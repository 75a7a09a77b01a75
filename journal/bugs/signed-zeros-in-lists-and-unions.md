# A zero kept its sign in lists and on a side of a UNION ALL

**Found by.** An independent tester (a model), on SQL's answers, as a lead.

**How it showed.** `min(x) OVER ()` on a side of UNION ALL, `min(x, 1)` and `DISTINCT [x]` could give -0.0.

**Cause.** The sides of every set operation were left as they were, and only plain floating-point columns lost their signs.

**Fix.** The sides are rewritten unless ORDER BY names their expressions, and lists lose the signs of their elements.

**Cost.** Structs, maps and correlated subqueries can still have either sign.

**Test.** `NamesTest.zerosHaveNoSignInListsOrOnASideOfAUnion`. It fails without the fix.

**Expected to fail**, for what is left: `NamesTest.expectedFailureOfZerosInStructsMapsAndCorrelatedSubqueries`.
