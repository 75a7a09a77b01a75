# A zero kept its sign in lists and on a side of a UNION ALL

**Found by.** An independent tester (a model), on SQL's answers, as a lead.

**How it showed.** `min(x) OVER ()` on a side of UNION ALL, `min(x, 1)` and `DISTINCT [x]` could give -0.0.

**Cause.** The sides of every set operation were left as they were, and only plain floating-point columns lost their signs.

**Fix.** The sides are rewritten unless ORDER BY names their expressions, and lists lose the signs of their elements.

**A second fix.** `Signs` goes through structs and maps too. A correlated subquery is bound beside its outer blocks' tables to learn its types, and
a key that is a column loses its sign inside the items that use it.

**A third fix.** HAVING saw the sign that the items had lost, so it could keep or drop a group by where its rows lie. Its extremes and keys now lose it too,
also through an alias: `NamesTest.zerosHaveNoSignInHaving`.

**Cost.** More bindings when such a statement is planned. Either sign is still possible in an expression on a computed key, in a
UNION type, and in a subquery that names an outer aggregate or alias. One DuckDB gives either there too.

**Test.** `NamesTest.zerosHaveNoSignInListsOrOnASideOfAUnion`. It fails without the fix.

`NamesTest.zerosHaveNoSignInStructsMapsOrCorrelatedSubqueries` fails without the second fix.
