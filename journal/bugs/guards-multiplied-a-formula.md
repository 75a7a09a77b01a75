# Guards made a short formula too long for a view

**Found by** an independent tester (a model), on both dialects. The checks of feature level 7 caused it.

**How it showed.** On the PostgreSQL port, a view with `sum(greatest(least(kwh, 300) - 100, 0) * 0.25) / 100` was refused, and one from 0.5.0 could not be read after the raise. A PIVOT of a float's sum was refused too. So was `NOT IN` with 501 pairs.

**Cause.** Each guard named its operand several times, so nested ones multiplied. A PIVOT's value can name one aggregate, once. The long list put an error of type text beside a boolean.

**Fix.** A rule that repeats an operand of over 24 nodes has it computed once, by a lambda that the planner sees as a function of that operand (`Expr.Let`). A formula of floats whose quick test would pass 500 nodes, or 120 in a materialized view, is computed step by step, which names each operand once. The limit for views is unchanged.

The order of a view's states follows its translation's form, and nodes of 0.6.0 make pieces in the old one. So a view from before level 8 keeps the old form, unless it exists and does not compile in it. Such a view has no pieces of level 7.

In a PIVOT, aggregates of floats are DuckDB's own, without a check. An aggregate that takes several is computed by a window in the source. A lambda was tried first, but DuckDB takes its parameter there for a column.

An AND or OR that is a value still names its left side twice if its right side may fail. That multiplies only where they alternate to the left, and ends at 20,000 nodes.

**Cost.** Long formulas of floats call Java for each step. Until the raise to level 8, a new view is refused as in 0.6.0.

**Tests.** `TranslatorTest.aTranslationGrowsInProportion`, `RaisedTranslationTest.aViewOfAFormulaOfFloatsOutlivesTheRaise`, and the views, the PIVOT and the long list of `test_random_rewrites.py`.
