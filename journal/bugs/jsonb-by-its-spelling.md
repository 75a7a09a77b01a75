# Windows and whole rows told equal `jsonb` values apart

**Found by** an independent tester (a model), on both dialects.

**How it showed.** `count(*) OVER (PARTITION BY settings)` and `count(DISTINCT d)` went by the order of keys and by spaces. A cast to `json` also took `NaN` and `[1,]`.

**Cause.** The rule for windows passed over the first operand as the function's argument, which `count(*)` lacks. A whole row had no rule. The cast was DuckDB's.

**Fix.** Both uses are refused, like sorting and grouping. A whole row with a `jsonb` can only be counted or tested for null. Text that may hold such a form is read by the strict parser before its cast.

**Cost.** One regular expression for each text that is cast to `json`.

**Test.** `postgres_json.sql`.
