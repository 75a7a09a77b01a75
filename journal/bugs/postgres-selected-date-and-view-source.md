# pgJDBC's `setDate` in `INSERT ... SELECT ?`, and psql's `\sv`, were refused

**Found by** an independent tester (a model), on the clients and connectors.

**How it showed.** Both failed although they are valid. `SELECT DISTINCT (1.23456)::numeric` was also rounded.

**Cause.** The parameter was described as text, so the zone that pgJDBC adds stayed in it. The catalog had no `array_remove`. A parenthesis after DISTINCT was taken for a function's.

**Fix.** A parameter that is a whole item of an INSERT's SELECT has its column's type. The function and the word were added.

**Cost.** asyncpg now wants a value of the column's type there, and no string, as with PostgreSQL.

**Test.** `PostgresCastsTest.aParameterThatIsSelectedIntoAColumnHasItsType`, `aViewsDefinitionIsFoundAsPsqlAsksForIt` and `aNumberInParenthesesKeepsItsScaleAfterDistinct`.
