# On the PostgreSQL port, a cast to a bare `numeric` can keep only three places

**Found by** an independent tester (a model), on the clients and connectors. **Partly fixed.**

**How it showed.** `SELECT DISTINCT (1.23456)::numeric` gave 1.235, as did `SELECT ALL`.

**Cause.** DuckDB's bare `numeric` is DECIMAL(18,3). A constant's cast is rewritten, but the parenthesis after those words was taken for a function's.

**Fix.** The words that can stand before an operand are listed. A cast that is all that `round` or `trunc` is given keeps 18 places, and 15 digits of a DOUBLE, since `round(x::numeric, 2)` rounded 1.2349 twice, to 1.24.

**What is left.** Any other cast of a column or an expression is DuckDB's, as the manual says. Write `numeric(p, s)`.

**What was weighed, and not built.** One wider type for all would overflow in products that work today. Leaving the cast out fails for text, and makes a DOUBLE's sum inexact.
The bound plan could tell the operand's type and so mend decimals, but no DECIMAL holds every DOUBLE or every text.

**Tests.** `PostgresCastsTest.aNumberInParenthesesKeepsItsScaleAfterDistinct`, `aCastToNumericIsRoundedOnlyOnce`, and `aColumnThatIsCastToABareNumericKeepsItsScale` for what is left.

**Later.** [The typed pass](../postgres-dialect.md) fixed what was left, for columns and expressions too.
