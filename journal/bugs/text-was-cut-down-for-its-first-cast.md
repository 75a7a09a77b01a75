# The PostgreSQL port cut a text down to what its first cast needed

**Found by** an independent tester (a model), on the change that gave strings the types that they meet. It was in no release.

**How it showed.** `INSERT INTO r SELECT t::date, t::timestamp FROM (VALUES ($1)) v(t)` stored midnight. A `varchar` parameter lost its time in a TEXT column,
`EXCEPT` took two times of one day for equal, and asyncpg was told `int4` for a parameter that `LIKE` reads too.

**Cause.** The port followed a value to the first type that it reached, however far away, and rewrote it for that type. In PostgreSQL such a value is text by then.

**Fix.** Only a value that gets its type where it stands is rewritten for it. Any other keeps all that it says, and only a word such as PM is respelled.
A parameter is described by its uses only if each of them has a type. Leaving every such value alone was tried: the offset then counted in `ts IN (VALUES ($1))`, so a parameter that only meets times without a zone still drops it.

A failed statement also drops the types that its connection has kept, since an invalid time can meet others than a valid one.

**Tests.** `PostgresUntypedValuesTest.whatIsTextBeforeItIsCastLosesNothing`, `anInvalidTimeDoesNotSpoilTheNext`, `aWordCountsInAStringThatIsTextBeforeItIsCast` and `aParameterIsNotDescribedByACastOfItsText`.
