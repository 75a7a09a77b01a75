# Text parameters were typed by guesses, and each repair broke another

**Found by** independent testers (models), on the fixes to SQL, and the last part by the differential test of parameters.

**How it showed.** `Europe/Berlin` in a parameter was ignored beside a TIMESTAMP. A fraction was rounded on its way into USING, and an offset was
lost through `if()`. A CTE's column that was compared with both `''` and a number failed to convert. Thousands of times in one statement timed
out in planning. `(ts, id) IN (($1, $2))` compared the time as text.

**Cause.** What became of a use was inferred from its neighbours in the tree, from DuckDB's type for an open parameter, and from trial bindings.
None of those sees through a name or a macro, and each use cost its own bindings.

**Fix.** DuckDB binds the statement with the texts as literals, and gives its plan, in which every name is resolved and every conversion is a
node. One walk of that says where each text goes, and [one table](../../docs/internals/planning.md#names-and-text-parameters) decides. Trial bindings
are left only for statements that do not bind with literals. A zone's name is read by DuckDB, which refuses one that it does not know.

**Failed attempts and wrong guesses.** Marking each use by a value of its own was dropped, since a group's key must equal its item; offsets in
the text mark them. Constants of macros have offsets in the macro's text, so the statement is moved past those. DuckDB folds some constants as
it binds, so a use that is missing from the plan is bound again as a subquery.

**Cost.** The walk depends on the JSON of DuckDB's plans, which an upgrade can change; the differential test would show it. A value that is read
both as text and as a time or number that would lose something is refused.

**Tests.** `ParameterValuesTest`, whose new cases fail without the fix, and `DifferentialSqlTest.parametersOfEveryTypeMeanTheirValuesOnEveryInterface`.
