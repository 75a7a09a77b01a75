# A mirrored read took a minus before a cast

**Found by** an independent tester (a model), as a lead.

**How it showed.** Once a mirror answered it, `WHERE a::TEXT = -10000::TEXT` was accepted, as were `-1::BOOLEAN` and `a !=-5`. DuckDB refuses those. `atan2(-0::DOUBLE, -1) < 0` gave no rows instead of all.

**Cause.** `Literals` made one parameter of the sign and the digits, while a cast binds more tightly than a sign, and `!=-` is one operator.

**Fix.** Such a number stays in the statement's text.

**Cost.** Statements that differ in such a number do not share a plan.

**Test.** `LiteralsTest.anythingUnusualStaysAsItIs`.
