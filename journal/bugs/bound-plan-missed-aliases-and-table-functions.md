# A parameter lost its offset or fraction through its alias, or in a table function

**Found by** an independent tester (a model), on the fixes to SQL. [The walk of the bound plan](text-parameters-were-typed-by-guesses.md) caused it, and no release had most of it.

**How it showed.** `SELECT id, $1 AS since FROM t WHERE ts >= since` and `generate_series($1, ...)` dropped the offset, and so did INTERSECT.

**Cause.** DuckDB gives its copy of an aliased constant the alias's offset in the text, so the walk did not know it. A table function's arguments
are computed before there is a plan. Their stand-ins did not bind, and that was taken for "nothing is lost", for all such uses at once.

**Fix.** A constant at a name's offset is the use that has that alias. A table function is bound as its scalar twin. Any other use that is missing
from the plan is tried by itself if they do not bind together, and becomes a value if only a value binds there. INTERSECT and EXCEPT count as comparisons.
A text that has been converted counts as shown no longer: that had made `SELECT coalesce($1, ts)` a TIMESTAMPTZ.

**Cost.** Up to two more bindings for each missing use. [A later fix](computed-text-lost-its-offset.md) reached computed text and constant structs.

**Tests.** New cases of `ParameterValuesTest.anOffsetHoldsWhereverTheTimeStands` and `aFractionHoldsWhereverItStands`, and new forms in `ParameterQueries`.
