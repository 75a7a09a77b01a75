# Strings and untyped parameters were typed one form at a time

**Found by** independent testers (models), each time that they tried the PostgreSQL port, and then by a developer (a model) with 6,200 conditions that PostgreSQL 18 answers.

**How it showed.** 429 of them had another answer, and 1,300 were refused. A literal in a row or a UNION was text, so `max` of 10 and `'9'` was 9. `price = '9.246'` matched 9.25.
An offset counted in `ts BETWEEN '... -05' AND now()`, `interval '03:00:00 ago'` was positive, and pgJDBC's simple mode counted the JVM's zone beside a TIMESTAMP.

**Cause.** Four mechanisms each typed some values in some places: DuckDB's inference for open parameters, a describing of a UNION's other sides, a binding for literals with bytes or words, and rules for offsets in rows and BETWEEN.

**Fix.** NULL has no type in DuckDB, so one binding with NULL for each value shows the type that it meets (`MetTypes`). The port converts each once (`UntypedValues`, `Spelling`), and describes parameters by the same types.
That replaces the last three mechanisms. What meets no type is still left to the planner, as over HTTP.

**Wrong guesses.** DuckDB drops a call that has a NULL, so arguments are bound as text. It also folds an interval that is compared. `blob || '...'` made text of the blob and hid its type from the next string, which takes a second binding.
A first version cut a time to its date on its way through a subquery, which a longer run of the differential test of parameters showed. It also made 7 of a `'007'` that a lambda reads both as a number and as text.

**What is left.** 168 answers differ. In 151 a parameter keeps its time of day beside a date, as the manual promises, and in 17 DuckDB's own functions have other types. 105 are refused, 12 of them newly: a string with a zone that meets times of two types.

**Cost.** A statement with such a value is bound once more on each connection, or each time if its other literals change. A parameter that is first cast to `date` is that day in its later uses too.

**Test.** `PostgresUntypedValuesTest`, which holds PostgreSQL's answers.
