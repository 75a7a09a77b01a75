# A text parameter was stored and compared as a number

**Found by** an independent tester (a model), on the fixes to SQL. The fix for fractions sent as text caused it, and no release had it.

**How it showed.** With `VALUES ($1, $2)` in a subquery and `$2` compared with a number, a TEXT column got `1.10` for `'01.10'`.

**Cause.** `$1` alone bound neither as text nor as a number, since `$2` was still text. Changed together they bound, so both became numbers.

**Fix.** When uses bind only together, each is tried once more as text among the others' values, and stays text if that binds.

**Cost.** Up to two more bindings for such a use.

**Since then.** That mechanism gave way to [the bound plan](text-parameters-were-typed-by-guesses.md), and a column may again be compared with both a number and `''`.

**Test.** `ParameterValuesTest.textStaysTextBesideAFractionThatIsANumber`.
