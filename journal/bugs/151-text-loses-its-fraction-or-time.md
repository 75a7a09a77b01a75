# A text parameter lost its fraction, or its time of day

**Found by.** An independent tester (a model), on SQL's answers.

**How it showed.** `sum(wh * $1)` with "0.28" gave 0. `day >= coalesce($1, day)` cut a time to its date, and "4.995e2" was rounded in a
comparison.

**Cause.** DuckDB infers no type for an operand of an overloaded function, and the text was then left for it to round. Only direct operands
of a comparison kept a time of day, and only negative exponents counted as fractions.

**Fix.** Where no type is inferred, `TextUses` binds the statement with TEXT in that place, and with the number or time, and takes the one
that binds. Equalities become tests of order in those probes, since DuckDB converts TEXT for an equality in silence. A time keeps its time
of day wherever a DATE is inferred, unless a cast asks for the date.

**Failed attempts and wrong guesses.** The first version required the statement to bind as written. That refused `wh * $1` for a BIGINT,
where DuckDB cannot choose an overload for a string, while an INTEGER worked.

**Cost.** Two or three uncached bindings for each such use. A fraction that a subquery passes to USING is still rounded, as its literal
would be.

**Test.** `ParameterValuesTest.aFractionHoldsWhereverItStands` and `aTimeIsNotCutToTheDateThatItIsComparedWith`. They fail without the fix.

**Since then.** That mechanism gave way to [the bound plan](text-parameters-were-typed-by-guesses.md), which also covers USING.
