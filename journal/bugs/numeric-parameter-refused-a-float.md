# asyncpg's `$1::numeric` failed for the float 0.1

**Found by** an independent tester (a model), on the fixes to the PostgreSQL port. The fix that keeps a numeric parameter's scale caused it, and no release had it.

**How it showed.** `SELECT wh * $1::numeric` raised `InvalidCachedStatementError`.

**Cause.** asyncpg sends all 55 digits. No DECIMAL holds them, so the value ran as a DOUBLE, in a column that had been described as numeric.

**Fix.** A binary numeric that is too long for a DECIMAL, and is exactly a double, is taken by that double's printed digits.

Any other number of over 38 digits runs as a DOUBLE, and the result is sent as the `numeric` that was described
(`PostgresCastsTest.aNumericMayHaveMoreDigitsThanADecimal`).

**Cost.** PostgreSQL would keep all the digits.

**Test.** `PostgresValuesTest.aNumericParameterMayHaveAllTheDigitsOfADouble`.
