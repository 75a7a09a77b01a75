# At an earlier cut, strings had the types of today's columns

**Found by** an independent tester (a model), on the change that gave strings the types that they meet. It was in no release.

**How it showed.** After a TEXT column was replaced by an INTEGER of the same name, `(code, id) = ('007', 1)` found no row at the earlier cut.

**Cause.** The PostgreSQL port found the types before it chose the cut.

**Fix.** It finds them at the statement's cut, and keeps them by that cut's schemas.

**Test.** `PostgresUntypedValuesTest.anEarlierCutsColumnsGiveTheTypes`.
