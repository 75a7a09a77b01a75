# `round(x::numeric)` saw the noise of a DOUBLE

**Found by** an independent tester (a model), on the change that gave strings the types that they meet. It was in no release.

**How it showed.** `trunc((4.35::float8 * 100)::numeric)` gave 434 on the PostgreSQL port.

**Cause.** The cast went by way of text, which has 17 digits. PostgreSQL keeps 15, and 6 of a REAL.

**Fix.** The cast keeps as many, by the operand's type. That writes the operand four times, which shows in the label of a column without an alias.

**Test.** `PostgresCastsTest.aDoubleThatIsCastToNumericKeepsFifteenDigits`.
