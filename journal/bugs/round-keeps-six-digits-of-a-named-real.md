# `round` kept six digits of arithmetic on a REAL that had a name

**Found by** an independent tester (a model), on [the fix for such arithmetic](round-keeps-six-digits-of-real-arithmetic.md). It was in no release.

**How it showed.** `round(cost::numeric, 2)`, where a subquery or a view has `kwh * 1.5 AS cost`, gave 81481.90 for 81481.88.

**Cause.** Any bare name was taken for a stored REAL, which has six digits in PostgreSQL.

**Fix.** The value decides, and not its spelling: a REAL keeps six digits if those give it back, and else 15. Its shortest digits would make 1481481.4 of 1481481.375.

**Cost.** A stored REAL with over six digits keeps them, as in 0.3.0, where PostgreSQL drops them.

**Test.** `PostgresCastsTest.roundingKeepsTheDigitsOfWhatIsComputed`.
