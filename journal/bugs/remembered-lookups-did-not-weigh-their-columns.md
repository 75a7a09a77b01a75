# Remembered lookups were not weighed by their columns

**Found by** an independent tester (a model), on budgets, as a lead.

**How it showed.** Only in a test. Paging through a table of 1,000 columns by its key, with each `OFFSET` in the text, leaves a plan for each page on the heap. In 1,700 pages that ended no node.

**Cause.** The statements that mirrors can answer were bounded by count, at 2,048, and the lists of columns that they read at 4,096. The planner's own caches already weighed their plans.

**Fix.** Both count a wide entry as many.

**Cost.** About 180 lookups of 1,000 columns are remembered.

**Test.** `ShapesTest` fails without the fix. The lists of columns have none.
