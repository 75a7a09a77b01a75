# Paging through a wide table filled the heap with plans

**Found by** an independent tester (a model), on budgets.

**How it showed.** Clients paged through a table of 1,000 columns by its key, with each `OFFSET` in the text. Each page left a plan on the node's heap.

**Cause.** The statements that mirrors can answer were bounded by count, at 2,048, and the lists of columns that they read at 4,096. The planner's own caches already weighed their plans.

**Fix.** Both count a wide entry as many.

**Cost.** About 180 lookups of 1,000 columns are remembered.

**Test.** `ShapesTest` fails without the fix. The lists of columns have none.
