# A read by a key on a view was no ordinary read within the node

**Found by** an independent tester (a model), on a utility's work and rights.

| How it showed | Cause | Fix |
|---|---|---|
| In a pipeline, a SELECT of the view missed the INSERT before it, with no error | The port learned what a statement had read from the result's cut, which is empty for such a read | A result tells its own node the true cut (`SqlResult.readAt`). The head, which is what leaves the node, still has none |
| `SHOW tidewater.cut` gave an earlier query's cut, so a next bill charged rows again | The same | Any read of a table replaces the cut that is shown, if need be by none |
| Two equal SELECTs of one transaction gave different sums after a view behind the key's view was replaced | Names within the view skipped the check of rights, and with it the pinning of names | They are pinned too. The `40001` does not name them |
| `DESCRIBE` with `at` named the table and its columns | Only running a statement refused `at` and concealed errors | Both are done where the view is expanded, which every way of binding passes. The view is proved sound at the statement's cut, where it was today's schema |

The true cut was not put in the head, to be removed by each port. A port that forgot to would leak, while one that forgets `readAt` only repeats this bug.

**Cost.** None known.

**Test.** Four tests in `test_secure.py`, from `test_a_pipeline_does_not_miss_its_own_row` on. Each failed before.
