# A key on a view read the rows that the view leaves out

**Found by** an independent tester (a model), on a utility's work and rights.

**How it showed.** `WHERE id = 15 AND debt > X AND ts = timezone('No/Where', ...)` failed exactly if the hidden customer 15 owed more than X. Twenty reads gave the debt.

**Cause.** The barrier, a limit that no condition moves past, was left out where two guesses said that it protected nothing. One took any expression without a column for a constant that cannot fail. DuckDB does not fold a constant that fails,
and raises its error when a row reaches it. The other guess looked for words such as `WHERE` in the view's text.

**Fix.** Both guesses are deleted, and the barrier always stands. So none of the reader's expressions is ever beneath it. To keep reads quick, `Barriers` puts *new* comparisons there. They come from the filters that a scan would get:
their values are computed beforehand, and spelled anew as literals of the column's own type. A value that fails, or a time outside the years 1 to 9999, gives no filter. The reader's `WHERE` stays where it was, so a filter only has to be implied by it.

**Not chosen.** Computing the values before the statement is translated would have been one step shorter. But the two dialects round and cast constants differently, and a filter that is too tight loses rows.

**Cost.** Not timed. A sealed read binds its view once more. Conditions on floats, decimals and booleans, and `OR` over different columns, no longer reach the scan. Nor do conditions beside a join or around a subquery, for views that hide no rows.

**The first fix still leaked.** It passed filters on any of the view's columns, and this entry called the rest harmless. A second tester (a model) read a hidden debt through a view with `ref::INTEGER AS ref`, whose cast is sound on every row that it gives.
DuckDB moves `ref > 0` down to the scan with the cast in it. Filters now pass only on names that stand for a stored value in every block of the view (`StoredNames`).

**What stays.** A filter chooses the rows that the view's own *conditions* meet. So a view that fails by itself, on a row that it would leave out, fails only for readers whose filters pass that row, and that tells them its values. It has since been reproduced, and `test_secure.py` has it as an expected failure. Two fixes were weighed, and neither was built.
Passing filters only into views that provably cannot fail makes a scan of each lookup in a sound view with a cast or arithmetic in a condition. Leaving a failing row out, with `TRY`, hides the view's error and does not reach a join's key or a materialized view.

**Test.** `test_no_expression_of_the_reader_meets_a_hidden_row` in `test_secure.py` failed for three views on 0.6.0 and for the fourth on the first fix, and is the first test that needs the barrier. `SealedViewsTest` shows that filters reach the scan in both dialects.
