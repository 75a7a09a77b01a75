# A time parameter beside another string lost its offset

**Found by.** An independent tester (a model), on SQL's answers.

**How it showed.** `coalesce($1, $2)`, `nullif($1, '')` and `unnest($1::TIMESTAMP[])` stored or compared 10:00+02:00 as 10:00. So did a time
with a one-digit hour, anywhere.

**Cause.** DuckDB was asked only for the type of the use itself. Beside another string that is text, though the result is cast to a time
further out. And an offset was recognized only in the ISO spelling.

**Fix.** `TextUses` follows a parameter through the expressions that only pass it on, to the cast or comparison that takes it. Failing that,
it asks whether the statement binds with TEXT or with a time there, and asks for a cast if both do. Offsets are recognized in DuckDB's
looser spellings too. A zone's name, such as `Europe/Berlin`, still acts as in a literal.

**Failed attempts and wrong guesses.** The review advised refusing all but three positions. That would have refused arrays of times from the
Python client, and text functions that work today.

**Cost.** Up to a few more bindings for a statement with such a parameter. A time that a subquery passes on with no type to go by now needs
a cast, also in an array.

**Test.** `ParameterValuesTest.anOffsetHoldsWhereverTheTimeStands`, `anOffsetHoldsInEverySpellingOfATime` and
`arraysOfTimesAreInsertedByTheirColumnsTypes`. They fail without the fix.

**Since then.** That mechanism gave way to [the bound plan](text-parameters-were-typed-by-guesses.md), and a zone's name holds too.
