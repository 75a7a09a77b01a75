# Text that was computed from a parameter lost its offset, fraction or time of day

**Found by** an independent tester (a model), on the fixes to SQL, and the structs by the differential test of parameters.

**How it showed.** `ts = split_part($1, '|', 1)::TIMESTAMP` dropped the offset, where 0.3.0 refused the statement. So did
`greatest(({'v': $1}).v, ({'v': $2}).v)` through its alias. `wh = replace($1, ',', '')` rounded a fraction.

**Cause.** [The walk of the bound plan](text-parameters-were-typed-by-guesses.md) stopped at any function that reads text. And DuckDB makes one constant
of whatever a field or an element is extracted from, also inside the macro `split_part`, so those uses were not in the plan. A use whose way was unknown stayed text.

**Fix.** The walk follows computed text too. If it could lose something, it is cast to the type that keeps all where only functions of text lead to a cast
or a comparison, so `left($1, 19)` still has no offset. Anywhere else a cast is asked for. DuckDB is shown each extraction inside a lambda, where it
folds nothing. Uses that still cannot be seen, and that bind as values together, are refused.

**Failed attempts and wrong guesses.** `coalesce` around a literal is folded like the literal. An open parameter beside it is not, but makes
`json_serialize_plan` fail with an internal error. Refusing all computed text would have refused `day = left($1, 10)`.

**Cost.** Computed text that reaches its conversion through a subquery, a list, a row or `INSERT ... SELECT` needs a cast, even if the function has cut the offset off.

**Tests.** `ParameterValuesTest.anOffsetHoldsInComputedTextAndInConstantStructs` and the four tests after it.
