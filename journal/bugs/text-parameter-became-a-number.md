# A text parameter was stored and compared as a number

**Found by** an independent tester (a model), on the fixes to SQL. The fix for fractions sent as text caused it, and no release had it.

**How it showed.** With `VALUES ($1, $2)` in a subquery and `$2` compared with a number, a TEXT column got `1.10` for `'01.10'`.

**Cause.** `$1` alone bound neither as text nor as a number, since `$2` was still text. Changed together they bound, so both became numbers.

**Fix.** When uses bind only together, each is tried once more as text among the others' values, and stays text if that binds.

**Cost.** Up to two more bindings for such a use.

**What is left.** One column that is both compared with a number and with `''` fails to convert, where 0.3.0 answered. It is an error, not a wrong row.

**Test.** `ParameterValuesTest.textStaysTextBesideAFractionThatIsANumber`.
